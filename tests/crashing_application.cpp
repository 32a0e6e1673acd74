// An application whose kernel fails in one patch at step 4. NUDGE_TEST_FAILURE selects how.
#include <nudge/mesh.h>

#include <array>
#include <cstdlib>
#include <stdexcept>
#include <string>

namespace {

int overflow_stack(int depth) {
  std::array<volatile char, 4096> frame{};
  return depth < 0 ? 0 : overflow_stack(depth + 1) + frame[static_cast<std::size_t>(depth) % frame.size()];
}

void fail_kernel(const std::string& failure) {
  if (failure == "exception") throw std::runtime_error("negative density");
  if (failure == "abort") std::abort();
  if (failure == "stack_overflow") overflow_stack(0);
}

}  // namespace

int main(int argc, char** argv) {
  using nudge::mesh::Region;
  const char* variable = std::getenv("NUDGE_TEST_FAILURE");
  const std::string failure = variable == nullptr ? "" : variable;

  nudge::mesh::Simulation<2> simulation({.root_patches = {4, 4}, .patch_cells = 8, .step_count = 8});
  const auto density = simulation.add_field("density", {.halo_width = 1});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&](const nudge::mesh::Index& cell) { region.write(density)(cell) = 1; });
  });
  const auto advance_density = [=](Region& region) {
    region.for_each_cell([&](const nudge::mesh::Index& cell) {
      const auto [x, y, z] = region.get_geometry().get_cell_center(cell);
      if (region.get_step() == nudge::Step{4} && x < 1.0 / 32 && y < 1.0 / 32) fail_kernel(failure);
      region.write(density)(cell) = region.read(density)(cell[0] - 1, cell[1]) + x;
    });
  };
  simulation.add_kernel("advance_density", advance_density).reads(density).writes(density);
  return nudge::run_main(argc, argv, simulation);
}
