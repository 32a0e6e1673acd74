// One patch's part of a direct solve along an axis.
#pragma once

#include "mesh/patch_stage.h"
#include "solvers/line_records.h"
#include "solvers/line_system.h"

namespace nudge::mesh {

/// A view of one equation per cell, as in TridiagonalProblem. On the patch's sides, minus the outward coefficient is
/// LineEnd::outer, and it is 0 at a wall.
struct LineEquations {
  /// Views the first count_values elements of `storage`.
  LineEquations(std::span<double> storage, const Index& extents, int line_axis);
  [[nodiscard]] static std::size_t count_values(const Index& extents, int line_axis);

  /// The lines in `box`, which spans the patch along the axis.
  [[nodiscard]] LineEquations select_box(const Box& box) const;
  [[nodiscard]] PatchGrid get_grid() const { return {sources.extents, 1U << axis}; }

  /// Eliminates the inner cells of the lines, and appends the patch's record for solve_line_system. Throws Error that
  /// names the operation `name` if a pivot vanishes.
  void reduce_to_ends(std::string_view name, const PatchStage& stage, ArrayPacker& record) const;
  /// After reduce_to_ends. `ends` has the values of the first and then the last cells of the lines.
  void substitute_ends(std::span<const double> ends, const MutableArray& solution) const;

  int axis;
  std::array<MutableArray, 2> off_diagonals;  ///< Lower and upper.
  MutableArray diagonals;
  MutableArray sources;
  MutableArray row_sums;  ///< Of the three coefficients, without the diagonal's rounding error. See select_pivot.
  /// Two cells thick. For the first and last cell of a line: how much of |diagonal| the wall's term has cancelled. The
  /// rest still has the rounding error of the whole.
  MutableArray cancelled_diagonals;

 private:
  void eliminate_inner_cells(std::string_view name) const;
};

}  // namespace nudge::mesh
