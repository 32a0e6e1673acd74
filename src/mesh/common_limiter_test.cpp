// What the common limiter of the components of a field keeps, and what it flattens.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

/// Refines, and then sets each cell to the sum of its neighbors, which include ghost cells.
std::vector<double> refine_rough_components(bool is_separate, bool is_related) {
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 16, .max_level = 1});
  const Field field =
      simulation.add_field("u", {.halo_width = 1, .component_count = 3, .limits_components_separately = is_separate});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&, u = region.write(field)](const Index& cell) {
      const Point center = region.get_geometry().get_cell_center(cell);
      u(cell, 0) = std::sin(6.28 * center[0]) + std::cos(6.28 * center[1]);
      u(cell, 1) = hash_to_unit({cell[0], cell[1], 1});
      u(cell, 2) = is_related ? 3 * u(cell, 0) - u(cell, 1) : hash_to_unit({cell[0], cell[1], 2});
    });
  });
  const auto add_neighbors = [=](Region& region) {
    region.for_each_cell([u = region.read(field), sum = region.write(field)](const Index& cell) {
      for (const int component : {0, 1, 2})
        sum(cell, component) = u(shift_index(cell, 0, -1), component) + u(shift_index(cell, 0, 1), component);
    });
  };
  simulation.add_kernel("add_neighbors", add_neighbors).reads(field).writes(field);
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.4));
  return list_field_values(run_simulation(simulation, 2).back(), field);
}

// Expected to fail: see journal/bugs/mesh/shared-limiter-flattens-components.md.
TEST(CommonLimiter, LeavesUnrelatedComponentsAlone) {
  const bool is_separate = refine_rough_components(false, false) == refine_rough_components(true, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_separate), "is_separate");
}

TEST(CommonLimiter, AppliesToRelatedComponents) {
  EXPECT_FALSE(refine_rough_components(false, true) == refine_rough_components(true, true));
}

TEST(CommonLimiter, KeepsThePressureOfAFastFlow) {
  for (const auto& [speed, shear] : {std::pair{40.0, 0.02}, {10.0, 0.1}, {3.0, 0.6}}) {
    Simulation<2> simulation({.root_patches = {4, 4}, .patch_cells = 8, .max_level = 1});
    const Field gas = simulation.add_field("gas", {.halo_width = 1, .component_count = 3});
    simulation.set_initializer([=](Region& region) {
      region.for_each_cell([&, u = region.write(gas)](const Index& cell) {
        const Point center = region.get_geometry().get_cell_center(cell);
        const double velocity = speed * (1 + shear * std::sin(6.283 * center[1]));
        u(cell, 0) = 2.5 + 1.5 * std::tanh((std::hypot(center[0] - 0.5, center[1] - 0.5) - 0.27) / 0.06);
        u(cell, 1) = u(cell, 0) * velocity;
        u(cell, 2) = (1 + 0.2 * std::cos(6.283 * center[0])) / 0.4 + 0.5 * u(cell, 1) * velocity;
      });
    });
    simulation.add_kernel("idle", [](Region&) {}).reads_local(gas);
    simulation.set_refinement_criterion([](const Region&) { return Refinement::kRefine; });
    const StepSnapshot step = run_simulation(simulation, 2).back();
    ASSERT_EQ(step.patches.size(), 64);
    double max_deviation = 0;
    for (const PatchSnapshot& patch : step.patches) {
      const auto values = patch.get_values(gas);
      for (std::size_t cell = 0; cell < 64; ++cell) {
        const double pressure = 0.4 * (values[128 + cell] - 0.5 * values[64 + cell] * values[64 + cell] / values[cell]);
        max_deviation = std::max(max_deviation, std::abs(pressure - 1));
      }
    }
    EXPECT_LT(max_deviation, 0.24) << speed;
  }
}

}  // namespace
}  // namespace nudge::mesh
