// Time and timers.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/ids.h"

namespace nudge {

using TimerId = Identifier<struct TimerIdTag>;

class Clock {
 public:
  virtual ~Clock() = default;

  /// Monotonic.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// Runs `callback` on the event loop after `delay`, never inside this call. Equal deadlines run in call order.
  /// The id is nonzero.
  virtual TimerId start_timer(Duration delay, std::function<void()> callback) = 0;
  /// Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId id) = 0;
};

/// A restartable one-shot timer that is cancelled on destruction.
class Timer {
 public:
  Timer(Clock& clock, std::function<void()> callback) : clock_(clock), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  /// Replaces any pending deadline.
  void start(Duration delay) {
    cancel();
    id_ = clock_.start_timer(delay, [this] {
      id_ = {};
      callback_();
    });
  }
  /// Keeps a pending deadline.
  void start_unless_pending(Duration delay) {
    if (!is_pending()) start(delay);
  }
  void cancel() {
    if (is_pending()) clock_.cancel_timer(std::exchange(id_, {}));
  }
  [[nodiscard]] bool is_pending() const { return id_ != TimerId{}; }

 private:
  Clock& clock_;
  std::function<void()> callback_;
  TimerId id_;
};

}  // namespace nudge
