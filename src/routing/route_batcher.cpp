#include "routing/route_batcher.h"

#include <algorithm>

#include "base/check.h"

namespace nudge {
namespace {

/// A busy node spaces its flushes by this multiple of their CPU cost at one end.
constexpr double kFlushSpacingFactor = 300;
constexpr double kMaxFlushSpacingSeconds = 0.05;
/// Short stages shorten the spacing, down to kMinFlushSpacingFactor. With fewer flushes per stage, neighbors take
/// turns: each holds back the other's halos until it is idle itself.
constexpr double kFlushesPerStage = 2;
constexpr double kMinFlushSpacingFactor = 20;
constexpr double kMaxDeferralSeconds = 2;

}  // namespace

RouteBatcher::RouteBatcher(const Platform& platform, BatchRelay& relay)
    : platform_(platform),
      relay_(relay),
      urgent_timer_(platform.clock, [this] { flush_batches(false); }),
      deferrable_timer_(platform.clock, [this] { flush_all(); }) {}

void RouteBatcher::add_message(NodeId peer, PatchMessage message, bool is_deferrable) {
  get_batch(peer, is_deferrable).messages.push_back(std::move(message));
}

void RouteBatcher::add_state(NodeId peer, RoutedState state) {
  get_batch(peer, false).states.push_back(std::move(state));
}

void RouteBatcher::clear() {
  batches_.clear();
  has_urgent_batch_ = false;
}

void RouteBatcher::begin_step() {
  const TimePoint now = platform_.clock.get_time();
  if (step_start_time_) step_seconds_ = to_seconds(now - *step_start_time_);
  step_start_time_ = now;
}

void RouteBatcher::flush_all() {
  if (!batches_.empty()) flush_batches(true);
}

void RouteBatcher::flush_due() {
  if (batches_.empty()) return;
  deferrable_timer_.start_unless_pending(from_seconds(kMaxDeferralSeconds));
  if (!has_urgent_batch_ || urgent_timer_.is_pending()) return;
  const Duration delay = next_flush_time_ - platform_.clock.get_time();
  if (delay > Duration::zero()) return urgent_timer_.start(delay);
  flush_batches(false);
}

RouteBatch& RouteBatcher::get_batch(NodeId peer, bool is_deferrable) {
  PendingBatch& pending = batches_[peer];
  pending.is_deferrable &= is_deferrable;
  has_urgent_batch_ |= !is_deferrable;
  return pending.batch;
}

void RouteBatcher::flush_batches(bool includes_deferrable) {
  const auto peer_count = std::erase_if(batches_, [&](const auto& entry) {
    if (entry.second.is_deferrable && !includes_deferrable) return false;
    // A batch to this node would be routed again without end.
    NUDGE_CHECK(entry.first != NodeId{} && entry.first != platform_.process.get_node_id());
    relay_.send_batch(entry.first, entry.second.batch);
    return true;
  });
  has_urgent_batch_ = false;
  if (peer_count == 0) return;
  const double cpu_seconds =
      to_seconds(platform_.network.get_link_estimate().get_full_message_cpu_time()) * static_cast<double>(peer_count);
  double spacing_seconds = std::min(kFlushSpacingFactor * cpu_seconds, kMaxFlushSpacingSeconds);
  if (stage_count_ > 1) {
    const double stage_seconds = step_seconds_ / stage_count_;
    spacing_seconds =
        std::min(spacing_seconds, std::max(stage_seconds / kFlushesPerStage, kMinFlushSpacingFactor * cpu_seconds));
  }
  next_flush_time_ = platform_.clock.get_time() + from_seconds(spacing_seconds);
}

}  // namespace nudge
