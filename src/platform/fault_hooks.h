// Intercepts fatal signals, the exit functions and throw expressions for the CrashReporter.
//
// The executable's definitions of exit, _exit, _Exit, quick_exit and __cxa_throw take precedence over those of the
// shared C and C++ libraries, also for calls from libgfortran and LAPACK. See journal/fault-containment.md.
#pragma once

#include "platform/crash_reporter.h"

namespace nudge {

/// While it exists, a call of an exit function is a fault. Without a CrashReporter it prints a backtrace, and the exit
/// status is 1.
class ExitGuard {
 public:
  ExitGuard();
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard();
};

/// The C library's _exit, which no ExitGuard intercepts.
[[noreturn]] void exit_immediately(int status);

void install_fault_signal_handlers();
/// The signal that becomes a CallFault::Kind::kInterruption.
[[nodiscard]] int get_interruption_signal();
[[nodiscard]] const char* get_fatal_signal_name(int signal_number);
/// The exception that is leaving this thread's current call, with the backtrace of the throw expression.
[[nodiscard]] CallFault take_thrown_fault();

}  // namespace nudge
