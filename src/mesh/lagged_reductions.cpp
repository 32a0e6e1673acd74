#include "mesh/lagged_reductions.h"

#include <algorithm>
#include <cmath>

#include "mesh/patch_stage.h"

namespace nudge::mesh {
namespace {

/// The exponents that make a lagged result of `op` stricter after a refinement.
const char* describe_usual_exponents(ReductionOperator op) {
  return op == ReductionOperator::kMin
             ? "1 for a CFL timestep, 2 for a diffusive one, or 0 if the result does not fall with the cell size"
             : "-1 for a rate such as speed / cell_size, -2 for a diffusive rate, or 0 if the result does not grow as "
               "the cell size falls";
}

/// The sign of a contribution decides in which direction an exponent scales it, so the declaration cannot be checked.
void check_exponent_has_effect(const ReductionSpec& spec, int exponent, std::span<const double> values) {
  if (spec.lag == 0 || (exponent > 0) == (spec.op == ReductionOperator::kMin)) return;
  const auto value = std::ranges::find_if(values, [](double other) { return other > 0 && std::isfinite(other); });
  if (value == values.end()) return;
  throw Error(fmt::format(
      "the cell_size_exponent {} of the lagged {} '{}' has no effect on the contribution {:g}, so after a refinement "
      "it would give the result of coarser cells; set it to {}",
      exponent, spec.op == ReductionOperator::kMin ? "minimum" : "maximum", spec.name, *value,
      describe_usual_exponents(spec.op)));
}

}  // namespace

std::string describe_missing_exponent(const ReductionSpec& spec, const Operation& awaiting_operation) {
  return fmt::format(
      "reduction '{}' has lag {}, so after a refinement '{}' would get the result of coarser cells; set its "
      "cell_size_exponent: {}",
      spec.name, spec.lag, awaiting_operation.name, describe_usual_exponents(spec.op));
}

void plan_lag_across_regrids(const Program& program, Reduction reduction, ReductionSpec& spec) {
  if (spec.op == ReductionOperator::kSum || spec.cell_size_exponent) return;
  spec.is_refreshed_after_regrid = true;
  const Contributor& last = spec.contributors.back();
  for (const auto& operation : program.operations) {
    if (!contains_handle(operation->accesses.awaited_reductions, reduction)) continue;
    if (last.is_stored && operation->index > last.operation) continue;
    spec.is_refreshed_after_regrid = false;
    if (!program.is_adaptive()) return;
    throw Error(describe_missing_exponent(spec, *operation));
  }
}

void allow_for_refinements(const PatchStage& stage, const ReductionSpec& spec, std::span<double> values) {
  const int exponent = spec.cell_size_exponent.value_or(0);
  if (exponent == 0) return;
  if (stage.program.topology.get_options().max_level > 0) check_exponent_has_effect(spec, exponent, values);
  const int level_count = std::min(stage.program.topology.get_options().max_level - stage.get_location().level,
                                   stage.program.get_regrid_schedule().count_regrids(stage.step, spec.lag));
  for (double& value : values) value = scale_for_refinements(spec, value, level_count);
}

double scale_for_refinements(const ReductionSpec& spec, double value, int level_count) {
  const int exponent = spec.cell_size_exponent.value_or(0) * level_count;
  return exponent == 0 ? value : combine_values(spec.op, value, std::ldexp(value, -exponent));
}

}  // namespace nudge::mesh
