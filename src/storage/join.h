// Waiting for several asynchronous operations.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace nudge {

/// Returns a function whose `count`th call runs `on_completion`. With a `count` of zero, runs it at once.
[[nodiscard]] inline std::function<void()> create_join(std::size_t count, std::function<void()> on_completion) {
  if (count == 0) on_completion();
  return [state = std::make_shared<std::pair<std::size_t, std::function<void()>>>(count, std::move(on_completion))] {
    if (--state->first == 0) state->second();
  };
}

}  // namespace nudge
