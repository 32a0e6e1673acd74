// The arithmetic that the Nudge and AMReX programs share. A view is any type with operator()(i, j, k, component).
#pragma once

#include <cmath>

#define KERNEL_INLINE [[gnu::always_inline]] inline

namespace kernels {

KERNEL_INLINE double get_min(double left, double right) { return left < right ? left : right; }
KERNEL_INLINE double get_max(double left, double right) { return left > right ? left : right; }

/// A polynomial of period 1 for `x` in [0, 1], so that initialization takes a negligible share of a run.
KERNEL_INLINE double compute_bump(double x) { return 16 * x * x * (1 - x) * (1 - x); }

KERNEL_INLINE double compute_initial_temperature(double x, double y, double z) {
  return 1 + compute_bump(x) * compute_bump(y) * compute_bump(z) + 0.25 * compute_bump(x * x);
}

template <typename Input, typename Output>
KERNEL_INLINE void diffuse_cell(const Input& u, const Output& next, int i, int j, int k) {
  next(i, j, k) = u(i, j, k) + 0.125 * (u(i - 1, j, k) + u(i + 1, j, k) + u(i, j - 1, k) + u(i, j + 1, k) +
                                        u(i, j, k - 1) + u(i, j, k + 1) - 6 * u(i, j, k));
}

/// The vorticity dipole of examples/blob, on the unit square.
KERNEL_INLINE double compute_poisson_source(double x, double y) {
  const double scaled_x = (x - 0.3) / 0.05, scaled_y = (y - 0.47) / 0.05;
  return scaled_y * std::exp(-0.5 * (scaled_x * scaled_x + scaled_y * scaled_y));
}

// 3D Euler equations: minmod MUSCL reconstruction, HLL fluxes and Heun's method.
inline constexpr int kComponentCount = 5;
inline constexpr double kGamma = 1.4;
inline constexpr double kCflNumber = 0.8;

/// Density, 3 momenta and total energy.
struct Gas {
  double values[kComponentCount];
};

/// A pressure pulse in a uniform flow, on the domain 2 x 1 x 1.
template <typename Output>
KERNEL_INLINE void initialize_gas(const Output& state, int i, int j, int k, double x, double y, double z) {
  const double bump = compute_bump(0.5 * x) * compute_bump(y) * compute_bump(z);
  const double pulse = bump * bump * bump * bump;
  const double density = 1 + pulse;
  state(i, j, k, 0) = density;
  state(i, j, k, 1) = density;
  state(i, j, k, 2) = 0.5 * density;
  state(i, j, k, 3) = 0.25 * density;
  state(i, j, k, 4) = (1 + 4 * pulse) / (kGamma - 1) + 0.5 * 1.3125 * density;
}

KERNEL_INLINE double compute_pressure(const Gas& gas, double inverse_density) {
  const double* q = gas.values;
  return (kGamma - 1) * (q[4] - 0.5 * inverse_density * (q[1] * q[1] + q[2] * q[2] + q[3] * q[3]));
}

template <typename Input>
KERNEL_INLINE double compute_signal_speed(const Input& u, int i, int j, int k) {
  const Gas gas{{u(i, j, k, 0), u(i, j, k, 1), u(i, j, k, 2), u(i, j, k, 3), u(i, j, k, 4)}};
  const double inverse_density = 1 / gas.values[0];
  return (std::abs(gas.values[1]) + std::abs(gas.values[2]) + std::abs(gas.values[3])) * inverse_density +
         3 * std::sqrt(kGamma * compute_pressure(gas, inverse_density) * inverse_density);
}

KERNEL_INLINE double compute_minmod(double left, double right) {
  return get_max(get_min(left, right), 0.0) + get_min(get_max(left, right), 0.0);
}

template <int Axis>
KERNEL_INLINE Gas compute_physical_flux(const Gas& gas, double& velocity, double& sound_speed) {
  const double inverse_density = 1 / gas.values[0];
  const double pressure = compute_pressure(gas, inverse_density);
  velocity = gas.values[1 + Axis] * inverse_density;
  sound_speed = std::sqrt(kGamma * pressure * inverse_density);
  Gas flux;
#pragma GCC unroll 5
  for (int component = 0; component < kComponentCount; ++component) {
    flux.values[component] = velocity * gas.values[component];
  }
  flux.values[1 + Axis] += pressure;
  flux.values[4] += velocity * pressure;
  return flux;
}

/// Sets `factor` times the flux through the lower face along `Axis` of cell (i, j, k).
template <int Axis, typename Input, typename Output>
KERNEL_INLINE void compute_face_flux(const Input& u, const Output& flux, int i, int j, int k, double factor = 1) {
  constexpr int di = Axis == 0, dj = Axis == 1, dk = Axis == 2;
  Gas left, right;
#pragma GCC unroll 5
  for (int component = 0; component < kComponentCount; ++component) {
    const double a = u(i - 2 * di, j - 2 * dj, k - 2 * dk, component), b = u(i - di, j - dj, k - dk, component);
    const double c = u(i, j, k, component), d = u(i + di, j + dj, k + dk, component);
    left.values[component] = b + 0.5 * compute_minmod(b - a, c - b);
    right.values[component] = c - 0.5 * compute_minmod(c - b, d - c);
  }
  double left_velocity, left_sound_speed, right_velocity, right_sound_speed;
  const Gas left_flux = compute_physical_flux<Axis>(left, left_velocity, left_sound_speed);
  const Gas right_flux = compute_physical_flux<Axis>(right, right_velocity, right_sound_speed);
  const double min_speed = get_min(get_min(left_velocity - left_sound_speed, right_velocity - right_sound_speed), 0.0);
  const double max_speed = get_max(get_max(left_velocity + left_sound_speed, right_velocity + right_sound_speed), 0.0);
  const double scale = factor / (max_speed - min_speed);
#pragma GCC unroll 5
  for (int component = 0; component < kComponentCount; ++component) {
    flux(i, j, k, component) =
        scale * (max_speed * left_flux.values[component] - min_speed * right_flux.values[component] +
                 min_speed * max_speed * (right.values[component] - left.values[component]));
  }
}

/// One stage of Heun's method: (1 - weight) initial + weight (input - dt_over_dx divergence(flux)).
template <typename Input, typename Flux>
KERNEL_INLINE double compute_stage_value(const Input& initial, const Input& input, const Flux& x_flux,
                                         const Flux& y_flux, const Flux& z_flux, double dt_over_dx, double weight,
                                         int i, int j, int k, int component) {
  const double change = (x_flux(i, j, k, component) - x_flux(i + 1, j, k, component)) +
                        (y_flux(i, j, k, component) - y_flux(i, j + 1, k, component)) +
                        (z_flux(i, j, k, component) - z_flux(i, j, k + 1, component));
  return (1 - weight) * initial(i, j, k, component) + weight * (input(i, j, k, component) + dt_over_dx * change);
}

/// The substeps of the stiff source at a point in `step`: ten times as many inside a sphere that crosses the fine
/// levels.
KERNEL_INLINE int count_source_substeps(double x, double y, double z, int step) {
  const double dx = x - (0.3 + 0.02 * step), dy = y - (0.3 + 0.01 * step), dz = z - 0.4;
  return dx * dx + dy * dy + dz * dz < 0.2 * 0.2 ? 80 : 8;
}

/// Radiative cooling against constant heating, by linearly implicit substeps.
template <typename Input>
KERNEL_INLINE double compute_cooled_energy(const Input& u, int i, int j, int k, double dt, int substep_count) {
  const Gas gas{{u(i, j, k, 0), u(i, j, k, 1), u(i, j, k, 2), u(i, j, k, 3), u(i, j, k, 4)}};
  const double initial_pressure = compute_pressure(gas, 1 / gas.values[0]), rate = 20 * dt / substep_count;
  double pressure = initial_pressure;
  for (int substep = 0; substep < substep_count; ++substep)
    pressure = (pressure + rate) / (1 + rate * std::sqrt(pressure));
  return gas.values[4] + (pressure - initial_pressure) / (kGamma - 1);
}

inline constexpr int kRegridInterval = 4;

/// The prescribed refinement of 12 x 6 x 6 root patches after `step` < 60. It moves along x by one level-1 patch per
/// regrid. Its margins satisfy 2:1 balance, so both libraries have the same mesh.
inline bool is_patch_refined(int level, int x, int y, int z, int step) {
  const int shift = step / kRegridInterval;
  if (level == 0) return 2 * x + 1 >= shift && 2 * x < shift + 10 && y >= 1 && y < 5 && z >= 1 && z < 5;
  return level == 1 && x >= shift + 2 && x < shift + 8 && y >= 4 && y < 8 && z >= 4 && z < 8;
}

}  // namespace kernels
