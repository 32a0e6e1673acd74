#include "base/check_mode.h"

#include <atomic>

#include "nudge/core.h"

namespace nudge {
namespace {

std::atomic<bool> is_check_mode_enabled = false;

}  // namespace

CheckModeScope::CheckModeScope(bool is_enabled) : was_enabled_(is_check_mode_enabled.exchange(is_enabled)) {}

CheckModeScope::~CheckModeScope() { is_check_mode_enabled = was_enabled_; }

bool is_check_mode() { return is_check_mode_enabled.load(std::memory_order_relaxed); }

}  // namespace nudge
