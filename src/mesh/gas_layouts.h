// The pressure of a fast gas is a small difference of its components that no linear fit shows. So components that could
// be those of a gas get their own limiters only where that keeps the pressure.
// See journal/bugs/mesh/sheared-gas-loses-pressure.md.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "mesh/cell_reconstruction.h"

namespace nudge::mesh {

/// The total energy of a cell, and its terms m^2 / (2 rho) and B^2 / 2.
struct GasEnergies {
  double total = 0;
  double kinetic = 0;
  double magnetic = 0;
};

/// The roles of the components in a gas. The densities and the energy count by their magnitudes, so that a reflection,
/// which negates components, changes no layout.
struct GasLayout {
  /// Of the components at multiples of `stride` from `cell`.
  [[nodiscard]] GasEnergies compute_energies(const double* cell, std::ptrdiff_t stride) const;
  [[nodiscard]] double compute_internal_energy(const GasEnergies& energies) const {
    return energies.total - (kinetic_factor * energies.kinetic + magnetic_factor * energies.magnetic);
  }

  int energy = 0;
  unsigned density_mask = 0;  ///< One bit per component.
  unsigned momentum_mask = 0;
  unsigned magnetic_mask = 0;
  double kinetic_factor = 1;   ///< Such as the mass of a particle, if the densities count particles.
  double magnetic_factor = 1;  ///< Such as 1 / mu_0.
  ValueRange range{0};         ///< Of the internal energy of the coarse cells.
};

/// The layouts whose densities and energy have one sign in `box`, and whose internal energy is nowhere negative. Their
/// factors are 1, or those that fit the total energy.
[[nodiscard]] std::vector<GasLayout> find_gas_layouts(const FieldSpec& field, const InputView& values, const Box& box);

/// Replaces components of `cell` by those of `common`, which has the common limiter, until in each of `layouts` no
/// internal energy is clearly outside both its range and that in `common`. Rough ones go first, if they are
/// unrelated by `traits`.
void restore_pressure(std::span<const GasLayout> layouts, std::span<const ComponentTraits> traits,
                      std::span<const CellReconstruction> common, int child_count, const ChildWeights* weights,
                      std::span<CellReconstruction> cell);

}  // namespace nudge::mesh
