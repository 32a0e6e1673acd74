// Estimates the neighbor that Prolongation::kLimited lacks at a face of a coarse patch.
// See journal/mesh-prolongation.md and journal/bugs/mesh/prolongation-ignored-wall.md.
#pragma once

#include <algorithm>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// extrapolate_layer reads this many cells. Data counts as smooth to the extent that they lie on one parabola.
inline constexpr int kSmoothnessCellCount = 6;
/// In a patch with fewer cells along an axis, extrapolate_layer repeats the cell at the face.
inline constexpr int kMinExtrapolationCellCount = 4;

[[nodiscard]] inline double compute_minmod(double left, double right) {
  return std::max(std::min(left, right), 0.0) + std::min(std::max(left, right), 0.0);
}

/// The change from `edge` to the cell beyond it, on the parabola through 3 cells. `stride` leads into the patch.
[[nodiscard]] inline double predict_difference(const double* edge, std::ptrdiff_t stride) {
  return 2 * (edge[0] - edge[stride]) - (edge[stride] - edge[2 * stride]);
}

/// Estimates `layer` of `target`, which lies just beyond a face of the patch `source` along `axis`. Smooth data is
/// continued to third order. Other data is continued as a constant, which gives the cell at the face no slope.
void extrapolate_layer(const FieldSpec& field, const InputView& source, const OutputView& target, int axis,
                       const Box& layer, bool is_wall);

/// The change from a cell to the ghost cell beyond a wall. extrapolate_layer has accepted `extrapolated` of the change
/// `predicted`. The change `from_wall` of the wall function replaces the share that it has rejected.
[[nodiscard]] inline double blend_wall_difference(double extrapolated, double predicted, double from_wall) {
  const double accepted_share = extrapolated == 0 ? 0 : std::min(extrapolated / predicted, 1.0);
  const auto [min_difference, max_difference] = std::minmax(extrapolated, from_wall);
  return std::clamp(extrapolated + (1 - accepted_share) * from_wall, min_difference, max_difference);
}

}  // namespace nudge::mesh
