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

  /// After an event, the loop polls briefly for the next one if `is_core_unused`, which it calls under the node lock.
  /// That saves the sender an interrupt, and the core its sleep. Call before run().
  void set_polling_condition(std::function<bool()> is_core_unused);
  /// Thread-safe. The CPU time of the polls that found nothing, to which other threads may add theirs.
  void add_polling_time(Duration cpu_time);
  [[nodiscard]] Duration get_polling_time() const;

  [[nodiscard]] NodeLock& get_lock();
  /// Its completion handlers run on the loop, without the node lock.
  [[nodiscard]] asio::io_context& get_io_context();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nudge
