#include "platform/node_lock.h"

#include <absl/container/inlined_vector.h>

#include "platform/node_lock_check.h"
#include "platform/evt.h"

namespace nudge {
namespace {

std::atomic<bool> has_taken_node_lock = false;
thread_local std::int64_t evt_lock_time;
thread_local int held_node_lock_count = 0;

void count_held_node_locks([[maybe_unused]] int change) {
  if (evt_on) { const auto n = evt_now(); if (change > 0) evt_lock_time = n; else if (evt_lock_time && n - evt_lock_time > 200000) evt('H', (n - evt_lock_time) / 1000); }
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
  const auto t0 = evt_now();
  mutex_.lock();
  evt('L', (evt_now() - t0) / 1000);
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
