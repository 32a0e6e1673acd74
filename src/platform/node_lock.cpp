#include "platform/node_lock.h"

#include <absl/container/inlined_vector.h>

#include "platform/node_lock_check.h"

namespace nudge {
namespace {

std::atomic<bool> has_taken_node_lock = false;
thread_local int held_node_lock_count = 0;

void count_held_node_locks([[maybe_unused]] int change) {
#ifdef __SANITIZE_THREAD__
  has_taken_node_lock.store(true, std::memory_order_relaxed);
  held_node_lock_count += change;
#endif
}

}  // namespace

bool may_access_node_state() {
  return held_node_lock_count > 0 || !has_taken_node_lock.load(std::memory_order_relaxed);
}

bool NodeLock::try_lock_polling(Duration max_time) {
  if (try_lock()) return true;
  const TimePoint deadline = std::chrono::steady_clock::now() + max_time;
  while (std::chrono::steady_clock::now() < deadline) {
    if (holder_.load(std::memory_order_relaxed) == std::thread::id() && try_lock()) return true;
  }
  return false;
}

void NodeLock::lock() {
  if (try_lock_polling(max_spin_time_)) return;
  mutex_.lock();
  holder_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  count_held_node_locks(1);
}

bool NodeLock::try_lock() {
  if (!mutex_.try_lock()) return false;
  holder_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  count_held_node_locks(1);
  return true;
}

void NodeLock::unlock() {
  const absl::InlinedVector<Waker*, 8> wakers(pending_wakers_.begin(), pending_wakers_.end());
  pending_wakers_.clear();
  holder_.store(std::thread::id(), std::memory_order_relaxed);
  count_held_node_locks(-1);
  mutex_.unlock();
  for (Waker* waker : wakers) waker->wake();
}

}  // namespace nudge
