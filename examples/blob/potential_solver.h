// Solves the Poisson equation for the potential by BiCGStab. The Laplacian is not symmetric across refinement levels,
// which rules out conjugate gradients.
#pragma once

#include <nudge/mesh.h>

namespace blob {

/// Each iteration is two kernels, each with one halo exchange and one vector reduction. A kernel forms the new search
/// vector also in its ghost cells, so that no halo has to wait for a reduction.
class PotentialSolver {
 public:
  /// `potential` is zero at walls, and its value is the first guess. `tolerance` bounds the relative residual.
  PotentialSolver(nudge::mesh::SimulationBase& simulation, nudge::mesh::Field potential, double tolerance);

  /// Adds the operations that solve laplacian(potential) = component `component` of `source`.
  void add_solve(nudge::mesh::SimulationBase& simulation, nudge::mesh::Field source, int component) const;

 private:
  void compute_residual(nudge::mesh::Field source, int component, nudge::mesh::Region& region) const;
  [[nodiscard]] bool should_iterate(nudge::mesh::Control& control) const;
  void update_potential(nudge::mesh::Region& region) const;
  void update_direction(nudge::mesh::Region& region) const;
  void update_residual(nudge::mesh::Region& region) const;

  double tolerance_;
  nudge::mesh::Field potential_;
  nudge::mesh::Field shadow_;     ///< The first residual.
  nudge::mesh::Field direction_;  ///< The search direction p, its image v = Ap, and the residual r.
  nudge::mesh::Field half_step_;  ///< The intermediate residual s, and its image t = As.
  nudge::mesh::Reduction direction_product_;
  nudge::mesh::Reduction residual_products_;
  nudge::mesh::Scalar rho_;
  nudge::mesh::Scalar alpha_;
  nudge::mesh::Scalar beta_;
  nudge::mesh::Scalar omega_;
  nudge::mesh::Scalar target_norm_;
  nudge::mesh::Scalar iteration_total_;
};

}  // namespace blob
