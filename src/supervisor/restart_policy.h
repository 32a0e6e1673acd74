// The decisions of --restart and --max-pause, without I/O, so that the fault campaign runs them too.
#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <span>

#include "membership/control_plane.h"

namespace nudge {

struct WatchdogTimeouts {
  Duration hang{};  ///< For the main thread to report.
  /// A node that has been restarted kMaxRestartCount times within this period stays dead.
  Duration restart_period = std::chrono::minutes(10);
  /// Long enough for the eviction of the dead incarnation.
  Duration restart_delay = std::chrono::seconds(4);
};

inline constexpr std::size_t kMaxRestartCount = 3;

class RestartLimit {
 public:
  explicit RestartLimit(Duration period) : period_(period) {}

  /// Counts a death. Returns false if the node is to stay dead.
  [[nodiscard]] bool admit_restart(TimePoint now);

 private:
  Duration period_;
  std::deque<TimePoint> restart_times_;
};

/// If a task has killed a node, it would kill its restarted process too, which has not seen the earlier losses. So that
/// stays away until the run has committed or recomputed a step, or cannot without it.
class RejoinGate {
 public:
  /// Call periodically, with the statuses of the peers that answer.
  [[nodiscard]] bool may_rejoin(std::span<const RunStatus> statuses);

 private:
  using Progress = std::pair<Step, Step>;  ///< The committed step, and RunStatus::get_completed_step.

  std::optional<Progress> first_progress_;
};

/// Counts intervals instead of reading a clock, so that a suspension of the job does not expire a limit.
class PauseMeter {
 public:
  /// Returns the paused time since the run was last running, or zero unless `state` is a pause.
  [[nodiscard]] Duration add_interval(RunState state, Duration interval);

 private:
  Duration paused_time_{};
};

}  // namespace nudge
