#include "platform/polling_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace nudge {
namespace {

/// About what it costs to sleep and be woken.
thread_local std::chrono::nanoseconds max_polling_time = std::chrono::microseconds(20);

}  // namespace

void PollingLock::set_thread_polling_time(std::chrono::nanoseconds duration) { max_polling_time = duration; }

void PollingLock::wait_for_lock() {
  const auto deadline = std::chrono::steady_clock::now() + max_polling_time;
  do {
    if (state_.load(std::memory_order_relaxed) == kFree && try_lock()) return;
  } while (std::chrono::steady_clock::now() < deadline);
  // std::atomic::wait would yield the core several times first.
  while (state_.exchange(kHeldWithSleepers, std::memory_order_acquire) != kFree)
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kHeldWithSleepers, nullptr, nullptr, 0);
}

void PollingLock::wake_sleeper() { syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1, nullptr, nullptr, 0); }

}  // namespace nudge
