#include "implicit/implicit_step.h"

#include <cmath>
#include <random>

namespace nudge::mesh {
namespace {

constexpr std::uint64_t kMaxNewtonIterationCount = 10;
/// GMRES cannot reduce a residual by more, whatever it reports.
constexpr double kMinResidualReduction = 1e-14;

}  // namespace

int ImplicitStep::count_vectors() const { return problem_.explicit_rate ? kEmbeddedChange + 1 : kExplicitRates; }

Request ImplicitStep::start_method(Workspace& workspace, const TaskContext& task, const GlobalState& globals) const {
  std::ignore = view_field(program_.fields[problem_.state.index], task.read_block(get_current_block(problem_.state)));
  auto& state = workspace.get_state<State>();
  state.stage_time = state.time = globals.get_scalar(problem_.time);
  state.next_dt = globals.get_scalar(problem_.dt);
  check_positive(name_, "the scalar dt", state.next_dt);
  state.max_dt = problem_.max_dt ? problem_.max_dt(globals) : std::numeric_limits<double>::infinity();
  const double duration = problem_.duration ? problem_.duration(globals) : std::numeric_limits<double>::max();
  if (duration == 0 || (state.max_dt == 0 && !problem_.duration)) return Request::kFinish;
  if (state.max_dt == 0) {
    throw Error(
        fmt::format("max_dt of '{}' is 0, so it cannot advance by its duration of {}. If max_dt is a reduction "
                    "with a lag, give that a positive initial_value",
                    name_, duration));
  }
  check_positive(name_, "max_dt", std::min(state.max_dt, 1.0));
  check_positive(name_, "duration", duration);
  state.end_time = state.time + duration;
  state.remaining_time = duration;
  return begin_step(workspace);
}

std::vector<double> ImplicitStep::measure_values(Workspace& workspace, std::span<const double> values) const {
  const auto& state = workspace.get_state<State>();
  const std::span<double> residual = workspace.get_vector(kResidualVector);
  if (state.phase == Phase::kExplicitRate || state.phase == Phase::kFirstRate) {
    const int rates = state.phase == Phase::kFirstRate ? kImplicitRates : kExplicitRates;
    std::ranges::copy(values, workspace.get_vector(rates + static_cast<int>(state.stage)).begin());
    return {static_cast<double>(std::ranges::count_if(values, [](double value) { return !std::isfinite(value); }))};
  }
  if (is_probe(state.phase)) {
    const int rates = state.phase == Phase::kExplicitTimeProbe ? kExplicitRates : kImplicitRates;
    std::ranges::transform(values, workspace.get_vector(rates), residual.begin(), std::minus());
    std::ranges::transform(residual, workspace.get_vector(kScaleVector), residual.begin(), std::divides());
  } else if (state.phase == Phase::kNewton) {
    std::ranges::copy(values, workspace.get_vector(kOperatorValue).begin());
    const std::span<const double> known = workspace.get_vector(kKnownPart),
                                  iterate = workspace.get_vector(kIterateVector),
                                  scale = workspace.get_vector(kScaleVector);
    const double factor = kDiagonal * state.dt;
    for (std::size_t index = 0; index < residual.size(); ++index)
      residual[index] = (known[index] - iterate[index] + factor * values[index]) / scale[index];
  }
  const std::span<const double> update = workspace.get_vector(kUpdateVector);
  std::vector sums{static_cast<double>(residual.size()), compute_inner_product(residual, residual),
                   compute_inner_product(update, update)};
  if (state.phase == Phase::kError && !state.has_first_estimate) {
    const StageProducts products = compute_stage_products(workspace);
    std::ranges::copy(products.get_terms(), std::back_inserter(sums));
  }
  return sums;
}

Request ImplicitStep::apply_sums(Workspace& workspace, std::span<const double> sums) const {
  auto& state = workspace.get_state<State>();
  if (state.phase == Phase::kExplicitRate || state.phase == Phase::kFirstRate) return apply_rates(workspace, sums[0]);
  state.unit_norm = std::sqrt(sums[0]);
  const double residual_norm = std::sqrt(sums[1] / sums[0]);
  const double update_norm = std::sqrt(sums[2] / sums[0]);
  if (state.phase == Phase::kNewton) return test_newton_iterate(workspace, residual_norm, update_norm);
  if (state.phase == Phase::kNoiseProbe) {
    state.rate_noise = std::isfinite(residual_norm) ? residual_norm : 0;
    std::ranges::copy(workspace.get_vector(kStartValue), workspace.get_vector(kIterateVector).begin());
    return end_stage(workspace);
  }
  if (is_probe(state.phase)) return apply_time_probe(workspace, sums[1]);
  if (state.phase == Phase::kEmbeddedStage) return solve_embedded_stage(workspace, residual_norm);
  if (state.phase == Phase::kFilteredError)
    return apply_estimate(workspace, update_norm + workspace.control.gmres.residual_norm / state.unit_norm);
  if (!state.has_first_estimate) {
    const StageProducts products(sums.subspan(3));
    state.growth = products.estimate_growth();
    state.image_square = products.get_last_image_square();
  }
  if (residual_norm <= std::max(kMaxUnfilteredError, state.first_estimate) || !std::isfinite(residual_norm))
    return apply_estimate(workspace, residual_norm);
  // The estimate grows with the stiffness of a component, while its true error decays. The stage's matrix undoes
  // that.
  state.phase = Phase::kFilteredError;
  return start_linear_solve(workspace, residual_norm, kNewtonTolerance);
}

Request ImplicitStep::apply_update(Workspace& workspace) const {
  auto& state = workspace.get_state<State>();
  if (state.phase == Phase::kFilteredError) return Request::kMeasure;
  if (std::isnan(workspace.control.gmres.residual_norm)) return reject_step(workspace, 0.25);
  if (state.phase == Phase::kEmbeddedStage) return evaluate_embedded_stage(workspace);
  const std::span<double> iterate = workspace.get_vector(kIterateVector);
  const std::span<const double> update = workspace.get_vector(kUpdateVector),
                                scale = workspace.get_vector(kScaleVector);
  for (std::size_t index = 0; index < iterate.size(); ++index) iterate[index] += scale[index] * update[index];
  ++state.counts[kNewtonIterations];
  return Request::kApplyOperator;
}

bool ImplicitStep::is_trial(const Workspace& workspace) const {
  const auto& state = workspace.get_state<State>();
  return (state.stage > 0 || state.phase == Phase::kNoiseProbe) && state.rejection_count + 1 < kMaxRejectionCount;
}

void ImplicitStep::set_scalars(ConstBytes state_bytes, std::span<double> scalars) const {
  const State& state = view_as<State>(state_bytes).front();
  scalars[problem_.time.index] = state.stage_time;
  scalars[problem_.dt.index] = state.next_dt;
  if (factor_) scalars[factor_->index] = kDiagonal * state.dt;
}

std::vector<double> ImplicitStep::list_counts(const Workspace& workspace) const {
  const auto& counts = workspace.get_state<State>().counts;
  std::vector<double> values(counts.begin(), counts.end());
  values[kKrylovIterations] = static_cast<double>(workspace.control.krylov_iteration_count);
  return values;
}

bool ImplicitStep::is_probe(Phase phase) {
  return phase == Phase::kNoiseProbe || phase == Phase::kImplicitTimeProbe || phase == Phase::kExplicitTimeProbe;
}

Request ImplicitStep::begin_step(Workspace& workspace) const {
  auto& state = workspace.get_state<State>();
  state.stage = state.rejection_count = 0;
  state.errors = {};
  const std::span<const double> iterate = workspace.get_vector(kIterateVector);
  std::ranges::copy(iterate, workspace.get_vector(kStartValue).begin());
  const std::span<double> scale = workspace.get_vector(kScaleVector);
  const std::size_t part_size = scale.size() / problem_.absolute_tolerance.size();
  for (std::size_t index = 0; const double tolerance : problem_.absolute_tolerance) {
    for (const std::size_t end = index + part_size; index < end; ++index)
      scale[index] = problem_.relative_tolerance * std::abs(iterate[index]) + tolerance;
  }
  state.phase = Phase::kFirstRate;
  return Request::kApplyOperator;
}

Request ImplicitStep::apply_rates(Workspace& workspace, double non_finite_count) const {
  auto& state = workspace.get_state<State>();
  if (non_finite_count > 0 && state.stage == 0) {
    throw Error(fmt::format("the {} of '{}' has {} values that are not finite at the start of a step, at the time {}",
                            state.phase == Phase::kFirstRate ? "implicit_rate" : "explicit_rate", name_,
                            non_finite_count, state.time));
  }
  if (non_finite_count > 0) return reject_step(workspace, 0.25);
  if (state.phase == Phase::kExplicitRate) return begin_next_stage(workspace);
  return problem_.precondition ? probe_noise(workspace) : end_stage(workspace);
}

Request ImplicitStep::probe_noise(Workspace& workspace) {
  std::minstd_rand generator;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the result must be reproducible.
  for (double& value : workspace.get_vector(kIterateVector)) value *= generator() % 2 == 0 ? 1 : 1 - 0x1p-50;
  workspace.get_state<State>().phase = Phase::kNoiseProbe;
  return Request::kApplyOperator;
}

Request ImplicitStep::end_stage(Workspace& workspace) const {
  if (!problem_.explicit_rate) return begin_next_stage(workspace);
  auto& state = workspace.get_state<State>();
  state.phase = state.stage < 2 ? Phase::kExplicitRate : Phase::kEmbeddedStage;
  if (state.stage < 2) return Request::kApplyExplicit;
  set_residual(workspace, 2, {}, kEmbeddedWeights);
  return Request::kMeasure;
}

void ImplicitStep::add_rates(const Workspace& workspace, std::span<double> target, std::uint64_t stage_count,
                             const StageWeights& implicit_weights, const StageWeights& explicit_weights) const {
  const auto add_rate = [&](int vector, double weight) {
    add_multiple(weight * workspace.get_state<State>().dt, workspace.get_vector(vector), target.data());
  };
  for (int stage = 0; std::cmp_less(stage, stage_count); ++stage) {
    add_rate(kImplicitRates + stage, implicit_weights[stage]);
    if (problem_.explicit_rate) add_rate(kExplicitRates + stage, explicit_weights[stage]);
  }
}

Request ImplicitStep::begin_next_stage(Workspace& workspace) const {
  auto& state = workspace.get_state<State>();
  if (state.stage == 2) return estimate_error(workspace);
  if (state.stage == 0) {
    state.dt = std::min(state.next_dt, state.max_dt);
    // Two equal steps, and not a full one and a tiny one.
    if (2 * state.dt > state.remaining_time)
      state.dt = state.remaining_time / (state.dt >= state.remaining_time ? 1 : 2);
  }
  ++state.stage;
  state.stage_time = state.time + kStageTimes[state.stage] * state.dt;
  std::ranges::copy(workspace.get_vector(kStartValue), workspace.get_vector(kKnownPart).begin());
  add_rates(workspace, workspace.get_vector(kKnownPart), state.stage, kImplicitTable[state.stage],
            kExplicitTable[state.stage]);
  workspace.control.residuals = {};
  state.phase = Phase::kNewton;
  return Request::kApplyOperator;
}

Request ImplicitStep::start_linear_solve(Workspace& workspace, double residual_norm, double target_norm) const {
  const auto& state = workspace.get_state<State>();
  // About a millionth of the state.
  Linearization linearization{1, -kDiagonal * state.dt, std::min(1e-6 / problem_.relative_tolerance, 100.0)};
  // A preconditioner's results are smooth, so their images are small. Those must outweigh the rounding errors, which
  // the stiffness multiplies.
  const double noise = std::min(kDiagonal * state.dt * state.rate_noise, 0.1 / problem_.relative_tolerance);
  linearization.perturbation = std::max(linearization.perturbation, noise);
  linearization.min_direction_norm =
      std::max(linearization.min_direction_norm, 0.3 * noise / linearization.perturbation);
  linearization.perturbation *= state.unit_norm;
  return workspace.start_cycle(linearization, residual_norm * state.unit_norm, target_norm * state.unit_norm);
}

Request ImplicitStep::test_newton_iterate(Workspace& workspace, double residual_norm, double update_norm) const {
  auto& state = workspace.get_state<State>();
  NormHistory& residuals = workspace.control.residuals;
  const GmresProgress& cycle = workspace.control.gmres;
  const bool has_iterated = residuals.count > 0;
  const bool has_stalled = has_iterated && residual_norm > 0.5 * residuals.get_latest();
  residuals.add_norm(residual_norm);
  if (!std::isfinite(residual_norm)) return reject_step(workspace, 0.25);
  // In a very stiff problem, the rounding of the iterate alone leaves a large residual.
  // The update bounds the error only if the linear solve has left no residual that matters.
  const bool is_at_rounding = has_stalled && update_norm <= kLinearTolerance &&
                              cycle.residual_norm <= cycle.target_norm &&
                              cycle.target_norm <= kLinearTolerance * state.unit_norm &&
                              kMinResidualReduction * residual_norm <= kLinearTolerance;
  // Without one iteration, a slow solution would never change.
  if (residual_norm == 0 || (has_iterated && residual_norm <= kNewtonTolerance) || is_at_rounding) {
    // The rate itself would multiply the error of the iterate by the stiffness.
    std::ranges::transform(
        workspace.get_vector(kIterateVector), workspace.get_vector(kKnownPart),
        workspace.get_vector(kImplicitRates + static_cast<int>(state.stage)).begin(),
        [factor = kDiagonal * state.dt](double iterate, double known) { return (iterate - known) / factor; });
    if (state.stage == 1)
      std::ranges::copy(workspace.get_vector(kOperatorValue), workspace.get_vector(kSecondStageRate).begin());
    return end_stage(workspace);
  }
  // Such a residual can rise without divergence, and hides the rest from a solve to a relative tolerance.
  state.has_noisy_residual = has_iterated && (state.has_noisy_residual || update_norm <= kLinearTolerance);
  const bool is_diverging = residuals.count > 2 && residual_norm > residuals.norms[0] && !state.has_noisy_residual;
  if (residuals.count > kMaxNewtonIterationCount || is_diverging) return reject_step(workspace, 0.25);
  const double min_target = state.has_noisy_residual ? 0 : 1e-4 * residual_norm;
  return start_linear_solve(workspace, residual_norm,
                            std::max(min_target, kLinearTolerance * std::min(residual_norm, 1.0)));
}

ControlBuilder SimulationBase::add_implicit_step(const std::string& name, const ImplicitProblem& problem) {
  if (problem.state.index >= program_->fields.size() ||
      std::max(problem.time.index, problem.dt.index) >= program_->scalars.size() ||
      problem.time.index == problem.dt.index) {
    throw Error(fmt::format("'{}' needs a state and two different scalars, time and dt, of this simulation", name));
  }
  check_positive(name, "relative_tolerance", problem.relative_tolerance);
  for (const double tolerance : problem.absolute_tolerance) check_positive(name, "absolute_tolerance", tolerance);
  const int component_count = program_->fields[problem.state.index].component_count;
  if (const auto count = std::ssize(problem.absolute_tolerance); count != 1 && count != component_count)
    throw Error(fmt::format("'{}' has {} absolute tolerances, but needs 1 or {}", name, count, component_count));
  program_->scalars[problem.time.index].implicit_step = name;
  program_->scalars[problem.time.index].is_restored_by_retry |= program_->open_scope.is_in_retry;
  IterationOptions options{.name = name,
                           .unknown = problem.state,
                           .apply_operator = problem.implicit_rate,
                           .apply_explicit = problem.explicit_rate,
                           .absolute_tolerances = problem.absolute_tolerance,
                           .restart_length = problem.restart_length,
                           .counts = problem.counts,
                           .count_size = kImplicitCountSize};
  std::optional<Scalar> factor;
  if (problem.precondition) {
    factor = add_scalar(name + "_factor");
    options.precondition = [&](Field input, Field output) { problem.precondition(input, output, *factor); };
  }
  return ControlBuilder(
      add_iteration_loop(*this, *program_, options, std::make_unique<ImplicitStep>(*program_, name, problem, factor)));
}

}  // namespace nudge::mesh
