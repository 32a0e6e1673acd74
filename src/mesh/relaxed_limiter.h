// Prolongation::kLimited has kinks at every extremum and in every uniform region, on which Newton's method stalls. So
// the ghost cells of an implicit rate are those of kQuadratic where the two differ little, and limited at a jump.
// See journal/bugs/solvers/implicit-step-overshoot.md.
#pragma once

#include "mesh/prolongation.h"

namespace nudge::mesh {

struct RelaxedLimiter {
  FieldSpec limited_spec;
  FieldSpec quadratic_spec;
  std::vector<double> absolute_tolerances;  ///< One, or one per component.
};

/// Has no effect unless `field` has Prolongation::kLimited.
void relax_limiter(FieldSpec& field, std::vector<double> absolute_tolerances);
/// As prolong_values.
void prolong_relaxed(const RelaxedLimiter& limiter, const CoarsePatch& coarse, const OutputView& target,
                     const Box& box);

}  // namespace nudge::mesh
