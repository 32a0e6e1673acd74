// Measures how much slower than its peers a node computes, from the tasks that have run on two nodes.
#pragma once

#include <deque>

#include "collective/view.h"
#include "health/health_timeouts.h"
#include "transport/messenger.h"

namespace nudge {

class SpeedMeter {
 public:
  SpeedMeter(const Clock& clock, Messenger& messenger, const HealthTimeouts& timeouts);

  void on_view(const ViewPointer& view) { view_ = view; }

  /// The CPU times of one of this node's tasks, here and on `peer`.
  void add_comparison(NodeId peer, Duration own_time, Duration peer_time);
  /// For a task that has run only on a peer. Estimates can be far off, so they only trigger audits.
  void add_estimate(Duration estimated_own_time, Duration peer_time);
  /// Whether this node should audit a task beyond its usual sample.
  [[nodiscard]] bool needs_audit() const { return missing_audit_count_ > 0; }
  void count_audit() { --missing_audit_count_; }

  /// The median of the latest comparisons, or 1 if healthy processors differ by as much.
  [[nodiscard]] double estimate_slowdown() const;

 private:
  struct Comparison;

  void add_ratio(double ratio);
  void request_audits();
  [[nodiscard]] bool is_degraded(NodeId node) const;

  const Clock& clock_;
  Messenger& messenger_;
  HealthTimeouts timeouts_;
  ViewPointer view_;
  std::deque<double> ratios_;
  double estimated_log_ratio_ = 0;  ///< A moving average.
  int missing_audit_count_ = 0;
  TimePoint next_request_time_;
};

}  // namespace nudge
