// The lock under which all of a node's protocol code runs.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/ids.h"

namespace nudge {

/// Wakes a sleeping thread with a system call.
class Waker {
 public:
  /// Called without the node lock, on any thread.
  virtual void wake() = 0;

 protected:
  ~Waker() = default;
};

/// A mutex that postpones wake-ups until it is released. A thread that is woken under the lock would preempt the
/// holder on a shared core, only to block on the lock.
class NodeLock {
 public:
  /// How long lock() polls before it sleeps. Zero by default. Set it before other threads use the lock.
  void set_max_spin_time(Duration duration) { max_spin_time_ = duration; }

  void lock();
  [[nodiscard]] bool try_lock();
  /// Polls for up to `max_time`, and does not sleep.
  [[nodiscard]] bool try_lock_polling(Duration max_time);
  void unlock();
  [[nodiscard]] bool is_held_by_this_thread() const {
    return holder_.load(std::memory_order_relaxed) == std::this_thread::get_id();
  }
  /// Under the lock. Calls `waker.wake()` once, after the next unlock.
  void wake_after_unlock(Waker& waker) { pending_wakers_.push_back(&waker); }
  [[nodiscard]] bool has_pending_wake_ups() const { return !pending_wakers_.empty(); }

 private:
  std::mutex mutex_;
  std::atomic<std::thread::id> holder_;  ///< Pollers can read it without writing to the mutex.
  Duration max_spin_time_{};
  std::vector<Waker*> pending_wakers_;
};

}  // namespace nudge
