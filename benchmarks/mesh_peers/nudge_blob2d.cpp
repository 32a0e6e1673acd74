// The model, grid and discretization of BOUT++'s examples blob2d and blob2d-outerloop, for compare_blob2d.py:
//
//   dn/dt = -[phi, n] + c dn/dz + D laplacian n + s n phi
//   dw/dt = -[phi, w] + (c dn/dz + D laplacian w) / n + s phi,   laplacian phi = w
//
// z is periodic and axis 0, and x has walls. The bracket is Arakawa's, the Laplacians are spectral along z, and a step
// is the strong-stability-preserving RK3. The outerloop variant does not divide by n, has -c in the equation of n, and
// diffuses with differences.
#include <nudge/mesh.h>

#include <cmath>
#include <numbers>

namespace {

using namespace nudge::mesh;

enum Component : int { kDensity, kVorticity };

// Lengths are in gyroradii: those of deuterium at 5 eV and 0.35 T.
const double kGyroradiusMeters = std::sqrt(5 * 2 * 1.667e-27 / 1.602e-19) / 0.35;
constexpr double kSideLength = 76.8;
constexpr double kDiffusivity = 1e-6;
constexpr double kCurvatureRadiusMeters = 1.5;
constexpr double kConnectionLengthMeters = 10;

/// output = (1 - weight) state + weight (input + dt rate(input)).
struct Stage {
  Field state, input, output, potential, z_derivatives;
  double weight = 1;
  double dt = 0;
};

template <bool IsOuterloop>
void advance_stage(const Stage& stage, Region& region) {
  const InputView state = region.read(stage.state), input = region.read(stage.input);
  const InputView potential = region.read(stage.potential);
  const InputView z_derivatives = IsOuterloop ? input : region.read(stage.z_derivatives);
  const OutputView output = region.write(stage.output);
  const double cell_size = region.get_geometry().cell_size[0], area = cell_size * cell_size;
  const double bracket_factor = 1 / (12 * area), diffusion_factor = kDiffusivity / area;
  const double drive_factor = kGyroradiusMeters / (kCurvatureRadiusMeters * cell_size);
  const double sheath_rate = kGyroradiusMeters / kConnectionLengthMeters, weight = stage.weight, dt = stage.dt;
  region.for_each_cell([=](const Index& cell) {
    const auto get_phi = [&](int x, int z) { return potential(cell[0] + z, cell[1] + x); };
    // The bracket sums the fluxes to the eight neighbors, whose velocities both components share.
    const double east = get_phi(0, 1) - get_phi(0, -1) + (get_phi(1, 1) - get_phi(1, -1));
    const double west = get_phi(0, 1) - get_phi(0, -1) + (get_phi(-1, 1) - get_phi(-1, -1));
    const double north = get_phi(1, 0) - get_phi(-1, 0) + (get_phi(1, 1) - get_phi(-1, 1));
    const double south = get_phi(1, 0) - get_phi(-1, 0) + (get_phi(1, -1) - get_phi(-1, -1));
    struct Terms {
      double bracket, diffusion;
    };
    const auto compute_terms = [&](int component) {
      const auto get_value = [&](int x, int z) { return input(cell[0] + z, cell[1] + x, 0, component); };
      const double sides =
          (east * get_value(1, 0) - west * get_value(-1, 0)) - (north * get_value(0, 1) - south * get_value(0, -1));
      const double corners =
          (get_phi(0, 1) - get_phi(1, 0)) * get_value(1, 1) + (get_phi(1, 0) - get_phi(0, -1)) * get_value(1, -1) +
          (get_phi(0, -1) - get_phi(-1, 0)) * get_value(-1, -1) + (get_phi(-1, 0) - get_phi(0, 1)) * get_value(-1, 1);
      const double along_z =
          IsOuterloop ? get_value(0, 1) + get_value(0, -1) - 2 * get_value(0, 0) : z_derivatives(cell, component);
      return Terms{bracket_factor * (sides + corners),
                   diffusion_factor * (get_value(1, 0) + get_value(-1, 0) - 2 * get_value(0, 0) + along_z)};
    };
    const auto store_rate = [&](int component, double rate) {
      output(cell, component) = (1 - weight) * state(cell, component) + weight * (input(cell, component) + dt * rate);
    };
    const Terms n = compute_terms(kDensity), w = compute_terms(kVorticity);
    const double density = input(cell, kDensity), sheath_loss = sheath_rate * get_phi(0, 0);
    const double drive =
        drive_factor * (input(shift_index(cell, 0, 1), kDensity) - input(shift_index(cell, 0, -1), kDensity));
    store_rate(kDensity, (IsOuterloop ? -drive : drive) + n.diffusion + density * sheath_loss - n.bracket);
    store_rate(kVorticity, (drive + w.diffusion) / (IsOuterloop ? 1 : density) + sheath_loss - w.bracket);
  });
}

/// The second derivative along z, times the square of the cell size.
FourierMultiplier create_second_derivative(int cell_count) {
  std::vector<double> factors;
  for (int mode = 0; mode <= cell_count / 2; ++mode) {
    factors.push_back(-std::pow(2 * std::numbers::pi * mode / cell_count, 2));
  }
  return {0, factors};
}

Simulation<2> create_simulation(nudge::Parameters& input) {
  const int cell_count = input.get_integer("cells", 256, 2, 16384);
  const int patch_count = input.get_integer("patches", 8, 1, cell_count / 2);
  if (cell_count % (2 * patch_count) != 0) throw nudge::Error("cells must be a multiple of 2 * patches");
  const double dt = input.get_number("dt", 512.0 / cell_count, 0);
  const bool is_outerloop = input.get_boolean("outerloop", false);
  Simulation<2> simulation({.root_patches = {1, patch_count},
                            .boundaries = {Boundary::kPeriodic, Boundary::kWall},
                            .upper = {kSideLength, kSideLength},
                            .patch_shape = {cell_count, cell_count / patch_count}});
  const auto add_plasma_field = [&](const char* name, nudge::Lifetime lifetime) {
    return simulation.add_field(name,
                                {.halo_width = 1, .corner_ghosts = true, .component_count = 2, .lifetime = lifetime});
  };
  const Field state = add_plasma_field("state", nudge::Lifetime::kPersistent);
  const Field first = add_plasma_field("first_stage", nudge::Lifetime::kStep);
  const Field second = add_plasma_field("second_stage", nudge::Lifetime::kStep);
  const Field potential = simulation.add_field(
      "potential", {.halo_width = 1, .corner_ghosts = true, .lifetime = nudge::Lifetime::kStep, .wall = reflect_odd});
  const Field z_derivatives =
      simulation.add_field("z_derivatives", {.component_count = 2, .lifetime = nudge::Lifetime::kStep});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&, output = region.write(state)](const Index& cell) {
      // BOUT++ has its points at the lower edges of the cells along z.
      const double z = static_cast<double>(cell[0]) / cell_count;
      const double distance = std::hypot(region.get_geometry().get_cell_center(cell)[1] / kSideLength - 0.25, z - 0.5);
      output(cell, kDensity) = 1 + 0.5 * std::exp(-std::pow(distance / 0.05, 2));
    });
  });

  const FourierMultiplier second_derivative = create_second_derivative(cell_count);
  for (const Stage& stage : {Stage{state, state, first, potential, z_derivatives, 1, dt},
                             Stage{state, first, second, potential, z_derivatives, 0.25, dt},
                             Stage{state, second, state, potential, z_derivatives, 2.0 / 3, dt}}) {
    simulation.add_elliptic_solve(
        "potential", {.solution = potential, .source = {stage.input, kVorticity, -1.0}, .is_spectral = true});
    const auto differentiate_along_z = [=](Region& region) {
      for (const int component : {kDensity, kVorticity}) {
        second_derivative.multiply_modes(region, {stage.input, component}, {z_derivatives, component});
      }
    };
    if (!is_outerloop) {
      simulation.add_kernel("differentiate", differentiate_along_z).reads_local(stage.input).writes(z_derivatives);
    }
    KernelBuilder advance = simulation.add_kernel(
        "advance", std::bind_front(is_outerloop ? advance_stage<true> : advance_stage<false>, stage));
    advance.reads(stage.input).reads(potential).reads_local(state).writes(stage.output);
    if (!is_outerloop) advance.reads_local(z_derivatives);
  }
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
