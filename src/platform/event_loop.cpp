#include "platform/event_loop.h"

#include <absl/container/flat_hash_map.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <map>
#include <thread>
#include <utility>

#include "platform/cpu_clock.h"

namespace nudge {
namespace {

/// Covers the waits between a solver's exchanges. After a longer one, a wake-up adds little. See journal/multigrid.md.
constexpr Duration kMaxPollingTime = std::chrono::milliseconds(2);
/// A sleeping thread preempts another program when it wakes, and a polling one does not.
constexpr Duration kContendedPollingBackoff = std::chrono::milliseconds(100);

}  // namespace

/// A turn runs the due timers under the node lock, and then the turn handler and the system calls without it.
class EventLoop::Implementation final : private Waker {
 public:
  void run() {
    const auto work_guard = asio::make_work_guard(io_context_);
    // Callbacks may have been scheduled before run(), without the lock. Its release delivers their wake-up.
    lock_.lock();
    lock_.unlock();
    if (!is_stopped_ && !is_core_unused_) io_context_.run();
    while (!is_stopped_) {
      if (!poll_for_events()) io_context_.run_one();
    }
  }

  void stop() {
    is_stopped_ = true;
    io_context_.stop();
  }

  void post(std::function<void()> callback) {
    asio::post(io_context_, [this, callback = std::move(callback)] {
      const std::lock_guard guard(lock_);
      if (!is_stopped_) callback();
    });
  }

  TimerId start_timer(Duration delay, std::function<void()> callback) {
    const TimePoint now = std::chrono::steady_clock::now();
    const TimePoint deadline = now + std::min(delay, TimePoint::max() - now);
    last_timer_id_ = last_timer_id_ + 1;
    timer_positions_.emplace(last_timer_id_,
                             timers_.emplace(deadline, PendingTimer{last_timer_id_, std::move(callback)}));
    if (deadline < armed_deadline_) request_turn();
    return last_timer_id_;
  }

  void cancel_timer(TimerId id) {
    if (const auto position = timer_positions_.extract(id)) timers_.erase(position.mapped());
  }

  void request_turn() {
    if (!std::exchange(is_turn_requested_, true)) lock_.wake_after_unlock(*this);
  }

 private:
  friend class EventLoop;

  struct PendingTimer {
    TimerId id;
    std::function<void()> callback;
  };
  using TimerQueue = std::multimap<TimePoint, PendingTimer>;

  void wake() override {
    asio::post(io_context_, [this] { run_turn(); });
  }

  /// Returns true if a handler has run.
  bool poll_for_events() {
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (start_time < polling_resume_time_) return false;
    if (const std::lock_guard guard(lock_); !is_core_unused_()) return false;
    Duration previous_cpu_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
    for (TimePoint now = start_time; io_context_.poll_one() == 0;) {
      const Duration cpu_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
      polling_ticks_ += (cpu_time - std::exchange(previous_cpu_time, cpu_time)).count();
      std::this_thread::yield();
      const TimePoint yield_time = std::exchange(now, std::chrono::steady_clock::now());
      if (now - yield_time > kMaxPollingTime) polling_resume_time_ = now + kContendedPollingBackoff;
      if (is_stopped_ || now - start_time > kMaxPollingTime) return false;
    }
    return true;
  }

  void run_turn() {
    if (is_stopped_) return;
    std::unique_lock guard(lock_);
    is_turn_requested_ = true;
    const TimePoint now = std::chrono::steady_clock::now();
    run_due_timers(now);
    is_turn_requested_ = false;
    const TimePoint next_deadline = timers_.empty() ? TimePoint::max() : timers_.begin()->first;
    const bool has_due_timer = next_deadline != TimePoint::max() && next_deadline <= std::chrono::steady_clock::now();
    // A timer that is armed too early costs one empty turn, which is cheaper than arming it at every restart.
    const bool must_arm = !has_due_timer && next_deadline < armed_deadline_;
    if (has_due_timer) request_turn();
    if (must_arm) armed_deadline_ = next_deadline;
    guard.unlock();

    if (must_arm) arm_system_timer(next_deadline);
    if (turn_handler_) turn_handler_();
  }

  void run_due_timers(TimePoint now) {
    if (armed_deadline_ <= now) armed_deadline_ = TimePoint::max();
    while (!timers_.empty() && timers_.begin()->first <= now && !is_stopped_) {
      const auto timer = timers_.extract(timers_.begin());
      timer_positions_.erase(timer.mapped().id);
      timer.mapped().callback();
    }
  }

  void arm_system_timer(TimePoint deadline) {
    system_timer_.expires_at(deadline);
    system_timer_.async_wait([this](std::error_code error) {
      if (!error) run_turn();
    });
  }

  asio::io_context io_context_{1};
  asio::steady_timer system_timer_{io_context_};
  std::function<void()> turn_handler_;
  std::function<bool()> is_core_unused_;
  std::atomic<Duration::rep> polling_ticks_ = 0;
  TimePoint polling_resume_time_;
  std::atomic<bool> is_stopped_ = false;

  NodeLock lock_;
  TimerQueue timers_;
  absl::flat_hash_map<TimerId, TimerQueue::iterator> timer_positions_;
  TimerId last_timer_id_;
  TimePoint armed_deadline_ = TimePoint::max();
  bool is_turn_requested_ = false;
};

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() { implementation_->run(); }
void EventLoop::stop() { implementation_->stop(); }
bool EventLoop::is_stopped() const { return implementation_->is_stopped_; }
void EventLoop::post(std::function<void()> callback) { implementation_->post(std::move(callback)); }

TimePoint EventLoop::get_time() const { return std::chrono::steady_clock::now(); }
TimerId EventLoop::start_timer(Duration delay, std::function<void()> callback) {
  return implementation_->start_timer(delay, std::move(callback));
}
void EventLoop::cancel_timer(TimerId id) { implementation_->cancel_timer(id); }

void EventLoop::request_turn() { implementation_->request_turn(); }
void EventLoop::set_turn_handler(std::function<void()> handler) { implementation_->turn_handler_ = std::move(handler); }

void EventLoop::set_polling_condition(std::function<bool()> is_core_unused) {
  implementation_->is_core_unused_ = std::move(is_core_unused);
}

void EventLoop::add_polling_time(Duration cpu_time) { implementation_->polling_ticks_ += cpu_time.count(); }
Duration EventLoop::get_polling_time() const { return Duration(implementation_->polling_ticks_); }

NodeLock& EventLoop::get_lock() { return implementation_->lock_; }
asio::io_context& EventLoop::get_io_context() { return implementation_->io_context_; }

}  // namespace nudge
