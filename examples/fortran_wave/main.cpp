// A standing wave in a periodic cube. The numerics are a Fortran routine that knows nothing of Nudge.
#include <nudge/mesh.h>

#include <cmath>
#include <numbers>

using namespace nudge::mesh;

extern "C" void advance_wave(int n, double courant_number, const double* height, const double* velocity,
                             double* new_height, double* new_velocity);

Simulation<3> create_simulation(nudge::Parameters& input) {
  const int patch_cells = input.get_integer("patch_cells", 32, 2, 256);
  const int cells = input.get_integer("cells", 128, 2, 4096);
  if (cells % patch_cells != 0) throw nudge::Error("cells must be a multiple of patch_cells");
  const int side = cells / patch_cells;
  Simulation<3> simulation({.root_patches = {side, side, side}, .patch_cells = patch_cells});
  const Field height = simulation.add_field("height", {.halo_width = 1});
  const Field velocity = simulation.add_field("velocity");
  simulation.set_initializer([=](Region& region) {
    const OutputView values = region.write(height);
    region.for_each_cell([&](const Index& cell) {
      values(cell) = 1;
      for (const double x : region.get_geometry().get_cell_center(cell))
        values(cell) *= std::sin(2 * std::numbers::pi * x);
    });
  });
  const auto advance_patch = [=](Region& region) {
    advance_wave(patch_cells, 0.5, region.read_array(height), region.read_array(velocity), region.write_array(height),
                 region.write_array(velocity));
  };
  simulation.add_kernel("advance_wave", advance_patch).reads(height).reads(velocity).writes(height).writes(velocity);
  return simulation;
}

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
