// The polynomial with which Prolongation::kLimited divides a coarse cell, and its limiter.
// See journal/bugs/mesh/limiter-broke-sums-of-components.md.
#pragma once

#include <array>
#include <functional>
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

/// Replaces the slopes and mixed terms of the components of one cell by ones that keep all bounds to rounding, and are
/// the same linear function of the neighbors for all components. The children then satisfy every linear relation that
/// holds between the components of the coarse cells. If that flattens a component, those that are independent by
/// get_traits(), which may be empty, are limited apart from much smoother ones.
void limit_components_together(std::span<CellReconstruction> components, int slot_count, const ChildWeights* weights,
                               const std::function<std::span<const ComponentTraits>()>& get_traits);

}  // namespace nudge::mesh
