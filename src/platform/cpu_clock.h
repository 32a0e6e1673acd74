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

/// The calling thread's CPU time. The kernel's clock costs a system call, so a reading shortly after another is
/// extrapolated with the monotonic clock. That misses only preemptions shorter than kMaxUncheckedGap, and the error
/// does not accumulate. See journal/worker-scheduling.md.
class ThreadCpuClock {
 public:
  static constexpr Duration kMaxUncheckedGap = std::chrono::microseconds(50);
  static constexpr Duration kMaxExtrapolation = std::chrono::microseconds(500);

  /// Also extrapolates further, if the result is then less than `tolerance` from `expected_time`.
  [[nodiscard]] Duration get_time(Duration expected_time = {}, Duration tolerance = {}) {
    const Duration elapsed = std::chrono::steady_clock::now() - reading_time_;
    const Duration gap = elapsed - std::exchange(last_elapsed_, elapsed);
    const bool is_recent = gap < kMaxUncheckedGap && elapsed < kMaxExtrapolation;
    if (is_recent || abs(reading_ + elapsed - expected_time) < tolerance) return reading_ + elapsed;
    reading_ = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
    reading_time_ = std::chrono::steady_clock::now();
    last_elapsed_ = {};
    return reading_;
  }
  /// Call when the thread may have left its core.
  void invalidate_reading() { reading_time_ = {}; }

 private:
  Duration reading_{};
  TimePoint reading_time_;
  Duration last_elapsed_{};  ///< From reading_time_ to the last call.
};

}  // namespace nudge
