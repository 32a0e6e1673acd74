// A hot spot diffuses on a periodic square, and the mesh follows its steep flank.
#include <nudge/mesh.h>

#include <cmath>

using nudge::mesh::Index;
using nudge::mesh::OutputView;
using nudge::mesh::Refinement;
using nudge::mesh::Region;

int main(int argc, char** argv) {
  nudge::mesh::Simulation<2> simulation({.root_patches = {8, 8},
                                         .patch_cells = 16,
                                         .max_level = 2,
                                         .refine_initial_state = true,
                                         .refinement_buffer = 1});
  const auto temperature = simulation.add_field("temperature", {.halo_width = 1});
  const auto dt = simulation.add_reduction("dt", nudge::Min{});

  simulation.set_initializer([=](Region& region) {
    const auto values = region.write(temperature);
    region.for_each_cell([&](const Index& cell) {
      const auto [x, y, z] = region.get_geometry().get_cell_center(cell);
      values(cell) = std::exp(-((x - 0.5) * (x - 0.5) + (y - 0.5) * (y - 0.5)) / 0.002);
    });
  });

  const auto estimate_dt = [=](Region& region) {
    const double dx = region.get_geometry().cell_size[0];
    region.contribute(dt, 0.2 * dx * dx);
  };
  simulation.add_kernel("estimate_dt", estimate_dt).contributes(dt);

  const auto compute_flux = [=](Region& region, auto axis, const OutputView& flux) {
    const double dx = region.get_geometry().cell_size[axis];
    const auto u = region.read(temperature);
    region.for_each_face(
        axis, [&](const Index& face) { flux(face) = (u(nudge::mesh::shift_index(face, axis, -1)) - u(face)) / dx; });
  };
  simulation.add_flux_update("diffuse", temperature, dt, compute_flux);

  const auto tag_steep_gradient = [=](const Region& region) {
    const auto u = region.read(temperature);
    double jump = 0;
    region.for_each_cell([&](const Index& cell) {
      const auto [i, j, k] = cell;
      jump = std::fmax(jump, std::abs(u(i + 1, j) - u(i - 1, j)) + std::abs(u(i, j + 1) - u(i, j - 1)));
    });
    return jump > 0.002 ? Refinement::kRefine : jump < 0.0005 ? Refinement::kCoarsen : Refinement::kKeep;
  };
  simulation.set_refinement_criterion(tag_steep_gradient, {temperature});
  return nudge::run_main(argc, argv, simulation);
}
