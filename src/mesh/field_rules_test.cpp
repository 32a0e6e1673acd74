// Corner ghosts along chosen axes, restrictions that keep labels, and the substep of a boundary kernel.
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

/// A single-null grid: axis 1 has connections for the first root patches of axis 0.
MeshOptions create_diverted_options() {
  return {.root_patches = {2, 3, 2},
          .patch_cells = 6,
          .max_level = 2,
          .boundaries = {Boundary::kWall, Boundary::kWall, Boundary::kWall},
          .connections = {{.axis = 1, .from = {{0, 0, 0}, {1, 1, 2}}, .to = {0, 2, 0}},
                          {.axis = 1, .from = {{0, 1, 0}, {1, 2, 2}}, .to = {0, 1, 0}}}};
}

TEST(CornerAxes, FillTheCornersBetweenUnconnectedAxesOnEveryLevel) {
  const auto get_plane = [](const Point& point) { return 1 + 2 * point[0] - 3 * point[2]; };
  for (const Prolongation prolongation : {Prolongation::kLimited, Prolongation::kQuadratic}) {
    Simulation<3> simulation(create_diverted_options());
    const Field field =
        simulation.add_field("plane", {.halo_width = 2,
                                       .corner_ghosts = true,
                                       .prolongation = prolongation,
                                       .wall = [=](const WallGhost& ghost) { return get_plane(ghost.coordinates); },
                                       .corner_axes = {true, false, true}});
    simulation.set_initializer(create_profile_kernel(field, get_plane));
    simulation.set_refinement_criterion(create_random_criterion(3));
    std::set<int> levels;
    const auto check_ghosts = [&](Region& region) {
      levels.insert(region.get_geometry().level);
      const InputView values = region.read(field);
      int error_count = 0;
      for (const Box& box : {Box{{-2, 0, -2}, {8, 6, 8}}, Box{{0, -2, 0}, {6, 8, 6}}}) {
        box.for_each_index([&](const Index& cell) {
          error_count +=
              std::abs(values(cell) - get_plane(region.get_geometry().get_cell_center(cell))) < 1e-12 ? 0 : 1;
        });
      }
      EXPECT_EQ(error_count, 0) << "step " << region.get_step().value;
    };
    simulation.add_kernel("check", check_ghosts).reads(field);
    std::ignore = run_simulation(simulation, 8);
    EXPECT_EQ(levels.size(), 3);
  }
}

TEST(CornerAxes, RefuseTheOtherCorners) {
  Simulation<3> simulation(create_diverted_options());
  EXPECT_THAT([&] { simulation.add_field("all", {.halo_width = 1, .corner_ghosts = true}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("set corner_axes[1] to false")));
  const Field field =
      simulation.add_field("some", {.halo_width = 1, .corner_ghosts = true, .corner_axes = {true, false, true}});
  simulation.set_initializer([](Region&) {});
  const auto read_corner = [=](Region& region) {
    region.for_each_cell([input = region.read(field), output = region.write(field)](const Index& cell) {
      output(cell) = input(cell[0] + 1, cell[1] + 1, cell[2]);
    });
  };
  simulation.add_kernel("read_corner", read_corner).reads(field).writes(field);
  EXPECT_THAT([&] { return run_simulation(simulation, 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("that corner_axes omits")));
}

TEST(Restriction, SelectsOneOfTheFineValues) {
  for (const auto& [restriction, expected] : std::map<Restriction, double>{{Restriction::kMean, 3.5},
                                                                           {Restriction::kMinimum, 1},
                                                                           {Restriction::kMaximum, 7},
                                                                           {Restriction::kMostFrequent, 3}}) {
    Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2, .max_level = 1, .refine_initial_state = true});
    const Field label = simulation.add_field("label", {.restriction = restriction});
    simulation.set_initializer([=](Region& region) {
      std::ranges::copy(std::array{3, 7, 1, 3}, region.write_array(label));
    });
    simulation.set_refinement_criterion(
        [](const Region& region) { return region.get_step().value == 1 ? Refinement::kRefine : Refinement::kCoarsen; });
    simulation.add_kernel("idle", [](Region&) {});
    EXPECT_THAT(list_field_values(run_simulation(simulation, 2).back(), label),
                testing::ElementsAre(expected, expected, expected, expected));
  }
}

TEST(Restriction, KeepsLabelsInGhostCellsOfSubstepsAndTwistShifts) {
  MeshOptions options{.root_patches = {1, 3}, .patch_cells = 6, .max_level = 2};
  add_twist_connection(options, 0.27);
  Simulation<2> simulation(options);
  const Field label = simulation.add_field("label", {.halo_width = 1, .restriction = Restriction::kMostFrequent});
  simulation.set_initializer(
      create_profile_kernel(label, [](const Point& point) { return point[0] < point[1] ? 1e15 : 3; }));
  simulation.set_refinement_criterion(create_random_criterion(2));
  const auto shift_labels = [=](Region& region) {
    region.for_each_cell([input = region.read(label), output = region.write(label)](const Index& cell) {
      output(cell) = input(shift_index(cell, 1, 1));
    });
  };
  simulation.add_subcycle([&] { simulation.add_kernel("shift", shift_labels).reads(label).writes(label); });
  const std::vector<double> labels = list_field_values(run_simulation(simulation, 12).back(), label);
  EXPECT_THAT(std::set(labels.begin(), labels.end()), testing::ElementsAre(3, 1e15));
}

TEST(BoundaryKernel, SeesTheTimeOfItsSubstep) {
  Simulation<2> simulation({.root_patches = {1, 1},
                            .patch_cells = 4,
                            .max_level = 2,
                            .refine_initial_state = true,
                            .boundaries = {Boundary::kWall, Boundary::kPeriodic}});
  const Field field = simulation.add_field("field", {.halo_width = 1, .prolongation = Prolongation::kConstant});
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion([](const Region&) { return Refinement::kRefine; });
  std::set<std::pair<double, double>> substeps;
  simulation.set_boundary_kernel(
      field, 0, {}, [&](WallRegion& wall) { substeps.emplace(wall.get_substep_start(), wall.get_step_fraction()); });
  simulation.add_subcycle([&] { simulation.add_kernel("read", [](Region&) {}).reads(field); });
  std::ignore = run_simulation(simulation, 3);
  EXPECT_EQ(substeps, (std::set<std::pair<double, double>>{{0, 0.25}, {0.25, 0.25}, {0.5, 0.25}, {0.75, 0.25}}));
}

TEST(Subcycle, AdvancesSeveralFieldsAsSeparateSubcyclesDo) {
  const auto run_updates = [](bool shares_subcycle, int seed) {
    Simulation<2> simulation(
        {.root_patches = {3, 2}, .patch_cells = 6, .max_level = 2, .boundaries = {Boundary::kWall}});
    FieldOptions options{.halo_width = 1, .corner_ghosts = seed == 1};
    if (seed == 2) options.is_admissible = [](std::span<const double> values) { return values[0] >= 0; };
    const std::array fields{simulation.add_field("first", options), simulation.add_field("second", options)};
    simulation.set_initializer([=](Region& region) {
      for (const Field field : fields)
        create_profile_kernel(field, [=](const Point& point) { return point[field.index] < 0.4 ? 1 : 0; })(region);
    });
    simulation.set_refinement_criterion(create_random_criterion(seed));
    const auto add_update = [&](Field field) {
      const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
        region.for_each_face(axis, [&, u = region.read(field)](const Index& face) {
          flux(face) = u(shift_index(face, axis, -1)) - u(face);
        });
      };
      simulation.add_flux_update("diffuse", field, 5e-3, compute_flux).set_interior_task_count(seed);
    };
    if (shares_subcycle) {
      simulation.add_subcycle([&] { std::ranges::for_each(fields, add_update); });
    } else {
      for (const Field field : fields) simulation.add_subcycle([&] { add_update(field); });
    }
    return run_simulation(simulation, 10).back().commit.digest;
  };
  for (const int seed : {0, 1, 2}) EXPECT_TRUE(run_updates(true, seed) == run_updates(false, seed)) << "seed " << seed;
}

}  // namespace
}  // namespace nudge::mesh
