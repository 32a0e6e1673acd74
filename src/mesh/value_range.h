// The bounds of limiters.
#pragma once

#include <algorithm>

namespace nudge::mesh {

/// A closed interval, such as the bounds of the children of a coarse cell.
struct ValueRange {
  explicit ValueRange(double value) : min_value(value), max_value(value) {}

  /// Returns `value`.
  double include_value(double value) {
    min_value = std::min(min_value, value);
    max_value = std::max(max_value, value);
    return value;
  }
  /// The largest factor up to 1 for changes from `min_change` to `max_change` that keeps `center` within the range.
  [[nodiscard]] double compute_scale(double center, double min_change, double max_change) const {
    const double scale = max_change > max_value - center ? (max_value - center) / max_change : 1;
    return min_change < min_value - center ? std::min(scale, (min_value - center) / min_change) : scale;
  }
  [[nodiscard]] double clamp_value(double value) const { return std::min(std::max(value, min_value), max_value); }
  [[nodiscard]] double get_width() const { return max_value - min_value; }
  [[nodiscard]] double get_magnitude() const { return std::max(max_value, -min_value); }

  double min_value;
  double max_value;
};

}  // namespace nudge::mesh
