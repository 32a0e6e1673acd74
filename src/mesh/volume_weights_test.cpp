// Weights that are declared to vary along some axes only.
#include <gmock/gmock.h>

#include <atomic>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

/// Diffuses on a random mesh, with a weight that varies along `weight_axis`, and counts the weight's calls.
CommitRecord diffuse_with_weight(int weight_axis, const std::array<bool, 3>& declared_axes, Prolongation prolongation,
                                 std::atomic<int>& call_count) {
  Simulation<3> simulation({.root_patches = {2, 1, 2},
                            .max_level = 1,
                            .boundaries = {Boundary::kWall, Boundary::kWall, Boundary::kWall},
                            .patch_shape = {10, 8, 12}});
  const auto get_weight = [&call_count, weight_axis](const Point& center, const Point& /*cell_size*/) {
    ++call_count;
    return 1 + center[weight_axis];
  };
  const Field state = simulation.add_field("state", {.halo_width = 1,
                                                     .prolongation = prolongation,
                                                     .volume_weight = get_weight,
                                                     .volume_weight_axes = declared_axes});
  simulation.set_initializer([=](Region& region) {
    const OutputView output = region.write(state);
    region.for_each_cell([&](const Index& cell) { output(cell) = hash_to_unit({cell[0], cell[1], cell[2]}); });
  });
  simulation.set_refinement_criterion(create_random_criterion(3));
  const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
    const InputView values = region.read(state);
    region.for_each_face(axis,
                         [&](const Index& face) { flux(face) = values(shift_index(face, axis, -1)) - values(face); });
  };
  simulation.add_flux_update("diffuse", state, 1e-3, compute_flux).set_interior_task_count(weight_axis);
  return run_simulation(simulation, 5).back().commit;
}

TEST(VolumeWeightAxes, SaveCallsAndChangeNoResult) {
  for (const Prolongation prolongation : {Prolongation::kLimited, Prolongation::kQuadratic}) {
    for (int axis = 0; axis < 3; ++axis) {
      std::atomic<int> full_call_count = 0, call_count = 0;
      EXPECT_EQ(diffuse_with_weight(axis, {axis == 0, axis == 1, axis == 2}, prolongation, call_count).digest,
                diffuse_with_weight(axis, {true, true, true}, prolongation, full_call_count).digest);
      EXPECT_LT(4 * call_count, full_call_count);
    }
  }
}

TEST(VolumeWeightAxes, AMissingAxisIsRefused) {
  std::atomic<int> call_count = 0;
  EXPECT_THAT(
      [&] {
        diffuse_with_weight(2, {true, true, false}, Prolongation::kLimited, call_count);
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("so volume_weight_axes[2] must be true")));
}

}  // namespace
}  // namespace nudge::mesh
