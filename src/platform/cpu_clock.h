// CPU time clocks.
#pragma once

#include <ctime>

#include "base/ids.h"

namespace nudge {

[[nodiscard]] inline Duration read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

/// The CPU time of the thread that owns the object. The kernel's clock costs a system call, so its last reading is
/// extrapolated with the monotonic clock until the thread is preempted. A blocking system call may go unnoticed: it
/// adds kMaxExtrapolation at most, and the next reading takes that back. See journal/worker-scheduling.md.
class ThreadCpuClock {
 public:
  static constexpr Duration kMaxExtrapolation = std::chrono::milliseconds(2);

  [[nodiscard]] Duration get_time();
  /// Call after a system call that may have left the core.
  void invalidate() { reading_time_ = {}; }

 private:
  Duration reading_{};
  TimePoint reading_time_;
};

}  // namespace nudge
