// The 2D Euler equations of an ideal gas: a MUSCL-Hancock scheme with HLLC fluxes.
#pragma once

#include <nudge/mesh.h>

#include <array>
#include <cmath>

namespace shock_tube {

inline constexpr double kHeatCapacityRatio = 1.4;

/// The components of the conserved variables. The primitive ones have velocities and the pressure in their place.
enum Component : int { kDensity, kMomentum, kEnergy = 3, kComponentCount, kVelocity = kMomentum, kPressure = kEnergy };

using GasState = std::array<double, kComponentCount>;

[[nodiscard]] GasState convert_to_conserved(const GasState& primitive);

// These are inline, so that the loops that call them vectorize.
[[nodiscard]] inline GasState read_primitive(const nudge::mesh::InputView& conserved, const nudge::mesh::Index& cell) {
  const double density = conserved(cell, kDensity);
  const double u = conserved(cell, kMomentum) / density;
  const double v = conserved(cell, kMomentum + 1) / density;
  return {density, u, v, (kHeatCapacityRatio - 1) * (conserved(cell, kEnergy) - 0.5 * density * (u * u + v * v))};
}

[[nodiscard]] inline double compute_sound_speed(const GasState& primitive) {
  return std::sqrt(kHeatCapacityRatio * primitive[kPressure] / primitive[kDensity]);
}

/// Sets the fluxes at the middle of a timestep `dt`. Reads two layers of ghost cells, with their corners.
void compute_fluxes(nudge::mesh::Region& region, const nudge::mesh::InputView& conserved, double dt,
                    const nudge::mesh::FluxArrays& fluxes);

}  // namespace shock_tube
