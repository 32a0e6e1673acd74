#pragma once

#include <gmock/gmock.h>

#include <string>

#include "nudge/types.h"

namespace nudge {

/// Matches a function that throws Error with `text` in its message.
inline auto throws_error_with(const std::string& text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
}

}  // namespace nudge
