// A lock of 4 bytes for sections that take about a microsecond.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

namespace nudge {

/// A thread that finds it held polls briefly and then sleeps, because the holder may have been preempted.
class PollingLock {
 public:
  /// How long the calling thread polls. A thread with a core of its own loses nothing by polling longer.
  static void set_thread_polling_time(std::chrono::nanoseconds duration);

  void lock() {
    if (!try_lock()) wait_for_lock();
  }
  [[nodiscard]] bool try_lock() {
    std::uint32_t expected = kFree;
    return state_.compare_exchange_strong(expected, kHeld, std::memory_order_acquire, std::memory_order_relaxed);
  }
  void unlock() {
    if (state_.exchange(kFree, std::memory_order_release) == kHeldWithSleepers) wake_sleeper();
  }

 private:
  static constexpr std::uint32_t kFree = 0;
  static constexpr std::uint32_t kHeld = 1;
  static constexpr std::uint32_t kHeldWithSleepers = 2;

  void wait_for_lock();
  void wake_sleeper();

  std::atomic<std::uint32_t> state_ = kFree;
};

}  // namespace nudge
