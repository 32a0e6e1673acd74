// The mesh and the initial state of the Euler programs: a periodic 2 x 1 x 1 box. With `refined = true`, `cells = 96`
// and `patch_cells = 16`, two finer levels move along x, without subcycling.
#pragma once

#include <nudge/mesh.h>

#include "kernels.h"

namespace euler {

using namespace nudge::mesh;

inline Refinement tag_patch(const Region& region) {
  const int level = region.get_geometry().level, step = static_cast<int>(region.get_step().value);
  const auto [x, y, z] = region.get_geometry().position;
  if (kernels::is_patch_refined(level, x, y, z, step)) return Refinement::kRefine;
  const bool is_kept = level == 0 || kernels::is_patch_refined(level - 1, x / 2, y / 2, z / 2, step);
  return is_kept ? Refinement::kKeep : Refinement::kCoarsen;
}

inline Simulation<3> create_mesh(nudge::Parameters& input, bool is_refined) {
  const int patch_cells = input.get_integer("patch_cells", 32, 4, 256);
  const int side = input.get_integer("cells", 128, 4, 4096) / patch_cells;
  Simulation<3> simulation({.root_patches = {2 * side, side, side},
                            .patch_cells = patch_cells,
                            .max_level = is_refined ? 2 : 0,
                            .regrid_interval = kernels::kRegridInterval,
                            .refine_initial_state = is_refined,
                            .upper = {2, 1, 1}});
  if (is_refined) simulation.set_refinement_criterion(tag_patch);
  return simulation;
}

inline Field add_gas_field(SimulationBase& simulation, const char* name, nudge::Lifetime lifetime) {
  return simulation.add_field(name, {.halo_width = 2,
                                     .component_count = kernels::kComponentCount,
                                     .lifetime = lifetime,
                                     .prolongation = Prolongation::kConstant});
}

inline Field add_initial_state(SimulationBase& simulation) {
  const Field state = add_gas_field(simulation, "state", nudge::Lifetime::kPersistent);
  simulation.set_initializer([=](Region& region) {
    const OutputView output = region.write(state);
    const PatchGeometry geometry = region.get_geometry();
    region.for_each_cell([&](const Index& cell) {
      const auto [x, y, z] = geometry.get_cell_center(cell);
      kernels::initialize_gas(output, cell[0], cell[1], cell[2], x, y, z);
    });
  });
  return state;
}

}  // namespace euler
