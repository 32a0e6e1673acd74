// What the common limiter of the components of a field keeps, and what it flattens.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cfenv>
#include <map>
#include <numbers>

#include "mesh/testing/cell_visits.h"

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

TEST(CommonLimiter, LeavesUnrelatedComponentsAlone) {
  EXPECT_TRUE(refine_rough_components(false, false) == refine_rough_components(true, false));
}

struct WaveErrors {
  double max_error = 0;
  double mean_error = 0;
};

/// Of the cells and ghost cells of a wave around `wave_mean`, beside three components of noise around `noise_mean`.
WaveErrors measure_wave_beside_noise(int cell_count, double wave_mean, double noise_mean, bool is_separate = false) {
  const auto get_wave = [=](const Point& point) {
    return wave_mean + std::sin(2 * std::numbers::pi * (point[0] + point[1]));
  };
  const RegriddedProfile setup{
      .mesh = {.root_patches = {cell_count / 8, cell_count / 8}, .patch_cells = 8, .max_level = 1},
      .options = {.halo_width = 2, .component_count = 4, .limits_components_separately = is_separate},
      .profile =
          [=](const Point& center, const Point&, int component) {
            return component == 0 ? get_wave(center) : noise_mean + hash_point(center, component) - 0.5;
          },
      .criterion = create_half_space_criterion(0, 0.5),
      .step_count = 2};
  WaveErrors errors;
  double visit_count = 0;
  setup.visit_cells([&](const VisitedCell& cell) {
    const double error = std::abs(cell.values[0] - get_wave(cell.center));
    errors.max_error = std::max(errors.max_error, error);
    errors.mean_error += (error - errors.mean_error) / ++visit_count;
  });
  return errors;
}

TEST(CommonLimiter, KeepsTheSecondOrderBesideNoiseOfBothSigns) {
  for (const double wave_mean : {0.0, 2.0}) {
    EXPECT_GT(measure_wave_beside_noise(64, wave_mean, 0).max_error,
              11 * measure_wave_beside_noise(256, wave_mean, 0).max_error);
  }
}

TEST(CommonLimiter, KeepsTheSecondOrderInTheMeanBesidePositiveNoise) {
  const double coarse_error = measure_wave_beside_noise(64, 2, 0, true).mean_error;
  for (const double noise_mean : {0.5, 5.0}) {
    EXPECT_LT(measure_wave_beside_noise(64, 2, noise_mean).mean_error, 1.1 * coarse_error);
    EXPECT_LT(measure_wave_beside_noise(256, 2, noise_mean).mean_error, 1.1 * coarse_error / 16);
  }
}

// Expected to fail: see journal/bugs/mesh/shared-limiter-flattens-components.md.
TEST(CommonLimiter, KeepsTheSecondOrderInEveryCellBesidePositiveNoise) {
  const double error_ratio =
      measure_wave_beside_noise(64, 2, 0.5).max_error / measure_wave_beside_noise(256, 2, 0.5).max_error;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(error_ratio, 11), "error_ratio");
}

TEST(CommonLimiter, KeepsTheSumOfSmoothAndRoughComponents) {
  for (const double amplitude : {0.3, 1e-4, 1e-9}) {
    const auto get_value = [=](const Point& center, const Point&, int component) {
      const double wave = 0.2 * std::sin(2 * std::numbers::pi * center[0]), noise = hash_point(center, 0) - 0.5;
      return std::array{0.5 + wave, amplitude * noise, 0.5 - wave - amplitude * noise, hash_point(center, 1) - 0.5,
                        hash_point(center, 2) - 0.5}[component];
    };
    const RegriddedProfile setup{.mesh = {.root_patches = {4, 4}, .patch_cells = 16, .max_level = 1},
                                 .options = {.halo_width = 2, .component_count = 5},
                                 .profile = get_value,
                                 .step_count = 4};
    double max_error = 0;
    setup.visit_cells([&](const VisitedCell& cell) {
      max_error = std::max(max_error, std::abs(cell.values[0] + cell.values[1] + cell.values[2] - 1));
    });
    EXPECT_LT(max_error, 1e-13) << amplitude;
  }
}

TEST(CommonLimiter, KeepsASumInWhichAComponentHasASmallWeight) {
  for (const double weight : {1e-2, 1e-4, 1e-6, 1e-9}) {
    const auto get_value = [=](const Point& center, const Point&, int component) {
      const double x = 2 * std::numbers::pi * center[0], y = 2 * std::numbers::pi * center[1];
      const double fraction = 0.5 + 0.3 * std::sin(x) * std::cos(y), impurity = 0.1 + 0.1 * hash_point(center, 0);
      return std::array{fraction, 1 - fraction - weight * impurity, impurity}[component];
    };
    const RegriddedProfile setup{.mesh = {.root_patches = {2, 2}, .patch_cells = 8, .max_level = 2},
                                 .options = {.halo_width = 2, .component_count = 3},
                                 .profile = get_value};
    double max_error = 0;
    setup.visit_cells([&](const VisitedCell& cell) {
      max_error = std::max(max_error, std::abs(cell.values[0] + cell.values[1] + weight * cell.values[2] - 1));
    });
    EXPECT_LT(max_error, 1e-13) << weight;
  }
}

struct Asymmetry {
  double reflection = 0;
  double transposition = 0;
};

/// Of the refinement of noise with the symmetries of a square. Components 1 and 2 are a vector, the others scalars.
Asymmetry measure_asymmetry(int component_count) {
  const auto get_value = [](const Point& center, const Point&, int component) {
    const double x = std::abs(center[0] - 0.5), y = std::abs(center[1] - 0.5);
    if (component == 1) return std::copysign(hash_point({x, y}, 1), center[0] - 0.5);
    if (component == 2) return std::copysign(hash_point({y, x}, 1), center[1] - 0.5);
    return 0.5 + hash_point({std::min(x, y), std::max(x, y)}, component);
  };
  const RegriddedProfile setup{.mesh = {.root_patches = {8, 8}, .patch_cells = 8, .max_level = 1},
                               .options = {.component_count = component_count},
                               .profile = get_value,
                               .criterion = create_half_space_criterion(0, 1),
                               .step_count = 2};
  std::map<Point, std::vector<double>> cells;
  setup.visit_cells([&](const VisitedCell& cell) { cells[cell.center] = cell.values; });
  Asymmetry asymmetry;
  for (const auto& [center, values] : cells) {
    std::vector<double> reflected = cells.at({1 - center[0], center[1], center[2]});
    std::vector<double> transposed = cells.at({center[1], center[0], center[2]});
    reflected[1] = -reflected[1];
    std::swap(transposed[1], transposed[2]);
    for (int component = 0; component < component_count; ++component) {
      asymmetry.reflection = std::max(asymmetry.reflection, std::abs(reflected[component] - values[component]));
      asymmetry.transposition = std::max(asymmetry.transposition, std::abs(transposed[component] - values[component]));
    }
  }
  return asymmetry;
}

TEST(CommonLimiter, KeepsTheSymmetriesOfAVectorAmongScalars) {
  for (int component_count = 3; component_count <= 8; ++component_count) {
    const Asymmetry asymmetry = measure_asymmetry(component_count);
    EXPECT_LT(asymmetry.reflection, 1e-13) << component_count;
    if (component_count <= 5) {
      EXPECT_LT(asymmetry.transposition, 1e-13) << component_count;
    }
  }
}

// Expected to fail: see journal/bugs/mesh/gas-layouts-break-symmetry.md.
TEST(CommonLimiter, KeepsTheSymmetryBetweenTheAxesWithSixComponents) {
  const double asymmetry = measure_asymmetry(6).transposition;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(asymmetry, 1e-13), "asymmetry");
}

TEST(CommonLimiter, KeepsThePressureOfAFastFlowOfTwoSpecies) {
  // The partial densities are rough, and their sum, the momentum and the energy are smooth.
  const auto get_value = [](const Point& center, const Point&, int component) {
    const double density = 2 + std::sin(2 * std::numbers::pi * center[0]), fraction = hash_point(center, 0);
    const double velocity = 30 + 0.3 * std::sin(2 * std::numbers::pi * center[1]);
    return std::array{density * fraction, density * (1 - fraction), density * velocity,
                      1 / 0.4 + 0.5 * density * velocity * velocity}[component];
  };
  const RegriddedProfile setup{.mesh = {.root_patches = {4, 4}, .patch_cells = 16, .max_level = 1},
                               .options = {.halo_width = 2, .component_count = 4},
                               .profile = get_value,
                               .step_count = 4};
  double max_deviation = 0;
  setup.visit_cells([&](const VisitedCell& cell) {
    const std::vector<double>& u = cell.values;
    max_deviation = std::max(max_deviation, std::abs(0.4 * (u[3] - 0.5 * u[2] * u[2] / (u[0] + u[1])) - 1));
  });
  EXPECT_LT(max_deviation, 0.01);
}

TEST(CommonLimiter, RaisesNoExceptionForADensityOfZero) {
  const RegriddedProfile setup{
      .mesh = {.root_patches = {2, 2}, .patch_cells = 8, .max_level = 1},
      .options = {.halo_width = 1, .component_count = 3},
      .profile = [](const Point& center, const Point&,
                    int component) { return std::max(hash_point(center, component) - 0.3, 0.0); },
      .step_count = 3};
  std::feclearexcept(FE_ALL_EXCEPT);
  setup.visit_cells([](const VisitedCell&) {});
  EXPECT_EQ(std::fetestexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW), 0);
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
