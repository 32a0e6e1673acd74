// Records which call into the application each thread is executing.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

namespace nudge {

struct ApplicationCall;  // Opaque here. See graph/application_call.h.

class CallListener;

/// One thread's current call, which other threads can inspect.
class CallSlot {
 public:
  /// Async-signal-safe. Null if the thread has not called get_for_this_thread.
  [[nodiscard]] static CallSlot* find_for_this_thread();
  /// The first call also gives the thread a signal stack, on which it can report a stack overflow.
  [[nodiscard]] static CallSlot& get_for_this_thread();
  /// Async-signal-safe. If exactly one thread is in a call, returns the call, from which that thread never returns.
  [[nodiscard]] static const ApplicationCall* pin_only_call();

  /// For the slot's own thread. Null outside a call.
  [[nodiscard]] const ApplicationCall* get_call() const { return call_.load(std::memory_order_relaxed); }
  /// For the slot's own thread, outside a call. `listener` may be null.
  void set_listener(CallListener* listener) { listener_ = listener; }
  /// The calls that the thread has begun.
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_.load(std::memory_order_relaxed); }
  /// The call, if there is one, does not end while `inspect` runs.
  void inspect_call(const std::function<void(const ApplicationCall&)>& inspect);

 private:
  friend class CallScope;

  std::atomic<const ApplicationCall*> call_ = nullptr;
  std::atomic<std::uint64_t> call_count_ = 0;
  std::atomic<int> pin_count_ = 0;
  CallListener* listener_ = nullptr;
};

/// Runs on the thread of each call.
class CallListener {
 public:
  /// Unless the result is zero, on_call_end later gets it.
  [[nodiscard]] virtual std::uint64_t on_call_begin(const ApplicationCall& call) = 0;
  virtual void on_call_end(std::uint64_t serial) = 0;

 protected:
  ~CallListener() = default;
};

/// Attributes the thread's faults to `call`, and passes an exception that leaves the scope to the CrashReporter.
class CallScope {
 public:
  explicit CallScope(const ApplicationCall& call);
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;
  ~CallScope();

  /// `record_call` gets each call when it begins, and null when it ends. Set it before any thread makes a call.
  static void set_recorder(void (*record_call)(const ApplicationCall*));

 private:
  CallSlot& slot_;
  std::uint64_t serial_;  ///< From the slot's listener.
};

}  // namespace nudge
