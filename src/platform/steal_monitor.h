// Tells the workers whether a hypervisor is taking their cores.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/ids.h"

namespace nudge {

/// Has no thread: a caller takes the next reading when it is due. See journal/stalled-threads.md.
class StealMonitor {
 public:
  /// Returns the stolen time per core since an arbitrary start.
  using ReadFunction = std::function<Duration()>;

  static constexpr Duration kReadingInterval = std::chrono::milliseconds(500);
  static constexpr double kMaxStolenFraction = 0.05;

  explicit StealMonitor(ReadFunction read_time) : read_time_(std::move(read_time)) {}

  /// Thread-safe, and never waits for another caller. True if more than kMaxStolenFraction of the time between the last
  /// two readings was stolen.
  [[nodiscard]] bool check_contention(TimePoint now);

 private:
  ReadFunction read_time_;
  std::atomic<bool> is_contended_ = false;
  std::atomic<TimePoint> reading_time_ = TimePoint::min();  ///< Written under `mutex_`.
  std::mutex mutex_;
  Duration steal_time_{};
};

}  // namespace nudge
