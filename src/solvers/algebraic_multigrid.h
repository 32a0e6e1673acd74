// Classical (Ruge-Stueben) algebraic multigrid, for the gathered level. It needs no geometry, so it serves any
// refinement, connection of roots and anisotropy.
#pragma once

#include <span>
#include <vector>

#include "solvers/packed_arrays.h"

namespace nudge::mesh {

/// A term conductance * (u[row] - u[column]) of equation `row`.
struct Coupling {
  int row = 0;
  int column = 0;
  double conductance = 0;
};

/// Packs the hierarchy for the symmetric matrix with the terms masses[row] * u[row] and `couplings`, which may repeat.
/// The matrix may be singular.
void pack_algebraic_hierarchy(std::span<const double> masses, std::span<const Coupling> couplings, ArrayPacker& packer);

/// Improves `values` by one V-cycle.
void run_algebraic_cycle(ArrayUnpacker hierarchy, std::span<const double> sources, std::span<double> values);

}  // namespace nudge::mesh
