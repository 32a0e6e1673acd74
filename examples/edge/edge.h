// Drift-reduced turbulence in the edge of a tokamak. docs/examples.md has the equations.
//
// x is radial and z binormal, both in sound gyroradii. y follows the magnetic field, from 0 at the inner divertor
// target to 1 at the outer one. Times are in inverse ion gyrofrequencies.
#pragma once

#include <nudge/mesh.h>

#include <filesystem>

namespace edge {

enum Component : int { kDensity, kVorticity, kVelocity, kTemperature, kCurrent, kComponentCount };
using Plasma = std::array<double, kComponentCount>;
using PlasmaFunction = std::function<Plasma(const nudge::mesh::Point&)>;
using GridFunction = std::function<double(const nudge::mesh::Point&)>;

struct Grid {
  double width = 1;                ///< Along x.
  double separatrix_fraction = 1;  ///< Of the width.
  double leg_fraction = 0;         ///< The range of y in each divertor leg.
  GridFunction line_length;        ///< The length of a field line per unit of y, which is also the Jacobian.
  GridFunction curvature;          ///< Positive where it drives the plasma outward.
  /// The displacement along z of a closed field line in one poloidal turn. One that varies with x would need the mixed
  /// derivative of magnetic shear in the Laplacian.
  double twist_shift = 0;
};

struct Settings {
  Grid grid;
  double period = 32;  ///< Along z.
  nudge::mesh::Index root_patches{4, 8, 1};
  nudge::mesh::Index patch_shape{8, 4, 32};
  int max_level = 1;
  double refinement_threshold = 0.1;  ///< Of the density's derivative along z.
  double diffusivity = 0.02;
  double conductivity = 500;  ///< Of heat along the field, at a temperature of 1.
  double electron_mass = 0.01;
  double collision_rate = 0.2;
  double background_gradient = 0;  ///< Of the density, in addition to that of the state.
  double cfl_number = 1.4;
  double max_dt = 0.2;
  double solver_tolerance = 1e-5;
  PlasmaFunction initial_state;
  PlasmaFunction source;
};

/// Reads a file in the format of create_grid.py. Throws nudge::Error if it is invalid.
[[nodiscard]] Grid read_grid(const std::filesystem::path& path);

/// The fields start with "state" and "potential", and the reductions with "particles" and "particles_added".
[[nodiscard]] nudge::mesh::SimulationBase create_simulation(const Settings& settings);

}  // namespace edge
