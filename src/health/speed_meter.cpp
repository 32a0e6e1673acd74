#include "health/speed_meter.h"

#include <cmath>

#include "health/wait_meter.h"

namespace nudge {
namespace {

constexpr int kComparisonCount = 7;
/// Healthy processors differ by up to 2, and tile moves and loans absorb this much.
constexpr double kToleratedSlowdown = 3;
constexpr double kReadmittedSlowdown = 2;
constexpr double kEstimateWeight = 0.2;

/// Cold caches and interrupts can add this much to any task.
constexpr Duration kTaskTimeNoise = std::chrono::microseconds(200);

double compute_time_ratio(Duration own_time, Duration peer_time) {
  return to_seconds(own_time + kTaskTimeNoise) / to_seconds(peer_time + kTaskTimeNoise);
}

}  // namespace

/// To a degraded node, which has no tasks of its own to compare.
struct SpeedMeter::Comparison {
  static constexpr MessageTraits kTraits{Protocol::kHealth, 3};
  double ratio = 1;  ///< Of the receiver's time to the sender's.
  NUDGE_FIELDS(ratio)
};

SpeedMeter::SpeedMeter(const Clock& clock, Messenger& messenger, const HealthTimeouts& timeouts)
    : clock_(clock), messenger_(messenger), timeouts_(timeouts), ratios_(kComparisonCount, 1.0) {
  messenger.subscribe<Comparison>([this](NodeId /*source*/, Comparison comparison) { add_ratio(comparison.ratio); });
}

void SpeedMeter::add_comparison(NodeId peer, Duration own_time, Duration peer_time) {
  if (std::min(own_time, peer_time) <= Duration::zero()) return;
  const double ratio = compute_time_ratio(own_time, peer_time);
  if (is_degraded(peer)) return messenger_.send(peer, Comparison{1 / ratio});
  add_ratio(ratio);
  if (ratio > kToleratedSlowdown) request_audits();
}

void SpeedMeter::add_estimate(Duration estimated_own_time, Duration peer_time) {
  if (std::min(estimated_own_time, peer_time) <= Duration::zero()) return;
  const double log_ratio = std::log(compute_time_ratio(estimated_own_time, peer_time));
  estimated_log_ratio_ = std::lerp(estimated_log_ratio_, log_ratio, kEstimateWeight);
  if (std::exp(estimated_log_ratio_) > kToleratedSlowdown) request_audits();
}

void SpeedMeter::add_ratio(double ratio) {
  ratios_.pop_front();
  ratios_.push_back(ratio);
}

void SpeedMeter::request_audits() {
  if (clock_.get_time() < next_request_time_ || estimate_slowdown() > 1) return;
  next_request_time_ = clock_.get_time() + timeouts_.min_audit_request_interval;
  missing_audit_count_ = kComparisonCount / 2 + 2;
}

double SpeedMeter::estimate_slowdown() const {
  const double slowdown = compute_median({ratios_.begin(), ratios_.end()});
  return slowdown > (is_degraded(messenger_.get_self()) ? kReadmittedSlowdown : kToleratedSlowdown) ? slowdown : 1;
}

bool SpeedMeter::is_degraded(NodeId node) const {
  const std::optional<Rank> rank = view_->find_rank(node);
  return rank && view_->get_members()[*rank].is_degraded();
}

}  // namespace nudge
