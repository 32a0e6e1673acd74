// The polynomial with which Prolongation::kLimited divides a coarse cell, and its limiter.
// See journal/bugs/mesh/limiter-broke-sums-of-components.md.
#pragma once

#include <array>
#include <span>

#include "mesh/component_dependence.h"
#include "mesh/value_range.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {

/// The changes from the lower neighbor to a cell, and from the cell to the upper one.
using NeighborDifferences = std::array<double, 2>;

/// One component of a coarse cell. A slot counts the axes along which the cell is divided.
struct CellReconstruction {
  double center = 0;
  ValueRange bounds{0};            ///< Of the children.
  std::array<double, 3> slopes{};  ///< By slot: the change from the cell to its upper half.
  std::array<double, 3> cross{};   ///< The mixed terms, by the sum of the two slots, minus 1.
  /// By slot: a slope must lie between 0 and this value.
  std::array<double, 3> max_slopes{};
  /// By slot, linear in the data. Beyond a wall, the first is extrapolated and the second follows the wall function.
  std::array<NeighborDifferences, 3> differences{};
  std::array<NeighborDifferences, 3> wall_differences{};
};

/// The deviations of the first `child_count` children from the cell. Bit s of an index selects the upper half along
/// slot s. Their mean is 0, with `weights` unless it is null.
[[nodiscard, gnu::always_inline]] inline ChildValues compute_child_changes(const std::array<double, 3>& slopes,
                                                                           const std::array<double, 3>& cross,
                                                                           int child_count,
                                                                           const ChildWeights* weights) {
  ChildValues changes{};
  for (int child = 0; child < child_count; ++child) {
    const double x = (child & 1) * 2 - 1, y = (child & 2) - 1, z = (child >> 2) * 2 - 1;
    changes[child] =
        (x * slopes[0] + y * slopes[1] + z * slopes[2]) + (x * y * cross[0] + (x * z * cross[1] + y * z * cross[2]));
  }
  if (weights == nullptr) return changes;
  const double mean = weights->compute_mean(changes);
  for (int child = 0; child < child_count; ++child) changes[child] -= mean;
  return changes;
}

/// The children of `cell`, within its bounds. Sets `is_scaled` if those have reduced their changes.
[[nodiscard, gnu::always_inline]] inline ChildValues compute_child_values(const CellReconstruction& cell,
                                                                          int child_count, const ChildWeights* weights,
                                                                          bool& is_scaled) {
  ChildValues values = compute_child_changes(cell.slopes, cell.cross, child_count, weights);
  const auto [min_change, max_change] = std::ranges::minmax(std::span(values).first(child_count));
  const double scale = cell.bounds.compute_scale(cell.center, min_change, max_change);
  // The clamp only removes the rounding error, which could otherwise make a zero density negative.
  for (int child = 0; child < child_count; ++child)
    values[child] = cell.bounds.clamp_value(cell.center + scale * values[child]);
  is_scaled = scale < 1;
  return values;
}

/// The largest second difference.
[[nodiscard]] double compute_roughness(const CellReconstruction& cell);

/// Replaces the slopes and mixed terms of the components of one cell by ones that keep all bounds to rounding, and are
/// the same linear function of the neighbors for all components. The children then satisfy every linear relation that
/// holds between the components of the coarse cells. `traits` may be empty. Components that are independent by it
/// keep their own limiters if all are uncorrelated, or if the common one would flatten some. Returns true if any does.
bool limit_components_together(std::span<CellReconstruction> components, int slot_count, const ChildWeights* weights,
                               std::span<const ComponentTraits> traits);

}  // namespace nudge::mesh
