// The median of measurements.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace nudge {

/// Returns the lower median by `projection`. `values` must not be empty.
template <typename Value, typename Projection = std::identity>
[[nodiscard]] Value find_median(std::vector<Value> values, Projection projection = {}) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median, {}, projection);
  return *median;
}

}  // namespace nudge
