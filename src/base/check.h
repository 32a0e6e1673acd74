// Assertions that stay on in release builds, and formatted errors.
#pragma once

#include <fmt/format.h>

#include <utility>

#include "nudge/types.h"

namespace nudge {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

/// Throws Error, for bad input from a user, peer or disk.
template <typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace nudge

/// Aborts if an invariant is broken.
#define NUDGE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::nudge::abort_on_failed_check(#condition, __FILE__, __LINE__))
