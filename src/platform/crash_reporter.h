// Keeps the process alive when application code would end it, so that the fault can be reported.
#pragma once

#include <pthread.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "platform/backtrace.h"
#include "platform/call_scope.h"
#include "platform/process_image.h"

namespace nudge {

struct CallFault {
  enum class Kind : std::uint8_t { kException, kOutOfMemory, kExit, kSignal, kInterruption };

  /// After a fatal fault the thread is suspended, and the state of the application is undefined.
  [[nodiscard]] bool is_fatal() const { return kind != Kind::kException; }
  /// A predicate, such as "called exit(0)".
  [[nodiscard]] std::string describe_cause() const;

  Kind kind = Kind::kException;
  const ApplicationCall* call = nullptr;  ///< Null if the fault cannot be attributed to one.
  const char* exit_function = nullptr;
  int code = 0;  ///< The exit status or the signal number.
  Backtrace backtrace;
  std::array<char, 512> error_message{};  ///< The start of a thrown Error's text, terminated by 0.
};

/// Passes faults to a handler, one at a time, and none after a fatal one. The handler runs on a thread of its own,
/// because the faulting thread may be in a signal handler, or hold a lock of the allocator. One exists at a time.
class CrashReporter {
 public:
  /// The faulting thread waits while it runs, so the call's objects exist.
  using Handler = std::function<void(const CallFault&)>;

  explicit CrashReporter(Handler handler);
  /// Waits for a running handler.
  ~CrashReporter();

  /// Async-signal-safe. Returns at once if no reporter exists, and otherwise only if the fault is not fatal.
  static void report_fault(const CallFault& fault);
  /// Makes `thread` report a kInterruption as soon as it can handle a signal.
  static void interrupt_thread(pthread_t thread);
  /// True after a fatal fault. Application code must not run any more.
  [[nodiscard]] static bool has_crashed();
  /// The suspended thread may hold a lock that the others need. Without this call it starts the emergency restart after
  /// 2 s, and ends the process after 10 s.
  static void report_liveness();
  /// For the handler of a fatal fault: what to execute if the rest of the process then deadlocks or crashes.
  /// Null cancels it. The object is never destroyed, because a signal handler may be using it.
  static void set_emergency_restart(std::unique_ptr<Reexecution> reexecution);
  /// Async-signal-safe. Returns if none is set, or if it fails.
  static void execute_emergency_restart();

 private:
  std::jthread thread_;
};

}  // namespace nudge
