// A blob of plasma crosses the scrape-off layer. In dimensionless form, with x radial and y poloidal:
//
//   dn/dt + v . grad n = D laplacian n
//   dw/dt + v . grad w = D laplacian w - dn/dy + sigma phi
//   laplacian phi = w,   v = (-dphi/dy, dphi/dx)
//
// n is the density perturbation, w the vorticity and phi the potential. -dn/dy is the curvature drive, and sigma phi
// the current lost through the sheaths. The domain is a square with walls in x, and is periodic in y.
#pragma once

#include <nudge/mesh.h>

#include <array>
#include <functional>
#include <limits>

namespace blob {

enum Component : int { kDensity, kVorticity, kComponentCount };

/// The elements of the first reduction: integrals over the state at the start of each step. Their ratio is the blob's
/// radial centre-of-mass velocity.
enum Moment : int { kMass, kRadialFlux, kMomentCount };

using PlasmaState = std::array<double, kComponentCount>;
using PlasmaFunction = std::function<PlasmaState(double x, double y, double time)>;

struct Settings {
  int root_patch_count = 4;  ///< Along each axis.
  int patch_cells = 16;
  int max_level = 2;
  double refinement_threshold = 0.02;  ///< On the jump of density between two cells.
  double domain_size = 20;
  double diffusivity = 0.01;
  double sheath_conductivity = 0;
  double cfl_number = 0.6;
  double max_dt = 0.1;
  nudge::mesh::TimeSchedule schedule;
  double solver_tolerance = 1e-5;
  int guess_history = 2;
  PlasmaFunction initial_state;
  PlasmaFunction source;  ///< Optional. Added to the right-hand sides.
};

/// A Gaussian density without vorticity, centred in y and at 0.3 of the domain in x.
[[nodiscard]] PlasmaFunction create_gaussian_blob(double amplitude, double radius, double domain_size);

/// Its first field holds the state, and its first scalar the time.
[[nodiscard]] nudge::mesh::Simulation<2> create_simulation(const Settings& settings);

}  // namespace blob
