// Sets the result of is_check_mode.
#pragma once

namespace nudge {

/// While it exists, is_check_mode returns `is_enabled` in the whole process.
class CheckModeScope {
 public:
  explicit CheckModeScope(bool is_enabled);
  CheckModeScope(const CheckModeScope&) = delete;
  CheckModeScope& operator=(const CheckModeScope&) = delete;
  ~CheckModeScope();

 private:
  bool was_enabled_;
};

}  // namespace nudge
