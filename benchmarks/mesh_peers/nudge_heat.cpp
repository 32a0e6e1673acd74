// 3D seven-point heat equation on a periodic cube, in the style of examples/heat.
#include <nudge/mesh.h>

#include "kernels.h"

using namespace nudge::mesh;

Simulation<3> create_simulation(nudge::Parameters& input) {
  const int patch_cells = input.get_integer("patch_cells", 32, 2, 256);
  const int side = input.get_integer("cells", 256, 2, 4096) / patch_cells;
  Simulation<3> simulation({.root_patches = {side, side, side}, .patch_cells = patch_cells});
  const Field temperature = simulation.add_field("temperature", {.halo_width = 1});
  simulation.set_initializer([=](Region& region) {
    const OutputView output = region.write(temperature);
    const PatchGeometry geometry = region.get_geometry();
    region.for_each_cell([&](const Index& cell) {
      const auto [x, y, z] = geometry.get_cell_center(cell);
      output(cell) = kernels::compute_initial_temperature(x, y, z);
    });
  });
  const auto diffuse_region = [=](Region& region) {
    const InputView current = region.read(temperature);
    const OutputView next = region.write(temperature);
    region.for_each_independent_cell(
        [&](const Index& cell) { kernels::diffuse_cell(current, next, cell[0], cell[1], cell[2]); });
  };
  simulation.add_kernel("diffuse", diffuse_region).reads(temperature).writes(temperature);
  return simulation;
}

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
