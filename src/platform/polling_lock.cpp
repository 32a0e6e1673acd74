#include "platform/polling_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>

namespace nudge {
namespace {

/// About what it costs to sleep and be woken.
constexpr auto kMaxLockPollingTime = std::chrono::microseconds(20);

}  // namespace

void PollingLock::wait_for_lock() {
  const auto deadline = std::chrono::steady_clock::now() + kMaxLockPollingTime;
  do {
    if (state_.load(std::memory_order_relaxed) == kFree && try_lock()) return;
  } while (std::chrono::steady_clock::now() < deadline);
  // std::atomic::wait would yield the core several times first.
  while (state_.exchange(kHeldWithSleepers, std::memory_order_acquire) != kFree)
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kHeldWithSleepers, nullptr, nullptr, 0);
}

void PollingLock::wake_sleeper() { syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1, nullptr, nullptr, 0); }

}  // namespace nudge
