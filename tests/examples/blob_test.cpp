#include "blob/blob.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "mesh/testing/snapshot.h"

namespace blob {
namespace {

using namespace nudge::mesh;

constexpr double kPi = std::numbers::pi;
constexpr double kDiffusivity = 0.002;
constexpr double kConductivity = 2;
constexpr double kEndTime = 0.1;

/// A manufactured solution on the unit square. The potential has two wave numbers, so the vorticity is advected.
struct ManufacturedSolution {
  using Function = double (*)(double x, double y, double time);

  static double get_density(double x, double y, double time) {
    return std::cos(kPi * x) * std::sin(2 * kPi * y - time) + std::exp(2 * std::cos(kPi * x) - 2);
  }
  static double get_mode(int index, double x, double y, double time) {
    return index == 0 ? 0.03 * (1 + time) * std::sin(kPi * x) * std::cos(2 * kPi * y)
                      : 0.02 * std::cos(time) * std::sin(2 * kPi * x) * std::sin(2 * kPi * y);
  }
  static double get_potential(double x, double y, double time) {
    return get_mode(0, x, y, time) + get_mode(1, x, y, time);
  }
  static double get_vorticity(double x, double y, double time) {
    return -kPi * kPi * (5 * get_mode(0, x, y, time) + 8 * get_mode(1, x, y, time));
  }
  static PlasmaState get_state(double x, double y, double time) {
    return {get_density(x, y, time), get_vorticity(x, y, time)};
  }

  /// The residual of the equations, by central differences whose error is far below the scheme's.
  static PlasmaState get_source(double x, double y, double time) {
    constexpr double kDelta = 1e-4;
    const auto differentiate = [&](Function function, double dx, double dy, double dt) {
      return (function(x + dx, y + dy, time + dt) - function(x - dx, y - dy, time - dt)) / (2 * kDelta);
    };
    const double x_velocity = -differentiate(get_potential, 0, kDelta, 0);
    const double y_velocity = differentiate(get_potential, kDelta, 0, 0);
    const auto compute_transport = [&](Function function) {
      const double laplacian =
          (function(x + kDelta, y, time) + function(x - kDelta, y, time) + function(x, y + kDelta, time) +
           function(x, y - kDelta, time) - 4 * function(x, y, time)) /
          (kDelta * kDelta);
      return differentiate(function, 0, 0, kDelta) + x_velocity * differentiate(function, kDelta, 0, 0) +
             y_velocity * differentiate(function, 0, kDelta, 0) - kDiffusivity * laplacian;
    };
    return {compute_transport(get_density), compute_transport(get_vorticity) +
                                                differentiate(get_density, 0, kDelta, 0) -
                                                kConductivity * get_potential(x, y, time)};
  }
};

/// Returns the L2 error of each component. The threshold scales with the cell size, so all resolutions refine alike.
PlasmaState measure_manufactured_error(int patch_cells, int max_level) {
  const Settings settings{.root_patch_count = 4,
                          .patch_cells = patch_cells,
                          .max_level = max_level,
                          .refinement_threshold = 1.25 / patch_cells,
                          .domain_size = 1,
                          .diffusivity = kDiffusivity,
                          .sheath_conductivity = kConductivity,
                          .max_dt = kEndTime / (2 * patch_cells),
                          .schedule = {.stop_time = kEndTime},
                          .solver_tolerance = 1e-7,
                          .initial_state = ManufacturedSolution::get_state,
                          .source = ManufacturedSolution::get_source};
  const StepSnapshot step = run_simulation(create_simulation(settings), 2 * patch_cells + max_level).back();
  EXPECT_NEAR(step.patches[0].descriptor.scalars[0], kEndTime, 1e-12);
  EXPECT_EQ(step.patches.size() > 16, max_level > 0);
  EXPECT_LT(step.patches.size(), 64);
  PlasmaState squared_errors{};
  const Topology topology(2, {.root_patches = {4, 4}, .patch_cells = patch_cells, .max_level = max_level});
  for (const PatchSnapshot& patch : step.patches) {
    const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
    const InputView state = make_view(patch.get_values({0}).data(), topology.get_cell_box(), kComponentCount);
    topology.get_cell_box().for_each_index([&](const Index& cell) {
      const Point center = geometry.get_cell_center(cell);
      const PlasmaState exact = ManufacturedSolution::get_state(center[0], center[1], kEndTime);
      for (int component = 0; component < kComponentCount; ++component) {
        squared_errors[component] +=
            std::pow(state(cell, component) - exact[component], 2) * geometry.get_cell_volume();
      }
    });
  }
  return {std::sqrt(squared_errors[kDensity]), std::sqrt(squared_errors[kVorticity])};
}

TEST(Blob, ConvergesToAManufacturedSolutionAtSecondOrder) {
  for (const int max_level : {0, 1}) {
    const PlasmaState coarse_errors = measure_manufactured_error(8, max_level);
    const PlasmaState fine_errors = measure_manufactured_error(16, max_level);
    for (int component = 0; component < kComponentCount; ++component) {
      const double order = std::log2(coarse_errors[component] / fine_errors[component]);
      std::cout << "max_level " << max_level << ", component " << component << ": error " << fine_errors[component]
                << ", order " << order << "\n";
      EXPECT_GT(order, 1.8);
    }
  }
}

struct VelocitySample {
  double time;
  double velocity;
};

/// The radial centre-of-mass velocity at the start of each step.
std::vector<VelocitySample> measure_velocities(Settings settings, double amplitude, double radius, int step_count) {
  settings.initial_state = create_gaussian_blob(amplitude, radius, settings.domain_size);
  settings.refinement_threshold = 0.02 * amplitude;
  settings.solver_tolerance = 1e-3;
  std::vector<VelocitySample> samples;
  double time = 0;
  for (const StepSnapshot& step : run_simulation(create_simulation(settings), step_count)) {
    if (step.commit.reductions.size() == 1) continue;  // A setup step has only the scalars.
    const std::vector<double>& moments = step.commit.reductions[0].values;
    samples.push_back({time, moments[kRadialFlux] / moments[kMass]});
    time = step.patches[0].descriptor.scalars[0];
  }
  return samples;
}

double measure_peak_velocity(double amplitude, double radius) {
  const std::vector<VelocitySample> samples =
      measure_velocities({.patch_cells = 16, .max_level = 1, .domain_size = 24, .max_dt = 0.2}, amplitude, radius, 90);
  // At rest, a Gaussian blob accelerates at a quarter of its amplitude. Walls and periodic images change that a little.
  EXPECT_NEAR(samples[1].velocity / samples[1].time / (amplitude / 4), 1, 0.1);
  const double peak_velocity = std::ranges::max(samples, {}, &VelocitySample::velocity).velocity;
  EXPECT_LT(samples.back().velocity, peak_velocity);
  std::cout << "amplitude " << amplitude << ", radius " << radius << ": peak velocity " << peak_velocity << "\n";
  return peak_velocity;
}

TEST(Blob, InertialVelocityGrowsWithTheSquareRootOfAmplitudeAndRadius) {
  const double velocity = measure_peak_velocity(1, 0.75);
  EXPECT_NEAR(std::log2(measure_peak_velocity(1, 1.5) / velocity), 0.5, 0.08);
  EXPECT_NEAR(std::log2(velocity / measure_peak_velocity(0.25, 0.75)) / 2, 0.5, 0.08);
}

/// Where the sheath current balances the drive, phi = (dn/dy) / sigma, so a Gaussian moves at A / (4 sigma radius^2).
TEST(Blob, SheathLimitedVelocityFallsWithTheSquareOfTheRadius) {
  constexpr double kAmplitude = 0.01;
  for (const double radius : {1.0, 2.0}) {
    const Settings settings{
        .patch_cells = 8, .max_level = 1, .domain_size = 14, .diffusivity = 0, .sheath_conductivity = 1};
    const double velocity = measure_velocities(settings, kAmplitude, radius, 300).back().velocity;
    const double ratio = velocity / (kAmplitude / (4 * radius * radius));
    std::cout << "radius " << radius << ": velocity / theory " << ratio << "\n";
    EXPECT_NEAR(ratio, 1, 0.05);
  }
}

}  // namespace
}  // namespace blob
