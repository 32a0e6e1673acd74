// Assertions that stay on in release builds, and formatted errors and messages.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <utility>

#include "nudge/types.h"

namespace nudge {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

/// Throws Error, for bad input from a user, peer or disk.
template <typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Ignores a failed write, on which fmt::print would throw: a lost message must not change the outcome.
template <typename... Arguments>
void print_to_stderr(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace nudge

/// Aborts if an invariant is broken.
#define NUDGE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::nudge::abort_on_failed_check(#condition, __FILE__, __LINE__))
