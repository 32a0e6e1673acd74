// The finite-volume form of a u - div(b grad u) = f on one patch. The equation of a cell, times its volume, is
//   mass u + sum over its faces of conductance (u - u_neighbor) = source.
#pragma once

#include <cmath>

#include "mesh/patch_stage.h"
#include "solvers/grid.h"
#include "solvers/packed_arrays.h"

namespace nudge::mesh {

/// Added to a conductance that may be zero before dividing by it.
inline constexpr double kNegligibleConductance = std::numeric_limits<double>::min();

[[nodiscard]] inline double combine_in_series(double first, double second) {
  const double sum = first + second;
  const double product = first * second;
  if (std::isnormal(product)) return product / sum;
  return sum == 0 ? 0 : first * (second / sum);
}

/// A view of the coefficients at one multigrid level. A face on a side of the patch holds the conductance from the
/// cell's center to that face, until it is connected to a neighbor. Beyond a wall, u_neighbor is 0.
struct Conductances {
  /// Views the first count_values elements of `storage`.
  Conductances(const PatchGrid& level_grid, bool is_coarse, std::span<double> storage);
  [[nodiscard]] static std::size_t count_values(const PatchGrid& grid, bool is_coarse);

  PatchGrid grid;
  MutableArray masses;
  std::array<MutableArray, 3> faces;
  /// On a coarse level: by axis, the resistance from a cell's center to those of its children.
  std::array<MutableArray, 3> child_resistances;
};

/// Conductances of level 0 that own their uninitialized values.
struct ScratchConductances : Conductances {
  explicit ScratchConductances(const PatchGrid& level_grid)
      : ScratchConductances(level_grid, ScratchArray({static_cast<int>(count_values(level_grid, false)), 1, 1})) {}

  ScratchArray storage;

 private:
  ScratchConductances(const PatchGrid& level_grid, ScratchArray array)
      : Conductances(level_grid, false, array.get_values()), storage(std::move(array)) {}
};

/// Sets each face to combine(face, lower cell's value, upper cell's value), or on the patch's sides to
/// combine_side(face, cell's value).
template <typename Combine, typename CombineSide>
void combine_cells_at_faces(const ConstArray& cells, int axis, const MutableArray& faces, Combine combine,
                            CombineSide combine_side) {
  const Index inner_extents = shift_index(cells.extents, axis, -1);
  for_each_row(inner_extents, [&](const Index& row) {
    const double* lower = &cells[row];
    const double* upper = lower + cells.strides[axis];
    double* output = &faces[shift_index(row, axis, 1)];
    for (int i = 0; i < inner_extents[0]; ++i) output[i] = combine(output[i], lower[i], upper[i]);
  });
  for (const bool is_upper : {false, true}) {
    const auto input = cells.get_layer(axis, is_upper);
    const auto output = faces.get_layer(axis, is_upper);
    output.for_each_element([&](int p, int q, int) { output(p, q) = combine_side(output(p, q), input(p, q)); });
  }
}

/// Sets each element of `coarse` to the sum of its children in `fine`.
void sum_children(const ConstArray& fine, const MutableArray& coarse);
/// Combines conductances in parallel across an axis, and then in series along it.
void coarsen_conductances(const Conductances& fine, const Conductances& coarse);

/// Each cell's mass plus the conductances of its walls: the operator applied to 1.
[[nodiscard]] std::vector<double> compute_row_sums(const PatchStage& stage, const Conductances& level);

}  // namespace nudge::mesh
