// Prolongation::kLimited: a quadratic reconstruction in all axes at once, limited by the face neighbors' values.
// See journal/mesh-prolongation.md.
#pragma once

#include <algorithm>
#include <array>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// extrapolate_layer reads this many cells. Data counts as smooth to the extent that they lie on one parabola.
inline constexpr int kSmoothnessCellCount = 6;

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

  double min_value;
  double max_value;
};

/// By axis, then lower and upper.
using FaceFlags = std::array<std::array<bool, 2>, 3>;

/// The values around a coarse patch, at twice its resolution.
struct FineSurroundings {
  InputView values;
  FaceFlags is_known{};  ///< Beyond these faces they replace the outermost layer of the coarse values.
};

/// The coarse cells under the fine `box`. Indices along the face_axis stay as they are.
[[nodiscard]] Box coarsen_box(const FieldSpec& field, Box box);

/// Estimates `layer` of `target`, which lies just beyond a face of the patch `source` along `axis`. Smooth data is
/// continued to third order. Other data is continued as a constant, which gives the cell at the face no slope.
void extrapolate_layer(const FieldSpec& field, const InputView& source, const OutputView& target, int axis,
                       const Box& layer, bool is_wall);

/// Fills `box` of `target`, which has twice the resolution along every axis but the face_axis.
void prolong_limited(const FieldSpec& field, const InputView& source, const FineSurroundings& surroundings,
                     const OutputView& target, const Box& box);

}  // namespace nudge::mesh
