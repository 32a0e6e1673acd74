// Cell counts and refinement per axis, connections between root patches, and boundary kernels.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

auto throws_error_with(const char* text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); }

double get_twist_distance(const Point& point) { return -1.3 + 0.4 * point[0]; }

/// Along axis 1: a leg, two patches around the core, and a leg. The first half of axis 0 is inside the separatrix.
MeshOptions create_single_null_options(const Index& patch_shape) {
  return {.root_patches = {2, 4, 1},
          .max_level = 2,
          .boundaries = {Boundary::kWall, Boundary::kWall, Boundary::kPeriodic},
          .patch_shape = patch_shape,
          .refined_axes = {true, true, false},
          .connections = {{1, {{0, 0, 0}, {1, 1, 1}}, {0, 3, 0}},
                          {1, {{0, 2, 0}, {1, 3, 1}}, {0, 1, 0}, TwistShift{2, get_twist_distance}}}};
}

/// Returns the largest relative change of the integral under a nonlinear flux and random regrids.
double measure_integral_drift(int dimension_count, const MeshOptions& options, bool corner_ghosts, bool subcycles) {
  SimulationBase simulation(dimension_count, options);
  const Field state =
      simulation.add_field("state", {.halo_width = 2, .corner_ghosts = corner_ghosts, .wall = reflect_odd});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&](const Index& cell) {
      region.write(state)(cell) = hash_to_unit({cell[0], cell[1], cell[2]});
    });
  });
  simulation.set_refinement_criterion(create_random_criterion(5));
  const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
    const InputView u = region.read(state);
    region.for_each_face(
        axis, [&](const Index& face) { flux(face) = std::pow(u(face) + u(shift_index(face, axis, -1)), 2); });
  };
  const auto add_body = [&] { simulation.add_flux_update("advect", state, 1e-4, compute_flux); };
  subcycles ? simulation.add_subcycle(add_body) : add_body();
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 16);
  EXPECT_GT(steps[10].patches.size(), simulation.get_initial_patch_count());
  const auto axis_count =
      static_cast<int>(std::ranges::count(std::span(options.refined_axes).first(dimension_count), true));
  double drift = 0;
  for (const StepSnapshot& step : steps) {
    drift = std::max(
        drift, std::abs(integrate_field(step, state, axis_count) / integrate_field(steps[0], state, axis_count) - 1));
  }
  return drift;
}

TEST(RefinedAxes, ConserveTheIntegralForEverySubset) {
  for (int mask = 1; mask < 8; ++mask) {
    const MeshOptions options{.root_patches = {3, 2, 2},
                              .max_level = 2,
                              .refinement_buffer = mask % 3,
                              .patch_shape = {6, 4, 8},
                              .refined_axes = {(mask & 1) != 0, (mask & 2) != 0, (mask & 4) != 0}};
    for (const bool flag : {false, true}) {
      EXPECT_LT(measure_integral_drift(3, options, flag, !flag), 1e-13) << "mask " << mask;
      EXPECT_LT(mask < 4 ? measure_integral_drift(2, options, flag, flag) : 0, 1e-13) << "mask " << mask;
    }
  }
}

TEST(Connections, ConserveTheIntegralAcrossATwistShift) {
  for (const bool subcycles : {false, true}) {
    EXPECT_LT(measure_integral_drift(3, create_single_null_options({6, 4, 8}), false, subcycles), 1e-13);
  }
}

/// Compares the ghost cells along axis 1 with a function that is smooth on each of the three regions.
double measure_connected_ghost_error(int cell_count) {
  const auto get_exact = [](const PatchGeometry& geometry, const Index& cell) {
    const Point point = geometry.get_cell_center(cell);
    const auto [owner_x, owner_y, owner_z] = geometry.get_cell_center({});
    double phase = point[1];
    if (owner_x < 0.5 && owner_y > 0.25)
      phase = owner_y > 0.75 ? phase - 0.5 : 2 * phase * (get_twist_distance(point) + 1);
    return std::sin(2 * std::numbers::pi * (point[2] + phase));
  };
  Simulation<3> simulation(create_single_null_options({cell_count, cell_count, 2 * cell_count}));
  const Field field = simulation.add_field("u", {.halo_width = 2});
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_random_criterion(5));
  const auto write_exact = [=](Region& region) {
    region.for_each_cell(
        [&, u = region.write(field)](const Index& cell) { u(cell) = get_exact(region.get_geometry(), cell); });
  };
  double max_error = 0;
  const auto check_ghosts = [&](Region& region) {
    const InputView u = region.read(field);
    Box{{0, -2, 0}, {cell_count, cell_count + 2, 2 * cell_count}}.for_each_index([&](const Index& cell) {
      if (std::abs(region.get_geometry().get_cell_center(cell)[1] - 0.5) > 0.5) return;
      const double error = std::abs(u(cell) - get_exact(region.get_geometry(), cell));
      if (std::isnan(error) || error > max_error) max_error = error;
    });
  };
  simulation.add_kernel("write", write_exact).writes(field);
  simulation.add_kernel("check", check_ghosts).reads(field);
  static_cast<void>(run_simulation(simulation, 12));
  return max_error;
}

TEST(Connections, GiveConvergentGhostsAcrossLevels) {
  const double error = measure_connected_ghost_error(16);
  EXPECT_LT(error, 0.005);
  EXPECT_GT(std::log2(measure_connected_ghost_error(8) / error), 1.8);
}

TEST(Connections, ApplyTheTransformAndLeaveWallsAtDisconnectedFaces) {
  const auto add_jump = [](const ConnectionValues& ghosts) {
    ghosts.box.for_each_index([&](const Index& cell) { ghosts.values(cell) += ghosts.is_upper ? 100 : -100; });
  };
  Simulation<2> simulation(
      {.root_patches = {2, 2},
       .patch_cells = 2,
       .connections = {{.axis = 0, .from = {{0, 0}, {1, 1}}, .to = {1, 1}, .transform = add_jump}}});
  const Field field = simulation.add_field("u", {.halo_width = 1, .wall = reflect_odd});
  simulation.set_initializer([=](Region& region) {
    const Index position = region.get_geometry().position;
    region.for_each_cell([&](const Index& cell) { region.write(field)(cell) = 1 + position[0] + 2 * position[1]; });
  });
  std::vector<Point> rows;
  const auto record_row = [&](Region& region) {
    const InputView u = region.read(field);
    rows.push_back({u(-1, 0), u(0, 0), u(2, 0)});
  };
  simulation.add_kernel("record", record_row).reads(field);
  static_cast<void>(run_simulation(simulation, 1));
  EXPECT_THAT(rows,
              testing::UnorderedElementsAre(Point{2, 1, 104}, Point{-2, 2, 1}, Point{4, 3, -3}, Point{-99, 4, 3}));
}

TEST(Connections, RefuseInvalidOptions) {
  const MeshOptions valid = create_single_null_options({4, 4, 4});
  MeshOptions options = valid;
  const auto create_simulation = [&] { return Simulation<3>(options); };
  EXPECT_THAT([&] { create_simulation().add_field("u", {.corner_ghosts = true}); }, throws_error_with("corner_ghosts"));
  options.refined_axes[2] = true;
  EXPECT_THAT(create_simulation, throws_error_with("refined_axes[2] = false"));
  options = valid;
  options.connections[0].to[1] = 1;
  EXPECT_THAT(create_simulation, throws_error_with("already connected"));
  options.connections[0].to[1] = 4;
  EXPECT_THAT(create_simulation, throws_error_with("within [0, 4)"));
}

TEST(BoundaryKernel, RefusesAWriteOutsideItsGhostBox) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 4, .boundaries = {Boundary::kWall}});
  const Field velocity = simulation.add_field("velocity", {.halo_width = 1});
  simulation.set_initializer([](Region&) {});
  simulation.set_boundary_kernel(velocity, 0, {}, [](WallRegion& wall) { wall.write_ghosts()(0, 2) = 1; });
  simulation.add_kernel("read", [](Region&) {}).reads(velocity);
  EXPECT_THAT([&] { static_cast<void>(run_simulation(simulation, 1)); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("index (0, 2, 0) is outside its view")));
}

TEST(BoundaryKernel, ReadsCurrentFieldsAndScalars) {
  for (const bool declares_input : {true, false}) {
    Simulation<2> simulation(
        {.root_patches = {2, 2}, .patch_cells = 4, .max_level = 1, .boundaries = {Boundary::kWall, Boundary::kWall}});
    const Field velocity = simulation.add_field("velocity", {.halo_width = 2});
    const Field temperature = simulation.add_field("temperature", {.lifetime = Lifetime::kStep});
    const Scalar mach = simulation.add_scalar("mach");
    simulation.set_initializer([](Region&) {});
    simulation.set_refinement_criterion(create_random_criterion(5));
    simulation.set_boundary_kernel(
        velocity, 1, std::vector(declares_input ? 1 : 0, temperature), [=](WallRegion& wall) {
          wall.get_ghost_box().for_each_index([&](const Index& ghost) {
            wall.write_ghosts()(ghost) = (wall.is_upper() ? 1 : -1) * wall.get_scalar(mach) *
                                         wall.read(temperature)(wall.get_mirror_index(ghost));
          });
        });
    const auto set_temperature = [=](Region& region) {
      region.for_each_cell([&](const Index& cell) { region.write(temperature)(cell) = cell[0] + 10 * cell[1]; });
    };
    int wall_count = 0;
    const auto check_wall = [&](Region& region) {
      if (region.get_geometry().position[1] != 0) return;
      ++wall_count;
      EXPECT_EQ(region.read(velocity)(3, -2), -13 * static_cast<double>(region.get_step().value));
      EXPECT_EQ(region.read(velocity)(-1, 1), 0);
    };
    simulation.add_kernel("heat", set_temperature).writes(temperature);
    simulation.add_control([=](Control& control) { control.set_scalar(mach, control.get_scalar(mach) + 1); });
    simulation.add_kernel("check", check_wall).reads(velocity);
    if (declares_input) {
      static_cast<void>(run_simulation(simulation, 4));
      EXPECT_GE(wall_count, 8);
    } else {
      EXPECT_THAT([&] { static_cast<void>(run_simulation(simulation, 1)); }, throws_error_with("not among the inputs"));
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
