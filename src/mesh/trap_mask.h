// An application's traps must not apply to arithmetic that detects infinities and NaN after they arise.
#pragma once

#include <cfenv>

namespace nudge::mesh {

/// Masks all floating-point traps of this thread. The destructor restores the traps and the exception flags.
class ScopedTrapMask {
 public:
  ScopedTrapMask() { std::feholdexcept(&environment_); }
  ScopedTrapMask(const ScopedTrapMask&) = delete;
  ScopedTrapMask& operator=(const ScopedTrapMask&) = delete;
  ~ScopedTrapMask() { std::fesetenv(&environment_); }

 private:
  std::fenv_t environment_{};
};

}  // namespace nudge::mesh
