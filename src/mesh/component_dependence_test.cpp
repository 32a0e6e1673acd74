// Without a relation between its components, a field is prolonged as if it limited them separately.
#include <gmock/gmock.h>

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

TEST(ComponentDependence, SelectsTheCommonLimiterOnlyForRelatedComponents) {
  EXPECT_TRUE(refine_rough_components(false, false) == refine_rough_components(true, false));
  EXPECT_FALSE(refine_rough_components(false, true) == refine_rough_components(true, true));
}

}  // namespace
}  // namespace nudge::mesh
