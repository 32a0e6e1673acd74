// The error estimates of an implicit step, and the choice of its dt.
#include <cmath>

#include "implicit/implicit_step.h"

namespace nudge::mesh {
namespace {

/// Of dt times the eigenvalue of a growing mode.
constexpr double kMaxGrowth = 0.35;
constexpr double kMaxForcingSquareShare = 1e-4;
constexpr double kMaxStepRatio = 5;
/// dt grows without a bound at a steady state. This keeps the time and the squares of dt times a rate finite.
constexpr double kMaxAutomaticDt = 1e100;

double compute_step_ratio(double error) { return std::isfinite(error) ? 0.9 / std::cbrt(std::max(error, 1e-9)) : 0; }

}  // namespace

void ImplicitStep::set_residual(const Workspace& workspace, std::uint64_t stage_count,
                                const StageWeights& implicit_weights, const StageWeights& explicit_weights) const {
  const std::span<double> residual = workspace.get_vector(kResidualVector);
  std::ranges::fill(residual, 0.0);
  add_rates(workspace, residual, stage_count, implicit_weights, explicit_weights);
  std::ranges::transform(residual, workspace.get_vector(kScaleVector), residual.begin(), std::divides());
}

Request ImplicitStep::solve_embedded_stage(Workspace& workspace, double residual_norm) const {
  if (!std::isfinite(residual_norm)) return reject_step(workspace, 0.25);
  if (residual_norm > 0)
    return start_linear_solve(workspace, residual_norm, kMaxUnfilteredError * std::min(residual_norm, 1.0));
  std::ranges::fill(workspace.get_vector(kUpdateVector), 0.0);
  return evaluate_embedded_stage(workspace);
}

Request ImplicitStep::evaluate_embedded_stage(Workspace& workspace) const {
  const std::span<double> iterate = workspace.get_vector(kIterateVector);
  const std::span<const double> update = workspace.get_vector(kUpdateVector),
                                scale = workspace.get_vector(kScaleVector);
  std::ranges::copy(iterate, workspace.get_vector(kKnownPart).begin());
  std::ranges::copy(update, workspace.get_vector(kEmbeddedChange).begin());
  for (std::size_t index = 0; index < iterate.size(); ++index) iterate[index] += scale[index] * update[index];
  workspace.get_state<State>().phase = Phase::kExplicitRate;
  return Request::kApplyExplicit;
}

std::vector<double> ImplicitStep::compute_embedded_rate_change(const Workspace& workspace) const {
  std::vector<double> change(workspace.vector_size);
  add_rates(workspace, change, 2, {}, kEmbeddedWeights);
  const std::span<const double> update = workspace.get_vector(kEmbeddedChange),
                                scale = workspace.get_vector(kScaleVector);
  for (std::size_t index = 0; index < change.size(); ++index)
    change[index] = (update[index] - change[index] / scale[index]) / kDiagonal;
  return change;
}

StageProducts ImplicitStep::compute_stage_products(const Workspace& workspace) const {
  const double dt = workspace.get_state<State>().dt;
  std::vector<double> second_change(workspace.vector_size);
  add_rates(workspace, second_change, 2, kImplicitTable[1], kExplicitTable[1]);
  const std::vector<double> rate_change =
      problem_.explicit_rate ? compute_embedded_rate_change(workspace) : std::vector<double>();
  StageProducts products;
  for (std::size_t index = 0; index < workspace.vector_size; ++index) {
    const auto get_value = [&](int vector) { return workspace.get_vector(vector)[index]; };
    const double weight = 1 / get_value(kScaleVector);
    const auto subtract = [&](int vector, int base) { return weight * (get_value(vector) - get_value(base)); };
    std::array vectors{weight * second_change[index], subtract(kIterateVector, kStartValue),
                       dt * subtract(kSecondStageRate, kImplicitRates), dt * subtract(kOperatorValue, kImplicitRates)};
    if (problem_.explicit_rate) {
      vectors[1] += get_value(kEmbeddedChange);
      vectors[2] += dt * subtract(kExplicitRates + 1, kExplicitRates);
      vectors[3] += dt * subtract(kExplicitRates + 2, kExplicitRates) + rate_change[index];
    }
    products.add_unknown(vectors, weight * get_value(kStartValue));
  }
  return products;
}

Request ImplicitStep::estimate_error(Workspace& workspace) const {
  if (problem_.explicit_rate)
    std::ranges::copy(workspace.get_vector(kKnownPart), workspace.get_vector(kIterateVector).begin());
  StageWeights implicit_weights{};
  StageWeights explicit_weights{};
  std::ranges::transform(kImplicitTable[2], kThirdOrderWeights, implicit_weights.begin(), std::minus());
  std::ranges::transform(kExplicitTable[2], kThirdOrderWeights, explicit_weights.begin(), std::minus());
  set_residual(workspace, 3, implicit_weights, explicit_weights);
  auto& state = workspace.get_state<State>();
  state.phase = Phase::kError;
  state.has_first_estimate = 0;
  state.first_estimate = 0;
  return Request::kMeasure;
}

Request ImplicitStep::apply_estimate(Workspace& workspace, double error) const {
  auto& state = workspace.get_state<State>();
  if (state.has_first_estimate || !problem_.explicit_rate || !(error <= 1))
    return judge_step(workspace, std::max(error, state.first_estimate));
  add_multiple(-kThirdOrderWeights[2], compute_embedded_rate_change(workspace),
               workspace.get_vector(kResidualVector).data());
  state.phase = Phase::kError;
  state.has_first_estimate = 1;
  state.first_estimate = error;
  return Request::kMeasure;
}

Request ImplicitStep::judge_step(Workspace& workspace, double error) const {
  auto& state = workspace.get_state<State>();
  state.errors.add_norm(error);
  const double factor = compute_step_ratio(error);
  if (!(error <= 1)) return reject_step(workspace, std::max(factor, 0.1));
  if (state.growth * std::min(factor, kMaxStepRatio) <= kMaxGrowth) return accept_step(workspace);
  // A rate that depends on the time can look like a growing mode. So evaluate the first stage at the last one's time.
  std::ranges::copy(workspace.get_vector(kIterateVector), workspace.get_vector(kKnownPart).begin());
  std::ranges::copy(workspace.get_vector(kStartValue), workspace.get_vector(kIterateVector).begin());
  state.phase = Phase::kImplicitTimeProbe;
  return Request::kApplyOperator;
}

Request ImplicitStep::apply_time_probe(Workspace& workspace, double change_square) const {
  auto& state = workspace.get_state<State>();
  if (!(state.dt * state.dt * change_square <= kMaxForcingSquareShare * state.image_square)) state.growth = 0;
  if (state.growth > 0 && problem_.explicit_rate && state.phase == Phase::kImplicitTimeProbe) {
    state.phase = Phase::kExplicitTimeProbe;
    return Request::kApplyExplicit;
  }
  // The estimate can be wrong in a stiff problem, so it shortens no step but the user's first guess.
  if (state.growth > 4 * kMaxGrowth && state.next_dt == program_.scalars[problem_.dt.index].initial_value)
    return reject_step(workspace, std::max(kMaxGrowth / state.growth, 1e-6));
  std::ranges::copy(workspace.get_vector(kKnownPart), workspace.get_vector(kIterateVector).begin());
  return accept_step(workspace);
}

Request ImplicitStep::accept_step(Workspace& workspace) const {
  auto& state = workspace.get_state<State>();
  const double max_ratio =
      std::min(state.rejection_count > 0 ? 1 : kMaxStepRatio, kMaxGrowth / std::max(state.growth, 1e-3));
  // A step that a limit has shortened says nothing against the longer one.
  state.next_dt = std::min(compute_step_ratio(state.errors.get_latest()) * state.dt,
                           std::max(state.next_dt, std::min(max_ratio * state.dt, kMaxAutomaticDt)));
  ++state.counts[kAcceptedSteps];
  state.remaining_time -= state.dt;
  state.stage_time = state.time = state.remaining_time == 0 ? state.end_time : state.time + state.dt;
  return problem_.duration && state.remaining_time > 0 ? begin_step(workspace) : Request::kFinish;
}

Request ImplicitStep::reject_step(Workspace& workspace, double factor) const {
  auto& state = workspace.get_state<State>();
  ++state.counts[kRejectedSteps];
  state.next_dt = factor * state.dt;
  if (++state.rejection_count == kMaxRejectionCount || state.time + state.next_dt == state.time) {
    throw Error(fmt::format(
        "'{}' has found no acceptable step at the time {} in {} attempts, down to dt = {:.3g}. In units of the "
        "tolerance, the last Newton residuals were {}, the last linear residual was {:.3g}, and the error estimates "
        "were {}. Check that the rates are finite and continuous, and that the preconditioner suits them",
        name_, state.time, state.rejection_count, state.dt, workspace.control.residuals.format_norms(),
        workspace.control.gmres.residual_norm / state.unit_norm,
        state.errors.count > 0 ? state.errors.format_norms() : "never reached"));
  }
  std::ranges::copy(workspace.get_vector(kStartValue), workspace.get_vector(kIterateVector).begin());
  state.stage = 0;
  return begin_next_stage(workspace);
}

}  // namespace nudge::mesh
