#include "base/check_mode.h"

#include <atomic>
#include <utility>

#include "nudge/audit.h"
#include "nudge/core.h"

namespace nudge {
namespace {

std::atomic<bool> is_check_mode_enabled = false;
thread_local constinit bool is_audit_enabled = false;

}  // namespace

CheckModeScope::CheckModeScope(bool is_enabled) : was_enabled_(is_check_mode_enabled.exchange(is_enabled)) {}

CheckModeScope::~CheckModeScope() { is_check_mode_enabled = was_enabled_; }

bool is_check_mode() { return is_check_mode_enabled.load(std::memory_order_relaxed); }

AuditScope::AuditScope(bool is_enabled) : was_enabled_(std::exchange(is_audit_enabled, is_enabled)) {}

AuditScope::~AuditScope() { is_audit_enabled = was_enabled_; }

bool is_audit() { return is_audit_enabled; }

}  // namespace nudge
