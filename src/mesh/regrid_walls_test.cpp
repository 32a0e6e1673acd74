// Prolongation::kLimited at walls whose condition a boundary kernel sets.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "mesh/testing/cell_visits.h"
#include "mesh/value_range.h"

namespace nudge::mesh {
namespace {

constexpr double kLayerBase = 3;

/// The cell means of two boundary layers at the walls of axis 0, each 2 cells of level 0 wide.
double get_layer_mean(const Point& center, const Point& size, int component) {
  const auto integrate = [](double x) { return x + (std::exp(-16 * x) - std::exp(16 * (x - 1))) / 16; };
  const double mean = (integrate(center[0] + size[0] / 2) - integrate(center[0] - size[0] / 2)) / size[0];
  return kLayerBase + (component == 0 ? mean : -mean);
}

/// get_wall_value(wall, mirror_index) is the value at the wall.
BoundaryKernel create_dirichlet_kernel(Field field,
                                       const std::function<double(WallRegion&, const Index&)>& get_wall_value) {
  return [=](WallRegion& wall) {
    const OutputView ghosts = wall.write_ghosts();
    wall.get_ghost_box().for_each_index([&](const Index& ghost) {
      const Index mirror = wall.get_mirror_index(ghost);
      for (int component = 0; component < ghosts.component_count; ++component) {
        ghosts(ghost, component) = 2 * get_wall_value(wall, mirror) - wall.read(field)(mirror, component);
      }
    });
  };
}

RegriddedProfile create_layer_setup(int patch_cells, const FieldOptions& options) {
  return {.mesh = {.root_patches = {32 / patch_cells, 2, 2},
                   .patch_cells = patch_cells,
                   .max_level = 1,
                   .boundaries = {Boundary::kWall}},
          .options = options,
          .profile = get_layer_mean,
          .criterion = create_half_space_criterion(1, 0.4),
          .step_count = 2,
          .configure = [](SimulationBase& simulation, Field field) {
            simulation.set_boundary_kernel(
                field, 0, {}, create_dirichlet_kernel(field, [](WallRegion&, const Index&) { return kLayerBase; }));
          }};
}

double measure_layer_error(const RegriddedProfile& setup) {
  double max_error = 0;
  setup.visit_cells([&](const VisitedCell& cell) {
    for (int component = 0; const double value : cell.values) {
      const double error = std::abs(value - get_layer_mean(cell.center, cell.size, component++));
      if (!(error <= max_error)) max_error = error;
    }
  });
  return max_error;
}

// The limit is that of WallFunction.GivesTheCellAtAWallItsSlope. The cell without a slope has an error of 0.098.
constexpr double kMaxLayerError = 0.025;

TEST(BoundaryKernelSlope, IsKeptInRegridsAndGhostCells) {
  for (const int dimension_count : {2, 3}) {
    for (const auto& [patch_cells, halo_width] : {std::pair{4, 1}, {4, 2}, {8, 3}, {8, 4}}) {
      for (int variant = 0; variant < 8; ++variant) {
        RegriddedProfile setup = create_layer_setup(
            patch_cells,
            {.halo_width = halo_width, .corner_ghosts = (variant & 2) != 0, .component_count = 1 + variant / 4});
        setup.dimension_count = dimension_count;
        setup.mesh.root_patches[2] = dimension_count - 1;
        setup.mesh.refine_initial_state = (variant & 1) != 0;
        EXPECT_LT(measure_layer_error(setup), kMaxLayerError)
            << dimension_count << "D, " << patch_cells << " cells, halo " << halo_width << ", variant " << variant;
      }
    }
  }
}

/// Refines once with a wall value that is a scalar times a temporary field, whose corner ghosts the kernel reads.
/// Only steps up to `last_active_step` write that field and read ghost cells. Returns the values of all patches.
std::vector<double> refine_with_inputs(std::uint64_t last_active_step, bool uses_wall_function = false,
                                       bool reuses_input = false) {
  Simulation<2> simulation({.root_patches = {8, 2}, .patch_cells = 4, .max_level = 1, .boundaries = {Boundary::kWall}});
  FieldOptions options{.halo_width = 2, .corner_ghosts = true};
  if (uses_wall_function) options.wall = [](const WallGhost& ghost) { return 2 * kLayerBase - ghost.mirror_value; };
  const Field field = simulation.add_field("u", options);
  const Field input =
      simulation.add_field("input", {.halo_width = 2, .corner_ghosts = true, .lifetime = Lifetime::kStep});
  const Scalar factor = simulation.add_scalar("factor", 2);
  const auto get_wall_value = [=](WallRegion& wall, const Index& mirror) {
    return wall.get_scalar(factor) * wall.read(input)(mirror);
  };
  if (!uses_wall_function)
    simulation.set_boundary_kernel(field, 0, {input}, create_dirichlet_kernel(field, get_wall_value));
  simulation.set_initializer(
      create_profile_kernel(field, [](const Point& center) { return get_layer_mean(center, {1.0 / 32}, 0); }));
  simulation.set_refinement_criterion(create_half_space_criterion(1, 0.4));
  simulation.add_while(
      [=](const GlobalState& state) {
        return state.get_iteration() == 0 && state.get_step().value <= last_active_step;
      },
      [&] {
        simulation.add_kernel("input", create_profile_kernel(input, [](const Point&) { return kLayerBase / 2; }))
            .writes(input);
        simulation.add_kernel("read", [](Region&) {}).reads(field).reads(input);
      });
  if (reuses_input)
    simulation.add_kernel("reuse", create_profile_kernel(input, [](const Point&) { return -1; })).writes(input);
  return list_field_values(run_simulation(simulation, 2).back(), field);
}

TEST(BoundaryKernelSlope, EqualsThatOfTheWallFunctionWithATemporaryInput) {
  EXPECT_EQ(refine_with_inputs(2), refine_with_inputs(2, true));
}

TEST(BoundaryKernelSlope, IsExtrapolatedIfTheStepHasNotWrittenAnInput) {
  const std::vector<double> values = refine_with_inputs(0);
  EXPECT_GT(values.size(), 32 * 8);
  EXPECT_GT(std::ranges::min(values), kLayerBase);
  EXPECT_NE(values, refine_with_inputs(2));
}

TEST(BoundaryKernelSlope, EqualsThatOfTheWallFunctionIfAnInputIsReusedForAnotherQuantity) {
  EXPECT_EQ(refine_with_inputs(2, false, true), refine_with_inputs(2, true));
}

TEST(BoundaryKernelSlope, GivesAllPatchesEqualCornerGhosts) {
  for (const auto& [patch_cells, halo_width] : {std::pair{4, 2}, {6, 3}, {8, 3}, {8, 4}}) {
    RegriddedProfile setup = create_layer_setup(patch_cells, {.halo_width = halo_width, .corner_ghosts = true});
    setup.dimension_count = 3;
    setup.mesh.root_patches = {2, 4, 4};
    setup.mesh.refine_initial_state = true;
    setup.profile = [](const Point& center, const Point&, int) { return center[0] + 0.2 * hash_point(center, 0); };
    setup.criterion = [](const Region& region) {
      return hash_point(region.get_geometry().lower, 1) < 0.5 ? Refinement::kRefine : Refinement::kKeep;
    };
    std::map<std::pair<int, Point>, double> first_values;
    int difference_count = 0;
    setup.visit_cells([&](const VisitedCell& cell) {
      Point index{};
      for (int axis = 0; axis < 3; ++axis) index[axis] = std::floor(cell.center[axis] / cell.size[axis]);
      const double first = first_values.emplace(std::pair{cell.level, index}, cell.values[0]).first->second;
      difference_count += int{first != cell.values[0]};
    });
    EXPECT_EQ(difference_count, 0) << patch_cells << " cells, halo " << halo_width;
  }
}

TEST(BoundaryKernelSlope, KeepsTheBoundsOfRandomValues) {
  for (const bool corner_ghosts : {false, true}) {
    RegriddedProfile setup = create_layer_setup(8, {.halo_width = 4, .corner_ghosts = corner_ghosts});
    setup.mesh.root_patches[2] = 1;
    setup.mesh.max_level = 2;
    setup.profile = [](const Point& center, const Point&, int) {
      return kLayerBase + std::pow(hash_point(center, 0), 8);
    };
    setup.criterion = create_random_criterion(5);
    setup.step_count = 12;
    ValueRange range(kLayerBase);
    setup.visit_cells([&](const VisitedCell& cell) { range.include_value(cell.values[0]); });
    EXPECT_GE(range.min_value, kLayerBase - 1e-15);
    EXPECT_LE(range.max_value, kLayerBase + 1);
  }
}

}  // namespace
}  // namespace nudge::mesh
