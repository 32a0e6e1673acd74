// The arguments of Krylov solves and implicit steps. See docs/guide/implicit.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "nudge/mesh_kernel.h"

namespace nudge::mesh {

/// Adds the kernels, flux updates or solves that compute `output` from `input`. Called once, immediately. Both are
/// temporary fields of the library with the components of the unknown field, and `output` starts as zero.
using FieldMap = std::function<void(Field input, Field output)>;

/// A u = f for all components of a cell field u, by flexible GMRES.
struct KrylovProblem {
  Field solution;  ///< u. Its values are the initial guess.
  Field source;    ///< f.
  /// A, which must be linear apart from the walls' values. Its input has the ghost cells and walls of u.
  FieldMap apply_operator;
  /// Optional. An approximate inverse of A, which need not be linear. Its output has the walls of u without their
  /// constant terms.
  FieldMap precondition;
  double tolerance = 1e-10;                  ///< Of the residual's L2 norm, relative to that of the residual of u = 0.
  int max_iteration_count = 1000;            ///< The step fails if the tolerance is not reached by then.
  int restart_length = 30;                   ///< The largest basis, up to 255.
  std::optional<Reduction> iteration_count;  ///< A maximum, to which the solve contributes its number of iterations.
};

/// The elements of ImplicitProblem::counts.
enum ImplicitCount : int { kAcceptedSteps, kRejectedSteps, kNewtonIterations, kKrylovIterations, kImplicitCountSize };

/// du/dt = implicit_rate(t, u) + explicit_rate(t, u) for all components of a cell field u.
struct ImplicitProblem {
  Field state;  ///< u.
  Scalar time;  ///< t. The rates see the time of their stage in it.
  Scalar dt;    ///< The step size to try first, above 0. It is left at the one to try next.
  FieldMap implicit_rate;
  FieldMap explicit_rate;  ///< Optional.
  /// Optional. As in KrylovProblem, for the matrix 1 - factor * d(implicit_rate)/du.
  std::function<void(Field input, Field output, Scalar factor)> precondition;
  /// A step is accepted if the root mean square of error / (relative_tolerance |u| + absolute_tolerance) is at most 1.
  double relative_tolerance = 1e-4;
  std::vector<double> absolute_tolerance = std::vector<double>(1, 1e-8);  ///< One, or one for each component.
  /// Optional, such as the CFL limit of the explicit rate. The reductions that this and `duration` read need awaits.
  std::function<double(const GlobalState&)> max_dt;
  /// If set, the time advances by exactly this much, in as many steps as needed. Otherwise it advances by one step.
  std::function<double(const GlobalState&)> duration;
  int restart_length = 30;
  std::optional<Reduction> counts;  ///< A maximum of size kImplicitCountSize.
};

}  // namespace nudge::mesh
