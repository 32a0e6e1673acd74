// The bounds and the accuracy of Prolongation::kLimited with volume weights, small patches, walls and twist-shifts.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "mesh/edge_extrapolation.h"
#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

/// Returns the values and the errors of `profile` after max_level refinements of the patches that start below `max_y`.
std::array<std::vector<double>, 2> refine_profile(const MeshOptions& mesh, const ScalarProfile& profile,
                                                  const FieldOptions& options = {}, double max_y = 1,
                                                  const BoundaryKernel& boundary_kernel = {}) {
  Simulation<2> simulation(mesh);
  const Field field = simulation.add_field("density", options), exact = simulation.add_field("exact");
  if (boundary_kernel) simulation.set_boundary_kernel(field, 1, {}, boundary_kernel);
  simulation.set_initializer(create_profile_kernel(field, profile));
  simulation.set_refinement_criterion(create_half_space_criterion(1, max_y));
  simulation.add_kernel("evaluate", create_profile_kernel(exact, profile)).writes(exact);
  const StepSnapshot step = run_simulation(simulation, mesh.max_level + 1).back();
  const std::vector<double> values = list_field_values(step, field);
  std::vector<double> errors = list_field_values(step, exact);
  std::ranges::transform(values, errors, errors.begin(),
                         [](double left, double right) { return std::abs(left - right); });
  return {values, errors};
}

void expect_density_range(const std::vector<double>& values) {
  EXPECT_GE(std::ranges::min(values), 1e-6 * (1 - 1e-14));
  EXPECT_LE(std::ranges::max(values), 1 + 1e-14);
}

MeshOptions create_wall_mesh(int patch_cells, int max_level = 1) {
  return {.root_patches = {1, 16 / patch_cells},
          .patch_cells = patch_cells,
          .max_level = max_level,
          .boundaries = {Boundary::kPeriodic, Boundary::kWall},
          .refined_axes = {false, true}};
}

TEST(LimitedProlongation, KeepsItsBoundsWithAVolumeWeight) {
  const auto get_blob = [](const Point& point) {
    return std::clamp((0.25 - std::hypot(point[0] - 0.3, point[1] - 0.5)) / 0.02, 1e-6, 1.0);
  };
  expect_density_range(
      refine_profile({.root_patches = {1, 1}, .max_level = 1}, get_blob,
                     {.volume_weight = [](const Point& center, const Point&) { return center[0]; }})[0]);
}

TEST(LimitedProlongation, KeepsItsBoundsWithFourCellsAtAWall) {
  expect_density_range(refine_profile(
      create_wall_mesh(4), [](const Point& point) { return std::abs(16 * point[1] - 2) < 1 ? 1 : 1e-6; })[0]);
}

TEST(LimitedProlongation, KeepsTheBoundsOfAShockWithFourCellsAtAWall) {
  int undershoot_count = 0;
  for (const double width : {0.5, 1.0, 1.5}) {
    for (int position = 0; position < 200; ++position) {
      const auto get_shock = [=](const Point& point) {
        return 2 + std::tanh((16 * point[1] - 0.02 * position) / width);
      };
      undershoot_count += int{std::ranges::min(refine_profile(create_wall_mesh(4), get_shock)[0]) < 1 - 1e-14};
    }
  }
  EXPECT_EQ(undershoot_count, 0);
}

TEST(LimitedProlongation, KeepsItsBoundsAtATwistShift) {
  MeshOptions mesh{.root_patches = {1, 2}, .patch_cells = 16, .max_level = 1};
  add_twist_connection(mesh, 0.5 / 16);
  expect_density_range(refine_profile(mesh, [](const Point& point) {
    return std::abs(16 * point[0] - 32 * std::remainder(point[1], 1) - 8) < 2.5 ? 1 : 1e-6;
  })[0]);
}

TEST(LimitedProlongation, KeepsARampThatEndsInTheCellAtAWallPositive) {
  const auto get_ramp = [](const Point& point) { return std::max(16 * point[1] - 0.53, 1e-6); };
  EXPECT_GT(std::ranges::min(refine_profile(create_wall_mesh(16), get_ramp)[0]), 0);
}

TEST(LimitedProlongation, IsAccurateForAHalfSineBetweenWalls) {
  for (const double offset : {0.0, 2.0, -2.0}) {
    const auto get_sine = [=](const Point& point) { return offset + std::sin(std::numbers::pi * point[1]); };
    // The error is that of the crest, where the limiter removes the slope.
    EXPECT_LT(std::ranges::max(refine_profile(create_wall_mesh(16), get_sine)[1]), 0.007) << offset;
  }
}

TEST(LimitedProlongation, IsAccurateForAHalfSineInPatchesOfFourCells) {
  const auto get_sine = [](const Point& point) { return std::sin(std::numbers::pi * point[1]); };
  EXPECT_LT(std::ranges::max(refine_profile(create_wall_mesh(4), get_sine, {.wall = reflect_odd})[1]), 0.007);
}

TEST(LimitedProlongation, UsesTheGhostValueOfABoundaryKernel) {
  const auto get_sine = [](const Point& point) { return std::sin(std::numbers::pi * point[1]); };
  const auto reflect_values = [](WallRegion& wall) {
    wall.get_ghost_box().for_each_index(
        [&](const Index& ghost) { wall.write_ghosts()(ghost) = -wall.read({})(wall.get_mirror_index(ghost)); });
  };
  const double max_error =
      std::ranges::max(refine_profile(create_wall_mesh(4), get_sine, {.halo_width = 1}, 1, reflect_values)[1]);
  EXPECT_LT(max_error, 0.007);
}

TEST(LimitedProlongation, AmplifiesNoRoundingErrorAtAWall) {
  const auto get_line = [](const Point& point) { return 0.7 + std::numbers::pi * point[1]; };
  for (const int patch_cells : {4, 8}) {
    EXPECT_LT(std::ranges::max(refine_profile(create_wall_mesh(patch_cells, 15), get_line, {}, 1e-9)[1]), 1e-14)
        << patch_cells;
  }
}

TEST(LimitedProlongation, AmplifiesNoRoundingErrorAtAPatchCorner) {
  const FieldSpec field{{}, "u", 2, {{}, {4, 1, 1}}};
  std::array values{0.0, 10.1, 10.2, 10.3 + 1e-14, 10.4};
  const OutputView view = make_view(values.data(), {{-1, 0, 0}, {4, 1, 1}});
  extrapolate_layer(field, make_input_view(view), view, 0, get_cell_box({-1, 0, 0}), false);
  EXPECT_NEAR(values[0], 10, 1e-13);
}

}  // namespace
}  // namespace nudge::mesh
