// A hot spot diffuses on a periodic square, and the mesh follows its steep flank.
#include <nudge/mesh.h>

#include <cmath>

using nudge::mesh::Index;
using nudge::mesh::Refinement;
using nudge::mesh::Region;

int main(int argc, char** argv) {
  nudge::mesh::Simulation<2> simulation(
      {.root_patches = {8, 8}, .patch_cells = 16, .max_level = 2, .refine_initial_state = true});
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

  const auto diffuse_region = [=](Region& region) {
    const double dx = region.get_geometry().cell_size[0];
    const double factor = region.get_reduction(dt) / (dx * dx);
    const auto u = region.read(temperature);
    const auto next = region.write(temperature);
    region.for_each_cell([&](const Index& cell) {
      const auto [i, j, k] = cell;
      next(i, j) = u(i, j) + factor * (u(i - 1, j) + u(i + 1, j) + u(i, j - 1) + u(i, j + 1) - 4 * u(i, j));
    });
  };
  simulation.add_kernel("diffuse", diffuse_region).reads(temperature).writes(temperature).awaits(dt);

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
