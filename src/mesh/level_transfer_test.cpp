// Volume weights, wall functions and relations between components, in regrids and in the ghost cells between levels.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "mesh/testing/cell_visits.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;

constexpr std::array kAllWalls{Boundary::kWall, Boundary::kWall, Boundary::kWall};
constexpr double kPi = std::numbers::pi;

double get_shell_weight(const Point& center, const Point& size) {
  return center[0] * center[0] + size[0] * size[0] / 12;
}

/// The largest difference from `profile` in the cells and ghost cells of all steps.
double measure_max_error(const RegriddedProfile& setup, int component = 0) {
  double max_error = 0;
  setup.visit_cells([&](const VisitedCell& cell) {
    const double error = std::abs(cell.values[component] - setup.profile(cell.center, cell.size, component));
    if (!(error <= max_error)) max_error = error;
  });
  return max_error;
}

std::string get_regrid_error(const RegriddedProfile& setup) {
  try {
    setup.visit_cells([](const VisitedCell&) {});
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

RegriddedProfile create_constant_profile() {
  return {.mesh = {.root_patches = {3, 2, 2}, .patch_cells = 6, .max_level = 2, .boundaries = kAllWalls},
          .options = {.halo_width = 2},
          .profile = [](const Point&, const Point&, int) { return 0.7; }};
}

TEST(VolumeWeight, IsRefusedIfARegridWouldChangeAConstantField) {
  RegriddedProfile setup = create_constant_profile();
  setup.options.volume_weight = [](const Point& center, const Point&) { return std::exp(center[1]); };
  EXPECT_THAT(get_regrid_error(setup), HasSubstr("volume_weight of field 'u' is no cell mean"));
  setup.options.volume_weight_tolerance = 1e-3;
  EXPECT_EQ(get_regrid_error(setup), "");
}

TEST(VolumeWeight, IsRefusedWhenAConstantFieldCoarsens) {
  RegriddedProfile setup = create_constant_profile();
  setup.options.volume_weight = [](const Point& center, const Point&) { return std::exp(center[1]); };
  setup.mesh.refine_initial_state = true;
  setup.criterion = [](const Region& region) {
    return region.get_step().value < 3 ? Refinement::kRefine : Refinement::kCoarsen;
  };
  EXPECT_THAT(get_regrid_error(setup), HasSubstr("is no cell mean"));
}

TEST(VolumeWeight, MayBeSampledAtCentersOnlyWhereItIsResolved) {
  RegriddedProfile setup = create_constant_profile();
  setup.profile = [](const Point& center, const Point&, int) { return 1 + center[0]; };
  setup.options.volume_weight = [](const Point& center, const Point&) { return 0.2 + center[0] * center[0]; };
  EXPECT_EQ(get_regrid_error(setup), "");
  setup.options.volume_weight = [](const Point& center, const Point&) { return center[0] * center[0]; };
  EXPECT_THAT(get_regrid_error(setup), HasSubstr("is no cell mean"));
}

TEST(VolumeWeight, KeepsAConstantFieldIfItIsACellMean) {
  for (const auto prolongation : {Prolongation::kLimited, Prolongation::kQuadratic, Prolongation::kConstant}) {
    for (const int dimension_count : {2, 3}) {
      RegriddedProfile setup = create_constant_profile();
      setup.dimension_count = dimension_count;
      setup.mesh.max_level = 4 - dimension_count;
      // Periodic, so that a neighbor's unwrapped coordinates would give a negative weight.
      setup.mesh.boundaries = {};
      setup.options.prolongation = prolongation;
      setup.options.volume_weight = [](const Point& center, const Point& size) {
        return center[1] * get_shell_weight(center, size);
      };
      EXPECT_LT(measure_max_error(setup), 1e-14);
    }
  }
}

TEST(VolumeWeight, WeightsTheGhostCellsBetweenLevels) {
  for (const auto prolongation : {Prolongation::kLimited, Prolongation::kQuadratic}) {
    RegriddedProfile setup{
        .mesh = {.root_patches = {1, 2}, .patch_cells = 8, .max_level = 1, .refine_initial_state = true},
        .options = {.halo_width = 2, .prolongation = prolongation, .volume_weight = get_shell_weight},
        // The weighted mean of r.
        .profile =
            [](const Point& center, const Point& size, int) {
              return center[0] * (center[0] * center[0] + size[0] * size[0] / 4) / get_shell_weight(center, size);
            },
        .criterion = create_half_space_criterion(1, 0.4),
        .step_count = 2};
    setup.mesh.boundaries = kAllWalls;
    // The weighted errors of the ghost cells that share a coarse cell cancel.
    std::map<std::array<int, 3>, double> errors;
    setup.visit_cells([&](const VisitedCell& cell) {
      errors[{cell.level, static_cast<int>(8 * cell.center[0]), static_cast<int>(16 * cell.center[1])}] +=
          get_shell_weight(cell.center, cell.size) * (cell.values[0] - setup.profile(cell.center, cell.size, 0));
    });
    EXPECT_THAT(errors, testing::Each(testing::Pair(testing::_, testing::DoubleNear(0, 1e-14))));
  }
}

/// The cell mean of a profile that rises from `wall_value` at both walls of `axis` within 1/16.
CellProfile create_boundary_layers(int axis, double wall_value) {
  return [=](const Point& center, const Point& size, int) {
    const auto integrate = [](double x) { return x + (std::exp(-16 * x) - std::exp(16 * (x - 1))) / 16; };
    return wall_value +
           (integrate(center[axis] + size[axis] / 2) - integrate(center[axis] - size[axis] / 2)) / size[axis];
  };
}

TEST(WallFunction, GivesTheCellAtAWallItsSlope) {
  for (const int patch_cells : {2, 4, 8}) {
    // Regrids without a halo, then ghost cells without regrids.
    for (const int halo_kind : {0, 1, 2}) {
      const RegriddedProfile setup{.mesh = {.root_patches = {32 / patch_cells, 2},
                                            .patch_cells = patch_cells,
                                            .max_level = 1,
                                            .refine_initial_state = halo_kind > 0,
                                            .boundaries = {Boundary::kWall}},
                                   .options = {.halo_width = std::min(halo_kind, 1),
                                               .corner_ghosts = halo_kind == 2 && patch_cells > 2,
                                               .wall =
                                                   [](const WallGhost& ghost) {
                                                     // The cell size and the coordinates must be those of the coarse
                                                     // ghost cell.
                                                     EXPECT_NEAR(std::abs(ghost.coordinates[0] - 0.5),
                                                                 0.5 + ghost.cell_size[0] / 2, 1e-14);
                                                     return 6 - ghost.mirror_value;
                                                   }},
                                   .profile = create_boundary_layers(0, 3),
                                   .criterion = create_half_space_criterion(1, 0.4),
                                   .step_count = 2};
      EXPECT_LT(measure_max_error(setup), 0.025) << patch_cells << " cells, halo " << halo_kind;
    }
  }
}

TEST(WallFunction, BoundsTheChildrenByTheValueAtTheWall) {
  for (const int dimension_count : {2, 3}) {
    const RegriddedProfile setup{
        .dimension_count = dimension_count,
        .mesh = {.root_patches = {3, 3, 2}, .patch_cells = 4, .max_level = 1, .boundaries = kAllWalls},
        .options = {.halo_width = 2, .wall = reflect_odd},
        .profile = [](const Point& center, const Point&, int) { return std::pow(hash_point(center, 0), 4); }};
    double min_value = 1;
    setup.visit_cells([&](const VisitedCell& cell) { min_value = std::min(min_value, cell.values[0]); });
    EXPECT_GE(min_value, 0);
  }
}

/// Three fractions with a sum of 1, a charge that is linear in them, and a density in a much smaller unit.
double get_mixture(const Point& center, const Point& /*size*/, int component) {
  const double distance = 20 * (std::hypot(center[0] - 0.2, center[1] - 0.3, 0.3 * center[2]) - 0.4);
  const double first = 0.5 * (1 - std::tanh(distance + 1));
  const double third = 0.5 * (1 + std::tanh(distance - 1)) * (0.5 + 0.3 * hash_point(center, 1));
  return std::array{first, 1 - first - third, third, 2 * first - 3 * third, 1e19 * hash_point(center, 2)}[component];
}

TEST(CoupledComponents, KeepTheirLinearRelationsAndBounds) {
  for (int seed = 0; seed < 48; ++seed) {
    const auto draw_flag = [&](int index) { return hash_to_unit({seed, index}) < 0.5; };
    RegriddedProfile setup{.dimension_count = seed % 6 == 0 ? 3 : 2,
                           .mesh = {.root_patches = {3, 2, 2}, .patch_cells = 2 + 2 * (seed % 4), .max_level = 2},
                           .options = {.halo_width = 1, .corner_ghosts = draw_flag(0), .component_count = 5},
                           .profile = get_mixture,
                           .criterion = create_random_criterion(seed)};
    if (setup.dimension_count == 3) setup.mesh.max_level = 1;
    if (draw_flag(1)) setup.options.volume_weight = get_shell_weight;
    const bool has_twist_shift = setup.dimension_count == 2 && !setup.options.corner_ghosts && draw_flag(2);
    if (has_twist_shift) {
      add_twist_connection(setup.mesh, 0.23);
      setup.options.is_admissible = [](std::span<const double> values) {
        return std::ranges::min(values.first(3)) >= 0;
      };
    } else if (draw_flag(3)) {
      setup.mesh.boundaries = kAllWalls;
    }
    double max_error = 0, min_fraction = 0;
    setup.visit_cells([&](const VisitedCell& cell) {
      const std::vector<double>& u = cell.values;
      max_error = std::max({max_error, std::abs(u[0] + u[1] + u[2] - 1), std::abs(2 * u[0] - 3 * u[2] - u[3])});
      min_fraction = std::min({min_fraction, u[0], u[1], u[2]});
    });
    EXPECT_LT(max_error, 1e-13) << "seed " << seed;
    // Beyond walls and patch corners, smooth data is extrapolated.
    if (has_twist_shift || (setup.options.corner_ghosts && setup.mesh.patch_cells > 2 && !draw_flag(3))) {
      EXPECT_GE(min_fraction, 0) << "seed " << seed;
    }
  }
}

TEST(CoupledComponents, KeepTheirSumIfOneVariesOnlyInDiagonalNeighbors) {
  const RegriddedProfile setup{.mesh = {.root_patches = {3, 3}, .patch_cells = 8, .max_level = 2},
                               .options = {.halo_width = 2, .component_count = 3},
                               .profile = [](const Point& center, const Point&, int component) {
                                 const double first = hash_point(center, 0) < 0.2 ? 0.5 : 0,
                                              second = 0.5 * hash_point(center, 1);
                                 return std::array{first, second, 1 - first - second}[component];
                               }};
  double max_error = 0;
  setup.visit_cells([&](const VisitedCell& cell) {
    max_error = std::max(max_error, std::abs(cell.values[0] + cell.values[1] + cell.values[2] - 1));
  });
  EXPECT_LT(max_error, 1e-13);
}

/// The largest error of a refined sine wave in component 0, beside `others`.
double measure_wave_error(int cell_count, const CellProfile& others, bool limits_components_separately = false) {
  return measure_max_error(
      {.mesh = {.root_patches = {cell_count / 8, cell_count / 8}, .patch_cells = 8, .max_level = 1},
       .options = {.component_count = 4, .limits_components_separately = limits_components_separately},
       .profile =
           [=](const Point& center, const Point& size, int component) {
             return component == 0 ? std::sin(2 * kPi * (center[0] + center[1])) : others(center, size, component);
           },
       .criterion = create_half_space_criterion(0, 1),
       .step_count = 2});
}

TEST(CoupledComponents, StaySecondOrderAtTheExtremaOfAnother) {
  const CellProfile waves = [](const Point& center, const Point&, int component) {
    return component * std::cos(2 * kPi * center[0] + 0.3) * std::cos(2 * kPi * center[1] + 0.2);
  };
  EXPECT_GT(measure_wave_error(32, waves) / measure_wave_error(128, waves), 12);
}

TEST(CoupledComponents, AreNotFlattenedByRoundingNoise) {
  const CellProfile noise = [](const Point& center, const Point&, int component) {
    return (component == 1 ? 1 : 0) + 1e-15 * (hash_point(center, component) - 0.5);
  };
  EXPECT_EQ(measure_wave_error(32, noise), measure_wave_error(32, noise, true));
}

TEST(CoupledComponents, CanBeLimitedSeparately) {
  const CellProfile noise = [](const Point& center, const Point&, int component) {
    return hash_point(center, component);
  };
  EXPECT_EQ(measure_wave_error(32, noise, true),
            measure_wave_error(32, [](const Point&, const Point&, int) { return 0; }));
}

TEST(TwistShift, GivesAdmissibleGhostCellsWithTheSameSum) {
  RegriddedProfile setup{
      .mesh = {.root_patches = {1, 1}, .patch_cells = 16},
      .options = {.halo_width = 1, .is_admissible = [](std::span<const double> values) { return values[0] > 0; }},
      .profile = [](const Point& center, const Point&, int) { return std::abs(center[0] - 0.2) < 0.15 ? 1 : 1e-6; },
      .step_count = 1};
  add_twist_connection(setup.mesh, 0.23);
  std::map<double, double> row_sums;
  setup.visit_cells([&](const VisitedCell& cell) {
    EXPECT_GT(cell.values[0], 0);
    if (std::abs(cell.center[0] - 0.5) < 0.5) row_sums[cell.center[1]] += cell.values[0];
  });
  EXPECT_EQ(row_sums.size(), 18);
  EXPECT_THAT(row_sums, testing::Each(testing::Pair(testing::_, testing::DoubleNear(5 + 11e-6, 1e-14))));
}

}  // namespace
}  // namespace nudge::mesh
