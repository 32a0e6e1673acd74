// One patch's part of the lines that are not diagonally dominant.
//
// The equations of a patch's inner cells can be singular although the line is not. So Givens rotations eliminate those
// cells from all of the patch's equations, whose columns are independent unless the whole line is singular.
#pragma once

#include "solvers/line_equations.h"

namespace nudge::mesh {

/// Precedes LineEquations::reduce_to_ends, and replaces the equations that it could not eliminate by u = 0. Appends the
/// triangular factors of the returned lines to `factors`.
[[nodiscard]] std::vector<RotatedLine> rotate_lines(const LineEquations& equations, ArrayPacker& factors);

/// Reads what one call of rotate_lines has appended to `factors`, and overwrites those lines of `solution` that the
/// root has rotated too. Throws Error that names the operation if one is singular.
void substitute_rotated_lines(std::string_view name, int axis, ArrayUnpacker& factors, std::span<const double> reply,
                              const MutableArray& solution);

}  // namespace nudge::mesh
