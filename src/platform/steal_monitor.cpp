#include "platform/steal_monitor.h"

#include <utility>

namespace nudge {

bool StealMonitor::check_contention(TimePoint now) {
  const auto is_reading_due = [&] { return reading_time_.load() + kReadingInterval <= now; };
  if (!is_reading_due()) return is_contended_;
  if (const std::unique_lock guard(mutex_, std::try_to_lock); guard && is_reading_due()) {
    const Duration previous_steal_time = std::exchange(steal_time_, read_time_());
    if (const TimePoint previous_time = reading_time_.exchange(now); previous_time != TimePoint::min())
      is_contended_ = steal_time_ - previous_steal_time > kMaxStolenFraction * (now - previous_time);
  }
  return is_contended_;
}

}  // namespace nudge
