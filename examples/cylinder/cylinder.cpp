// A hot ring diffuses in cylindrical coordinates (R, Z), through a medium whose conductivity depends on the position.
#include <nudge/mesh.h>

#include <cmath>

using namespace nudge::mesh;

constexpr double kFinestCellSize = 1.0 / (4 * 16 * 4);
constexpr double kTimestep = 0.2 * kFinestCellSize * kFinestCellSize;

int main(int argc, char** argv) {
  Simulation<2> simulation({.root_patches = {4, 4},
                            .patch_cells = 16,
                            .max_level = 2,
                            .regrid_interval = 4,
                            .refine_initial_state = true,
                            .boundaries = {Boundary::kWall, Boundary::kWall},
                            .lower = {0, -0.5},
                            .upper = {1, 0.5},
                            .refinement_buffer = 2});
  const auto get_radius = [](const Point& center, const Point& /*cell_size*/) { return center[0]; };
  const Field temperature = simulation.add_field("temperature", {.halo_width = 1, .volume_weight = get_radius});
  const Field conductivity = simulation.add_field("conductivity", {.halo_width = 1});

  const auto set_conductivity = [=](Region& region) {
    const OutputView values = region.write(conductivity);
    region.for_each_cell([&](const Index& cell) {
      const Point center = region.get_geometry().get_cell_center(cell);
      values(cell) = 0.6 + 0.4 * std::cos(40 * center[0]) * std::cos(40 * center[1]);
    });
  };
  simulation.set_regrid_hook(set_conductivity);
  simulation.set_initializer([=](Region& region) {
    set_conductivity(region);
    const OutputView values = region.write(temperature);
    region.for_each_cell([&](const Index& cell) {
      const Point center = region.get_geometry().get_cell_center(cell);
      values(cell) = std::exp(-std::pow(std::hypot(center[0] - 0.4, center[1]) / 0.02, 2));
    });
  });

  const auto compute_flux = [=](Region& region, auto axis, const OutputView& flux) {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView u = region.read(temperature), kappa = region.read(conductivity);
    region.for_each_face(axis, [&](const Index& face) {
      const Index lower = shift_index(face, axis, -1);
      const double radius = 0.5 * (geometry.get_cell_center(lower)[0] + geometry.get_cell_center(face)[0]);
      flux(face) = radius * 0.5 * (kappa(lower) + kappa(face)) * (u(lower) - u(face)) / geometry.cell_size[axis];
    });
  };
  simulation.add_flux_update("conduct", temperature, kTimestep, compute_flux).reads(conductivity);

  simulation.set_refinement_criterion([=](const Region& region) {
    const InputView u = region.read(temperature);
    double peak = 0;
    region.for_each_cell([&](const Index& cell) { peak = std::fmax(peak, u(cell)); });
    return peak > 0.001 ? Refinement::kRefine : Refinement::kCoarsen;
  });
  return nudge::run_main(argc, argv, simulation);
}
