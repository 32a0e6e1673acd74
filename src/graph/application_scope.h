// The thread state in which application code runs.
#pragma once

#include <cfenv>
#include <string>

namespace nudge {

/// Limits OpenMP and the BLAS libraries to one thread, unless their environment variables set a count. Also applies to
/// child processes and to libraries that are loaded later. Call it before any thread starts.
void limit_library_threads();

/// Disables this thread's floating-point traps, so that they apply only within an ApplicationScope. The runtime's own
/// arithmetic relies on infinities and NaNs. Call it after application code that may set the mode of the whole run.
void suspend_application_traps();
/// Enables the traps that suspend_application_traps has disabled.
void resume_application_traps();

/// Everything that application code can set for the whole run: this thread's floating-point mode, and the suspended
/// traps.
class ApplicationMode {
 public:
  /// Captures the current one.
  ApplicationMode();

  void restore_mode() const;
  /// Ignores the traps.
  [[nodiscard]] bool has_same_arithmetic(const ApplicationMode& other) const;

 private:
  femode_t mode_{};
  femode_t mode_without_traps_{};
};

/// Encloses one call of application code, so that neither its floating-point mode (rounding, flush to zero, traps) nor
/// its OpenMP thread count reaches the runtime or a later call.
class ApplicationScope {
 public:
  ApplicationScope();
  ApplicationScope(const ApplicationScope&) = delete;
  ApplicationScope& operator=(const ApplicationScope&) = delete;
  ~ApplicationScope();

 private:
  femode_t floating_point_mode_{};
};

/// In a handler of an exception from application code: throws Error that names `call` and the cause.
[[noreturn]] void rethrow_application_error(const std::string& call);

}  // namespace nudge
