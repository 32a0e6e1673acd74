// The thread that serves a node's timers and sockets on Linux.
#pragma once

#include <functional>
#include <memory>

#include "platform/clock.h"
#include "platform/node_lock.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace nudge {

/// The Clock methods are called under the node lock, from any thread, or before run().
class EventLoop final : public Clock {
 public:
  EventLoop();
  ~EventLoop() override;

  /// Serves events on the calling thread until stop(). An exception from a callback propagates to the caller.
  void run();
  /// Thread-safe. No callback starts after this call, and run() returns.
  void stop();
  [[nodiscard]] bool is_stopped() const;
  /// Thread-safe, with or without the node lock. Runs `callback` on the loop under the node lock, in call order.
  /// After stop() the callback is destroyed with the loop and never runs.
  void post(std::function<void()> callback);

  [[nodiscard]] TimePoint get_time() const override;
  TimerId start_timer(Duration delay, std::function<void()> callback) override;
  void cancel_timer(TimerId id) override;

  /// Under the node lock. Makes the loop call the turn handler soon. Costs one wake-up per turn at most.
  void request_turn();
  /// `handler` runs on the loop without the node lock, after the callbacks during which a turn was requested.
  void set_turn_handler(std::function<void()> handler);

  [[nodiscard]] NodeLock& get_lock();
  /// Its completion handlers run on the loop, without the node lock.
  [[nodiscard]] asio::io_context& get_io_context();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nudge
