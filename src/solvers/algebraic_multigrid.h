// Classical (Ruge-Stueben) algebraic multigrid, for the gathered level. It needs no geometry, so it serves any
// refinement, connection of roots and anisotropy.
#pragma once

#include <functional>

#include "solvers/sparse_matrix.h"

namespace nudge::mesh {

/// Packs the levels of `matrix`. `fixed_rows`, which may repeat, are neither coarsened nor smoothed. If there are any,
/// the levels end when few other rows remain. Returns the remaining matrix, and sets `fixed_rows` to their rows in it.
LevelMatrix pack_algebraic_hierarchy(LevelMatrix matrix, std::span<int> fixed_rows, ArrayPacker& packer);

/// Sets the values of the remaining matrix, or returns false to abandon the cycle.
using RemainderSolver = std::function<bool(std::span<const double> sources, std::span<double> values)>;

/// Improves `values`, which must be 0 in fixed rows, by one V-cycle. Returns false if it was abandoned.
bool run_algebraic_cycle(ArrayUnpacker hierarchy, std::span<const double> sources, std::span<double> values,
                         const RemainderSolver& solve_remainder = {});

}  // namespace nudge::mesh
