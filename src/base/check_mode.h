// Sets the results of is_check_mode and is_audit.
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

/// While it exists, is_audit returns `is_enabled` on this thread.
class AuditScope {
 public:
  explicit AuditScope(bool is_enabled);
  AuditScope(const AuditScope&) = delete;
  AuditScope& operator=(const AuditScope&) = delete;
  ~AuditScope();

 private:
  bool was_enabled_;
};

}  // namespace nudge
