#include "mesh/stored_weights.h"

#include <gtest/gtest.h>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

TEST(SharedWeights, ShareABlockOnlyIfTheyAreEqualOnEveryLevel) {
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 2});
  simulation.set_initializer([](Region&) {});
  simulation.add_kernel("idle", [](Region&) {});
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.4));
  // The layer contains no center of a root cell.
  for (int index = 0; index < 3; ++index) {
    const auto get_weight = [=](const Point& center, const Point&) {
      return index == 2 && std::abs(center[0] - 0.25) < 0.04 ? 0.1 : 1;
    };
    simulation.add_field("u" + std::to_string(index), {.volume_weight = get_weight});
  }
  const Configuration configuration = simulation.get_configuration();
  EXPECT_EQ(find_weight_block(configuration, 0).value(), find_weight_block(configuration, 1).value());
  EXPECT_NE(find_weight_block(configuration, 0).value(), find_weight_block(configuration, 2).value());
}

}  // namespace
}  // namespace nudge::mesh
