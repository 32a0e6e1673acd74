// A lagged minimum or maximum can outlive its mesh: a timestep limit of coarse cells is too large for their children.
#pragma once

#include <span>
#include <string>

#include "mesh/reductions.h"

namespace nudge::mesh {

/// Sets is_refreshed_after_regrid of a lagged reduction. Throws Error if it needs a cell_size_exponent instead.
void plan_lag_across_regrids(const Program& program, Reduction reduction, ReductionSpec& spec);
[[nodiscard]] std::string describe_missing_exponent(const ReductionSpec& spec, const Operation& awaiting_operation);

/// Scales a patch's contribution for its refinements before a later step uses the result. Throws Error if the sign of
/// cell_size_exponent has no effect on it.
void allow_for_refinements(const PatchStage& stage, const ReductionSpec& spec, std::span<double> values);
/// The stricter of the limit `value` and its equivalent after `level_count` refinements. See cell_size_exponent.
[[nodiscard]] double scale_for_refinements(const ReductionSpec& spec, double value, int level_count);

}  // namespace nudge::mesh
