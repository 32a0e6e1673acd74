// What regrids and ghost cells preserve under the default prolongation, and the options that extend it.
#include <gtest/gtest.h>

#include <cmath>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

using Profile = std::function<double(const Point&, int component)>;
using CellVisitor = std::function<void(const Region&, const InputView&, const Index&)>;

/// Regrids `profile` at random in a box with walls, and visits every cell and ghost cell within the walls in each step.
SimulationBase create_regridded_profile(int dimension_count, const FieldOptions& options, const Profile& profile,
                                        const CellVisitor& visit) {
  SimulationBase simulation(dimension_count, {.root_patches = {3, 3, 2},
                                              .patch_cells = 8,
                                              .max_level = 4 - dimension_count,
                                              .boundaries = {Boundary::kWall, Boundary::kWall, Boundary::kWall}});
  const Field field = simulation.add_field("u", options);
  simulation.set_initializer([=](Region& region) {
    for (int component = 0; component < options.component_count; ++component) {
      region.for_each_cell([&](const Index& cell) {
        region.write(field)(cell, component) = profile(region.get_geometry().get_cell_center(cell), component);
      });
    }
  });
  simulation.set_refinement_criterion(create_random_criterion(5));
  const auto visit_cells = [=](Region& region) {
    const int width = options.halo_width;
    const int depth = dimension_count == 3 ? width : 0;
    const Box box{{-width, -width, -depth}, {8 + width, 8 + width, dimension_count == 3 ? 8 + depth : 1}};
    const InputView values = region.read(field);
    box.for_each_index([&](const Index& cell) {
      const auto outside_count = std::ranges::count_if(cell, [](int index) { return index < 0 || index >= 8; });
      const auto [lower, upper] = std::ranges::minmax(region.get_geometry().get_cell_center(cell));
      if (lower > 0 && upper < 1 && (outside_count < 2 || options.corner_ghosts)) visit(region, values, cell);
    });
  };
  simulation.add_kernel("visit", visit_cells).reads(field);
  return simulation;
}

void run_regrids(const SimulationBase& simulation) {
  EXPECT_GT(run_simulation(simulation, 12)[3].patches.size(), simulation.get_initial_patch_count());
}

TEST(DefaultProlongation, IsExactForLinearFields) {
  const Profile plane = [](const Point& point, int) { return 1 + 3 * point[0] - 2.5 * point[1] + 2.8 * point[2]; };
  for (const int dimension_count : {2, 3}) {
    for (const bool corner_ghosts : {false, true}) {
      double max_error = 0;
      run_regrids(create_regridded_profile(dimension_count, {.halo_width = 3, .corner_ghosts = corner_ghosts}, plane,
                                           [&](const Region& region, const InputView& values, const Index& cell) {
                                             const double error = std::abs(
                                                 values(cell) - plane(region.get_geometry().get_cell_center(cell), 0));
                                             if (std::isnan(error) || error > max_error) max_error = error;
                                           }));
      EXPECT_LT(max_error, 1e-12) << dimension_count << "D, corner_ghosts " << corner_ghosts;
    }
  }
}

TEST(DefaultProlongation, CreatesNoExtremaAtObliqueShocks) {
  for (int seed = 0; seed < 40; ++seed) {
    const double width = 0.04 * std::pow(hash_to_unit({seed}), 2);  // Up to a root cell.
    const Profile shock = [&](const Point& point, int) {
      double distance = 0.2 * (hash_to_unit({seed, 3}) - 0.5);
      for (int axis = 0; axis < 3; ++axis) distance += (point[axis] - 0.5) * (2 * hash_to_unit({seed, axis}) - 1);
      return std::tanh(distance / width);
    };
    int violation_count = 0;
    run_regrids(create_regridded_profile(seed % 5 == 0 ? 3 : 2, {.halo_width = 2, .corner_ghosts = seed % 2 == 0},
                                         shock, [&](const Region&, const InputView& values, const Index& cell) {
                                           violation_count += std::abs(values(cell)) <= 1 ? 0 : 1;
                                         }));
    EXPECT_EQ(violation_count, 0) << "seed " << seed;
  }
}

TEST(DefaultProlongation, KeepsThePressureOfAShearLayerPositiveWithIsAdmissible) {
  const Profile shear_layer = [](const Point& point, int component) {
    const double velocity = 10 * std::tanh(24 * (point[0] + 0.3 * point[1] - 0.65));
    return component == 0 ? velocity : 2.5 + 0.5 * velocity * velocity;
  };
  const auto has_pressure = [](std::span<const double> gas) { return gas[1] > 0.5 * gas[0] * gas[0]; };
  for (const bool is_checked : {false, true}) {
    FieldOptions options{.halo_width = 1, .component_count = 2};
    if (is_checked) options.is_admissible = has_pressure;
    int violation_count = 0;
    const std::vector<StepSnapshot> steps = run_simulation(
        create_regridded_profile(2, options, shear_layer,
                                 [&](const Region&, const InputView& gas, const Index& cell) {
                                   violation_count += has_pressure(std::array{gas(cell, 0), gas(cell, 1)}) ? 0 : 1;
                                 }),
        12);
    EXPECT_EQ(violation_count == 0, is_checked);
    EXPECT_NEAR(integrate_field(steps.back(), {}, 2) / integrate_field(steps.front(), {}, 2), 1, 1e-14);
  }
}

TEST(DefaultProlongation, ConservesTheIntegralWithAVolumeWeight) {
  const auto get_weight = [](const Point& center, const Point&) {
    return 0.1 + center[0] * center[0] * std::exp(center[1]);
  };
  for (const int dimension_count : {2, 3}) {
    std::map<Step, long double> integrals;
    SimulationBase simulation = create_regridded_profile(
        dimension_count, {.volume_weight = get_weight},
        [](const Point& point, int) { return 2 + std::sin(9 * point[0] + 4 * point[1]); },
        [&](const Region& region, const InputView& values, const Index& cell) {
          const PatchGeometry& geometry = region.get_geometry();
          integrals[region.get_step()] +=
              values(cell) * get_weight(geometry.get_cell_center(cell), {}) * geometry.get_cell_volume();
        });
    // A flux that vanishes at the walls, and differs between levels.
    simulation.add_flux_update("transport", {}, 0.01, [](Region& region, int axis, const OutputView& flux) {
      const PatchGeometry& geometry = region.get_geometry();
      region.for_each_face(axis, [&](const Index& face) {
        const double position = geometry.get_cell_center(face)[axis] - 0.5 * geometry.cell_size[axis];
        flux(face) = (1 + geometry.level) * position * (1 - position);
      });
    });
    run_regrids(simulation);
    for (const auto& [step, integral] : integrals) EXPECT_LT(std::abs(integral / integrals[Step{1}] - 1), 1e-14);
  }
}

TEST(RegridHook, EvaluatesAFieldAgainOnNewPatches) {
  const Profile metric = [](const Point& point, int) { return std::exp(5 * point[0] * point[1]); };
  SimulationBase simulation =
      create_regridded_profile(2, {}, metric, [&](const Region& region, const InputView& values, const Index& cell) {
        ASSERT_EQ(values(cell), metric(region.get_geometry().get_cell_center(cell), 0));
      });
  simulation.set_regrid_hook([&](Region& region) {
    region.for_each_cell(
        [&](const Index& cell) { region.write({})(cell) = metric(region.get_geometry().get_cell_center(cell), 0); });
  });
  run_regrids(simulation);
}

/// Returns the lowest level that a point has on its diagonal way through a periodic box.
int find_lowest_level_of_moving_point(int dimension_count, int cells_per_step, int refinement_buffer) {
  constexpr int kFinestCells = 6 * 8 * 4;
  SimulationBase simulation(dimension_count, {.root_patches = {6, 6, 6},
                                              .patch_cells = 4,
                                              .max_level = 3,
                                              .regrid_interval = 2,
                                              .refine_initial_state = true,
                                              .refinement_buffer = refinement_buffer});
  const auto contains_point = [=](const Region& region) {
    const int position = std::max(static_cast<int>(region.get_step().value) - 4, 0) * cells_per_step;
    const PatchGeometry& geometry = region.get_geometry();
    const auto get_patch = [&](int cell) { return cell % kFinestCells >> (5 - geometry.level); };
    return geometry.position ==
           Index{get_patch(150 + position), get_patch(400 - position), dimension_count == 3 ? get_patch(position) : 0};
  };
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(
      [=](const Region& region) { return contains_point(region) ? Refinement::kRefine : Refinement::kCoarsen; });
  int lowest_level = 3;
  simulation.add_kernel("locate", [&](Region& region) {
    if (contains_point(region)) lowest_level = std::min(lowest_level, region.get_geometry().level);
  });
  const StepSnapshot last_step = run_simulation(simulation, 24).back();
  EXPECT_GT(
      std::ranges::count(last_step.patches, 0, [](const PatchSnapshot& patch) { return patch.get_location().level; }),
      0);
  return lowest_level;
}

TEST(RefinementBufferOption, KeepsAFastFeatureOnTheFinestLevel) {
  EXPECT_LT(find_lowest_level_of_moving_point(2, 5, 0), 3);
  for (const int speed : {1, 2, 3, 5}) EXPECT_EQ(find_lowest_level_of_moving_point(2, speed, 3 * speed), 3) << speed;
  EXPECT_EQ(find_lowest_level_of_moving_point(3, 2, 6), 3);
}

}  // namespace
}  // namespace nudge::mesh
