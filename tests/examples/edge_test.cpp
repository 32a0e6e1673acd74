#include "edge/edge.h"

#include <gtest/gtest.h>

#include <cmath>
#include <complex>
#include <numbers>

#include "mesh/plotfile.h"
#include "mesh/testing/snapshot.h"

namespace edge {
namespace {

using namespace nudge::mesh;
using Complex = std::complex<double>;

constexpr double kPi = std::numbers::pi;

GridFunction create_constant(double value) {
  return [value](const Point&) { return value; };
}

/// Calls function(center, volume, plasma) for each cell.
template <typename Function>
void for_each_state(const SimulationBase& simulation, const StepSnapshot& step, const Function& function) {
  const Topology topology = read_topology(simulation.get_configuration());
  for (const PatchSnapshot& patch : step.patches) {
    const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
    const InputView u = make_view(patch.get_values({0}).data(), topology.get_cell_box(), kComponentCount);
    topology.get_cell_box().for_each_index([&](const Index& cell) {
      function(geometry.get_cell_center(cell), geometry.get_cell_volume(),
               Plasma{u(cell, 0), u(cell, 1), u(cell, 2), u(cell, 3), u(cell, 4)});
    });
  }
}

double compute_derivative(const GridFunction& function, Point point, int axis) {
  constexpr double kDelta = 1e-3;
  point[axis] += kDelta;
  const double upper = function(point);
  point[axis] -= 2 * kDelta;
  return (upper - function(point)) / (2 * kDelta);
}

// A steady manufactured solution in the unit cube, on closed field lines with a twist-shift.

constexpr double kTwist = 0.3;
constexpr double kShear = 0.8;

double get_length(const Point& point) { return 2 + 0.3 * std::cos(kPi * point[0]) * std::sin(2 * kPi * point[1]); }
double get_curvature(const Point& point) { return std::cos(2 * kPi * point[1]); }
template <bool HasShear>
double get_phase(const Point& point) {
  return 2 * kPi * (point[2] + (kTwist + HasShear * kShear * (point[0] - 1)) * (point[1] - 0.5));
}
/// With shear the phase depends on x, so a wave's amplitude must vanish at the walls to give the symmetries that they
/// impose.
double get_amplitude(const Point& point) { return std::pow(std::sin(kPi * point[0]), 5); }
template <bool HasShear>
double get_potential(const Point& point) {
  const double amplitude = HasShear ? get_amplitude(point) : std::sin(kPi * point[0]);
  return 0.05 * amplitude * std::sin(get_phase<HasShear>(point)) + 0.02 * std::sin(2 * kPi * point[0]);
}

/// The contravariant component along `axis` of the gradient, which the shear tilts.
template <bool HasShear>
double compute_gradient(const GridFunction& function, int axis, const Point& point) {
  if (axis == 1) return compute_derivative(function, point, 1);
  const double tilt = HasShear * kShear * (point[1] - 0.5), along_z = compute_derivative(function, point, 2);
  const double radial = compute_derivative(function, point, 0) - tilt * along_z;
  return axis == 0 ? radial : along_z - tilt * radial;
}

template <bool HasShear>
double get_exact_value(int component, const Point& point) {
  if (component != kVorticity) {
    const double wave = 0.3 * std::cos(get_phase<HasShear>(point) + component), profile = std::cos(kPi * point[0]);
    return HasShear ? 1 + 0.1 * profile + get_amplitude(point) * wave : 1 + profile * wave;
  }
  return compute_derivative(std::bind_front(compute_gradient<HasShear>, get_potential<HasShear>, 0), point, 0) +
         compute_derivative(std::bind_front(compute_gradient<HasShear>, get_potential<HasShear>, 2), point, 2);
}

template <bool HasShear>
double get_exact_flux(const Settings& settings, int component, int axis, const Point& point) {
  const double n = get_exact_value<HasShear>(kDensity, point), t = get_exact_value<HasShear>(kTemperature, point),
               length = get_length(point);
  const double gradient =
      compute_gradient<HasShear>(std::bind_front(get_exact_value<HasShear>, component), axis, point);
  if (axis == 1) {
    const double v = get_exact_value<HasShear>(kVelocity, point), j = get_exact_value<HasShear>(kCurrent, point);
    return Plasma{n * v - j, -j, v * v / 2 + n * t,
                  t * v - settings.conductivity * std::pow(t, 2.5) * gradient / length,
                  (get_potential<HasShear>(point) - n * t) / settings.electron_mass}[component];
  }
  const auto get_stream_function = [](const Point& near) { return get_length(near) * get_potential<HasShear>(near); };
  const double drift = (axis - 1) * compute_derivative(get_stream_function, point, 2 - axis);
  return drift * get_exact_value<HasShear>(component, point) - settings.diffusivity * length * gradient +
         (axis == 2 && component == kVorticity ? length * get_curvature(point) * n * t : 0);
}

/// Returns the L1 errors at a fixed time. The split conduction is of first order, so dt follows the squared cell size.
template <bool HasShear>
Plasma measure_manufactured_errors(int resolution) {
  Settings settings{.grid = {1, 1, 0, get_length, get_curvature, kTwist, HasShear * kShear},
                    .period = 1,
                    .root_patches = {2, 2, 1},
                    .patch_shape = {6 * resolution, 6 * resolution, 16 * resolution},
                    .max_level = 0,
                    .conductivity = 0.3,
                    .electron_mass = 1,
                    .max_dt = 0.005 / (resolution * resolution)};
  settings.initial_state = [](const Point& point) {
    Plasma plasma{};
    for (int index = 0; index < kComponentCount; ++index) plasma[index] = get_exact_value<HasShear>(index, point);
    return plasma;
  };
  std::map<Point, Plasma> sources;
  settings.source = [&](const Point& point) {
    const auto [entry, is_new] = sources.try_emplace(point);
    Plasma& source = entry->second;
    if (!is_new) return source;
    source[kCurrent] = settings.collision_rate * get_exact_value<HasShear>(kCurrent, point);
    for (int index = 0; index < kComponentCount; ++index) {
      for (const int axis : {0, 1, 2}) {
        source[index] += compute_derivative(std::bind_front(get_exact_flux<HasShear>, std::cref(settings), index, axis),
                                            point, axis) /
                         get_length(point);
      }
    }
    return source;
  };
  const SimulationBase simulation = create_simulation(settings);
  const int step_count = 8 * resolution * resolution;
  Plasma errors{};
  for_each_state(simulation, run_simulation(simulation, step_count).back(),
                 [&](const Point& point, double volume, const Plasma& plasma) {
                   for (int index = 0; index < kComponentCount; ++index) {
                     errors[index] += volume * std::abs(plasma[index] - get_exact_value<HasShear>(index, point));
                   }
                 });
  return errors;
}

template <bool HasShear>
void expect_second_order() {
  const Plasma coarse = measure_manufactured_errors<HasShear>(1), fine = measure_manufactured_errors<HasShear>(2);
  for (int component = 0; component < kComponentCount; ++component) {
    const double order = std::log2(coarse[component] / fine[component]);
    std::cout << "component " << component << ": order " << order << "\n";
    EXPECT_GT(order, 1.8);
  }
}

TEST(Edge, ConvergesToAManufacturedSolution) { expect_second_order<true>(); }

TEST(Edge, ConvergesWithWallValuesThatVaryToroidally) { expect_second_order<false>(); }

TEST(Edge, HasTheHasegawaWakataniGrowthRate) {
  for (const double adiabaticity : {0.25, 1.0}) {
    // The wave numbers along x and z, and the gradient, are 1. Sound waves and the electrons' inertia are negligible.
    constexpr double kLength = 1e6, kCollisionRate = 100, kParallelWaveNumber = 2 * kPi / kLength;
    const double sigma = adiabaticity / (kParallelWaveNumber * kParallelWaveNumber);
    // For exp(rate t): 2 rate^2 + 3 adiabaticity rate + i adiabaticity = 0.
    const Complex rate =
        (std::sqrt(Complex(9 * adiabaticity * adiabaticity, -8 * adiabaticity)) - 3 * adiabaticity) / 4.0;
    const Complex density = 1.0 + 2.0 * rate / adiabaticity;
    const auto get_mode = [](const Point& point) {
      return std::sin(point[0]) * std::polar(1e-6, 2 * kPi * point[1] + point[2]);
    };
    const auto get_eigenmode = [&](const Point& point) {
      const Complex phi = get_mode(point);
      return Plasma{1 + (density * phi).real(), -2 * phi.real(), 0, 1,
                    (Complex(0, sigma * kParallelWaveNumber) * (density - 1.0) * phi).real()};
    };
    const SimulationBase simulation =
        create_simulation({.grid = {kPi, 1, 0, create_constant(kLength), create_constant(0)},
                           .period = 2 * kPi,
                           .root_patches = {1, 2, 1},
                           .patch_shape = {12, 20, 48},
                           .max_level = 0,
                           .diffusivity = 0,
                           .conductivity = 0,
                           .electron_mass = 1 / (sigma * kCollisionRate),
                           .collision_rate = kCollisionRate,
                           .background_gradient = 1,
                           .cfl_number = 2.5,
                           .initial_state = get_eigenmode,
                           .source = [](const Point&) { return Plasma{}; }});
    // The first half of the run damps what the discretization adds to the growing mode.
    const std::vector<StepSnapshot> steps = run_simulation(simulation, 240, false, 120);
    const auto measure_amplitude = [&](const StepSnapshot& step) {
      Complex amplitude = 0;
      for_each_state(simulation, step, [&](const Point& point, double, const Plasma& plasma) {
        amplitude += plasma[kVorticity] * std::conj(get_mode(point));
      });
      return std::abs(amplitude);
    };
    const double duration = steps[1].patches[0].descriptor.scalars[0] - steps[0].patches[0].descriptor.scalars[0];
    const double growth_rate = std::log(measure_amplitude(steps[1]) / measure_amplitude(steps[0])) / duration;
    std::cout << "growth rate " << growth_rate << ", expected " << rate.real() << "\n";
    EXPECT_NEAR(growth_rate / rate.real(), 1, 0.01);
  }
}

TEST(Edge, BalancesParticlesOnAnAdaptiveSingleNull) {
  const auto get_initial_state = [](const Point& point) {
    return Plasma{1 + 0.5 * point[1] * point[1] * (1 - point[0]) * std::sin(get_phase<true>(point)),
                  get_exact_value<true>(kVorticity, point), 0, 1, 0};
  };
  const std::vector<StepSnapshot> steps =
      run_simulation(create_simulation({.grid = {1, 0.5, 0.125, get_length, get_curvature, kTwist, kShear},
                                        .period = 1,
                                        .patch_shape = {4, 4, 8},
                                        .refinement_threshold = 1,
                                        .diffusivity = 0.05,
                                        .electron_mass = 1,
                                        .initial_state = get_initial_state,
                                        .source = [](const Point& point) { return Plasma{point[0]}; }}),
                     60);
  std::size_t max_patch_count = 0;
  for (std::size_t index = 1; index < steps.size(); ++index) {
    const auto& reductions = steps[index].commit.reductions;
    EXPECT_NEAR(reductions[0].values[0] - steps[index - 1].commit.reductions[0].values[0], reductions[1].values[0],
                1e-14);
    max_patch_count = std::max(max_patch_count, steps[index].patches.size());
  }
  EXPECT_GT(max_patch_count, steps.front().patches.size());
  EXPECT_GT(max_patch_count, steps.back().patches.size());
}

}  // namespace
}  // namespace edge
