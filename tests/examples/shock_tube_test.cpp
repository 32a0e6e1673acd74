#include "shock_tube/shock_tube.h"

#include <gtest/gtest.h>

#include <cmath>

#include "mesh/testing/snapshot.h"
#include "shock_tube/euler.h"

namespace shock_tube {
namespace {

using namespace nudge::mesh;

constexpr double kGamma = kHeatCapacityRatio;

/// The exact solution of Sod's problem: a rarefaction to the left, then a contact and a shock.
class ExactSolution {
 public:
  ExactSolution() {
    double lower = kRightPressure;
    double upper = 1;
    for (int iteration = 0; iteration < 60; ++iteration) {
      pressure_ = 0.5 * (lower + upper);
      const double mass_flux =
          std::sqrt(0.5 * kRightDensity * ((kGamma + 1) * pressure_ + (kGamma - 1) * kRightPressure));
      velocity_ = (pressure_ - kRightPressure) / mass_flux;
      shock_speed_ = mass_flux / kRightDensity;
      const double expansion_velocity =
          2 * left_sound_speed_ / (kGamma - 1) * (1 - std::pow(pressure_, (kGamma - 1) / (2 * kGamma)));
      (velocity_ > expansion_velocity ? upper : lower) = pressure_;
    }
  }

  /// `speed` is the distance from the diaphragm over the time.
  [[nodiscard]] double get_density(double speed) const {
    if (speed > shock_speed_) return kRightDensity;
    if (speed > velocity_) return kRightDensity * shock_speed_ / (shock_speed_ - velocity_);
    const double sound_speed_ratio = (2 - (kGamma - 1) * speed / left_sound_speed_) / (kGamma + 1);
    return std::clamp(std::pow(sound_speed_ratio, 2 / (kGamma - 1)), std::pow(pressure_, 1 / kGamma), 1.0);
  }

 private:
  static constexpr double kRightDensity = 0.125;
  static constexpr double kRightPressure = 0.1;

  double left_sound_speed_ = std::sqrt(kGamma);
  double pressure_ = 0;
  double velocity_ = 0;
  double shock_speed_ = 0;
};

/// Calls function(x, conserved variables, share of the tube's volume) for each cell.
template <typename Function>
void visit_cells(const Settings& settings, const StepSnapshot& step, const Function& function) {
  const Topology topology(2, {.root_patches = {settings.root_patch_count, 1},
                              .patch_cells = settings.patch_cells,
                              .max_level = settings.max_level});
  for (const PatchSnapshot& patch : step.patches) {
    const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
    const InputView state = make_view(patch.get_values({0}).data(), topology.get_cell_box(), kComponentCount);
    topology.get_cell_box().for_each_index([&](const Index& cell) {
      function(geometry.get_cell_center(cell)[0],
               GasState{state(cell, 0), state(cell, 1), state(cell, 2), state(cell, 3)}, geometry.get_cell_volume());
    });
  }
}

/// The L1 error of the density at the end time.
double measure_density_error(const Settings& settings, int step_count) {
  const StepSnapshot step = run_simulation(create_simulation(settings), step_count).back();
  EXPECT_NEAR(step.patches[0].descriptor.scalars[0], settings.schedule.stop_time, 1e-14);
  const ExactSolution exact;
  double error = 0;
  visit_cells(settings, step, [&](double x, const GasState& state, double volume) {
    error += std::abs(state[kDensity] - exact.get_density((x - 0.5) / settings.schedule.stop_time)) * volume;
  });
  std::cout << settings.root_patch_count << " roots, max_level " << settings.max_level << ": " << step.patches.size()
            << " patches, L1 error " << error << "\n";
  return error;
}

TEST(ShockTube, RefinementApproachesTheExactSolutionAsAUniformFineMeshDoes) {
  const double coarse_error = measure_density_error({.root_patch_count = 8, .patch_cells = 8, .max_level = 0}, 80);
  const double fine_error = measure_density_error({.root_patch_count = 32, .patch_cells = 8, .max_level = 0}, 320);
  const double adaptive_error = measure_density_error({.root_patch_count = 8, .patch_cells = 8, .max_level = 2}, 80);
  EXPECT_LT(adaptive_error, 2.5e-3);
  EXPECT_LT(adaptive_error, coarse_error / 3);
  EXPECT_LT(adaptive_error, 1.15 * fine_error);
}

TEST(ShockTube, ConservesMassAndEnergyToRoundOffThroughReflections) {
  const Settings settings{
      .root_patch_count = 6, .patch_cells = 8, .schedule = {.stop_time = 1}, .refinement_threshold = 0.05};
  const std::vector<StepSnapshot> steps = run_simulation(create_simulation(settings), 160);
  EXPECT_GT(steps.back().patches[0].descriptor.scalars[0], 0.5);
  for (const StepSnapshot& step : steps) {
    long double mass = 0;
    long double energy = 0;
    visit_cells(settings, step, [&](double /*x*/, const GasState& state, double volume) {
      mass += state[kDensity] * volume;
      energy += state[kEnergy] * volume;
    });
    ASSERT_NEAR(static_cast<double>(mass), 0.5625, 1e-14);
    ASSERT_NEAR(static_cast<double>(energy), 1.375, 1e-14);
  }
}

}  // namespace
}  // namespace shock_tube
