// The deadlines that --wall-time sets for the end of an invocation.
#pragma once

#include <algorithm>
#include <optional>

#include "platform/clock.h"
#include "supervisor/slurm.h"

namespace nudge {

/// The stop begins a tenth of --wall-time before it ends, and at most this long, to leave time for the archive.
inline constexpr Duration kMaxWallTimeMargin = std::chrono::minutes(10);
/// The retries of a failing archive end this long before --wall-time does, so that the cause is still reported.
inline constexpr Duration kArchiveExitMargin = std::chrono::seconds(5);

inline constexpr const char* kWallTimeStopReason = "the wall time is nearly over";

/// When a process that has started at `start_time` requests a stop. Nothing without --wall-time.
[[nodiscard]] inline std::optional<TimePoint> find_wall_stop_time(TimePoint start_time, double wall_time_s) {
  if (wall_time_s <= 0) return std::nullopt;
  const Duration wall_time = from_seconds(wall_time_s);
  return start_time + wall_time - std::min(wall_time / 10, kMaxWallTimeMargin);
}

/// `start_time` is that of the process. Nothing without --wall-time.
[[nodiscard]] inline std::optional<TimePoint> find_wall_deadline(TimePoint start_time, double wall_time_s) {
  if (wall_time_s <= 0) return std::nullopt;
  return start_time + from_seconds(wall_time_s) - kArchiveExitMargin;
}

/// The end of the retries of a failing archive. Without a time limit, they take `default_timeout`.
[[nodiscard]] inline TimePoint compute_retry_deadline(std::optional<TimePoint> wall_deadline, bool is_stopped,
                                                      Duration default_timeout = std::chrono::seconds(30)) {
  // A stop or a batch job has an unknown time limit, which the scheduler enforces, and may lose the nodes' disks.
  return wall_deadline.value_or(std::chrono::steady_clock::now() +
                                (is_stopped || is_slurm_task() ? kMaxWallTimeMargin : default_timeout));
}

}  // namespace nudge
