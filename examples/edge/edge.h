// Drift-reduced turbulence in the edge of a tokamak. docs/guide/examples.md has the equations.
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

inline constexpr int kParallelAxis = 1;

struct Grid {
  [[nodiscard]] double get_separatrix_distance(const nudge::mesh::Point& point) const {
    return point[0] - separatrix_fraction * width;
  }
  /// The integral of the shear from the middle of the core to `y`. The radial direction is d/dx - tilt d/dz.
  [[nodiscard]] double get_tilt(double y) const { return shear * (y - 0.5) / (1 - 2 * leg_fraction); }

  double width = 1;                ///< Along x.
  double separatrix_fraction = 1;  ///< Of the width.
  double leg_fraction = 0;         ///< The range of y in each divertor leg.
  GridFunction line_length;        ///< The length of a field line per unit of y, which is also the Jacobian.
  GridFunction curvature;          ///< Positive where it drives the plasma outward.
  double twist_shift = 0;          ///< The displacement along z of a field line on the separatrix in one poloidal turn.
  double shear = 0;                ///< The derivative of that displacement along x.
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
  nudge::mesh::TimeSchedule schedule;
  PlasmaFunction initial_state;
  PlasmaFunction source;
  bool is_source_axisymmetric = false;  ///< It does not depend on z, and is then evaluated in one plane of a patch.
};

/// Reads a file in the format of create_grid.py. Throws nudge::Error if it is invalid.
[[nodiscard]] Grid read_grid(const std::filesystem::path& path);

[[nodiscard]] nudge::mesh::MeshOptions create_mesh_options(const Settings& settings);

/// The fields start with "state" and "potential", and the reductions with "particles" and "particles_added".
[[nodiscard]] nudge::mesh::SimulationBase create_simulation(const Settings& settings);

}  // namespace edge
