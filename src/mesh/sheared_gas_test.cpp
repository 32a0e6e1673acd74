// The pressure in the new cells of a refinement, for a fast gas with a steep shear.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numbers>

#include "mesh/testing/cell_visits.h"

namespace nudge::mesh {
namespace {

double compute_pressure(std::span<const double> gas, double mass) {
  return 0.4 * (gas[3] - 0.5 * (gas[1] * gas[1] + gas[2] * gas[2]) / (mass * gas[0]));
}

/// A gas with a pressure of 1 at Mach 25. Its transverse velocity changes by up to 3.6 sound speeds per cell. The first
/// component is the density over `mass`.
std::array<double, 4> compute_sheared_gas(const Point& center, double mass) {
  const double x = 2 * std::numbers::pi * center[0], y = 2 * std::numbers::pi * center[1];
  const double density = 1 + 0.1 * std::sin(x + y), u = 30 + std::cos(y), v = 6 * std::sin(2 * x);
  return {density / mass, density * u, density * v, 2.5 + 0.5 * density * (u * u + v * v)};
}

/// Refines all patches of that gas.
double measure_min_pressure(bool checks_pressure, double mass = 1) {
  const auto get_value = [=](const Point& center, const Point&, int component) {
    return compute_sheared_gas(center, mass)[component];
  };
  RegriddedProfile setup{.mesh = {.root_patches = {2, 2}, .patch_cells = 8, .max_level = 1},
                         .options = {.halo_width = 1, .component_count = 4},
                         .profile = get_value,
                         .criterion = create_half_space_criterion(0, 1),
                         .step_count = 2};
  if (checks_pressure)
    setup.options.is_admissible = [=](std::span<const double> gas) { return compute_pressure(gas, mass) > 0; };
  double min_pressure = 1;
  setup.visit_cells(
      [&](const VisitedCell& cell) { min_pressure = std::min(min_pressure, compute_pressure(cell.values, mass)); });
  return min_pressure;
}

/// Refines a field whose component i is component order[i] of that gas, or from 4 to 7 of a uniform gas at rest.
double measure_min_reordered_pressure(const std::vector<int>& order) {
  const auto get_value = [&](const Point& center, const Point&, int component) {
    const int index = order[component];
    return index < 4 ? compute_sheared_gas(center, 1)[index] : std::array{1.0, 0.0, 0.0, 2.5}[index - 4];
  };
  const RegriddedProfile setup{.mesh = {.root_patches = {2, 2}, .patch_cells = 8, .max_level = 1},
                               .options = {.halo_width = 1, .component_count = static_cast<int>(order.size())},
                               .profile = get_value,
                               .criterion = create_half_space_criterion(0, 1),
                               .step_count = 2};
  double min_pressure = 1;
  setup.visit_cells([&](const VisitedCell& cell) {
    std::array<double, 8> gases{};
    for (std::size_t component = 0; component < order.size(); ++component)
      gases[order[component]] = cell.values[component];
    min_pressure = std::min(min_pressure, compute_pressure(gases, 1));
  });
  return min_pressure;
}

TEST(ShearedGas, KeepsAPositivePressureInEveryOrderOfFiveComponents) {
  std::vector<int> order{0, 1, 2, 3, 4};
  do {
    EXPECT_GT(measure_min_reordered_pressure(order), 0) << testing::PrintToString(order);
  } while (std::ranges::next_permutation(order).found);
}

TEST(ShearedGas, KeepsAPositivePressureInASecondFluid) {
  EXPECT_GT(measure_min_reordered_pressure({4, 5, 6, 7, 0, 1, 2, 3}), 0);
}

// Expected to fail: see journal/bugs/mesh/gas-layouts-break-symmetry.md.
TEST(ShearedGas, KeepsAPositivePressureInTwoInterleavedFluids) {
  const double min_pressure = measure_min_reordered_pressure({4, 0, 5, 6, 1, 2, 7, 3});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_pressure, 0), "min_pressure");
}

TEST(ShearedGas, KeepsAPositivePressureWithIsAdmissible) { EXPECT_GT(measure_min_pressure(true), 0); }

TEST(ShearedGas, KeepsAPositivePressureInARefinement) { EXPECT_GT(measure_min_pressure(false), 0); }

TEST(ShearedGas, KeepsAPositivePressureIfTheDensityCountsParticles) { EXPECT_GT(measure_min_pressure(false, 1e-3), 0); }

}  // namespace
}  // namespace nudge::mesh
