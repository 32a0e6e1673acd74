// One Krylov solve per step, of convection and diffusion with a moving source, without a preconditioner.
#include <nudge/mesh.h>

#include <cmath>

using namespace nudge::mesh;

namespace {

Simulation<3> create_simulation(nudge::Parameters& input) {
  const int patch_cells = static_cast<int>(input.get_integer("patch_cells", 32, 2, 256));
  const int side = static_cast<int>(input.get_integer("cells", 128, 2, 4096)) / patch_cells;
  Simulation<3> simulation({.root_patches = {side, side, side}, .patch_cells = patch_cells, .step_count = 5});
  const Field solution = simulation.add_field("solution", {.halo_width = 1});
  const Field source = simulation.add_field("source", {.lifetime = nudge::Lifetime::kStep});
  simulation.set_initializer([](Region& /*region*/) {});
  const auto set_source = [=](Region& region) {
    const double center = 0.1 * static_cast<double>(region.get_step().value % 10);
    region.for_each_cell([&, values = region.write(source)](const Index& cell) {
      const auto [x, y, z] = region.get_geometry().get_cell_center(cell);
      values(cell) = std::abs(x - center) + std::abs(y - 0.5) + std::abs(z - 0.5) < 0.2 ? 1 : 0;
    });
  };
  simulation.add_kernel("set_source", set_source).writes(source);
  const auto add_operator = [&](Field input, Field output) {
    const auto apply_stencil = [=](Region& region) {
      region.for_each_cell([u = region.read(input), image = region.write(output)](const Index& cell) {
        const auto [i, j, k] = cell;
        image(cell) = 6.6 * u(i, j, k) - 1.5 * u(i - 1, j, k) - u(i + 1, j, k) - u(i, j - 1, k) - u(i, j + 1, k) -
                      u(i, j, k - 1) - u(i, j, k + 1);
      });
    };
    simulation.add_kernel("apply_stencil", apply_stencil).reads(input).writes(output);
  };
  simulation.add_krylov_solve("solve", {.solution = solution,
                                        .source = source,
                                        .apply_operator = add_operator,
                                        .tolerance = 1e-6,
                                        .iteration_count = simulation.add_reduction("iterations", nudge::Max{})});
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
