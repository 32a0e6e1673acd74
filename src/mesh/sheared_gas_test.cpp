// The pressure in the new cells of a refinement, for a fast gas with a steep shear.
#include <gtest/gtest.h>

#include <numbers>

#include "mesh/testing/cell_visits.h"

namespace nudge::mesh {
namespace {

double compute_pressure(std::span<const double> gas, double mass) {
  return 0.4 * (gas[3] - 0.5 * (gas[1] * gas[1] + gas[2] * gas[2]) / (mass * gas[0]));
}

/// Refines all patches of a gas with a pressure of 1 at Mach 25. Its transverse velocity changes by up to 3.6 sound
/// speeds per cell. The first component is the density over `mass`.
double measure_min_pressure(bool checks_pressure, double mass = 1) {
  const auto get_value = [=](const Point& center, const Point&, int component) {
    const double x = 2 * std::numbers::pi * center[0], y = 2 * std::numbers::pi * center[1];
    const double density = 1 + 0.1 * std::sin(x + y), u = 30 + std::cos(y), v = 6 * std::sin(2 * x);
    return std::array{density / mass, density * u, density * v, 2.5 + 0.5 * density * (u * u + v * v)}[component];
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

TEST(ShearedGas, KeepsAPositivePressureWithIsAdmissible) { EXPECT_GT(measure_min_pressure(true), 0); }

TEST(ShearedGas, KeepsAPositivePressureInARefinement) { EXPECT_GT(measure_min_pressure(false), 0); }

TEST(ShearedGas, KeepsAPositivePressureIfTheDensityCountsParticles) { EXPECT_GT(measure_min_pressure(false, 1e-3), 0); }

}  // namespace
}  // namespace nudge::mesh
