// add_implicit_step: TR-BDF2 with an explicit companion, Newton's method for its stages, and the control of the step
// size. See journal/implicit-steps.md.
#include <cmath>
#include <numbers>

#include "implicit/iterative_method.h"

namespace nudge::mesh {
namespace {

// The last stage is the result, so both tables end with their weights.
constexpr double kDiagonal = 1 - 1 / std::numbers::sqrt2;
constexpr double kOuterWeight = std::numbers::sqrt2 / 4;
using StageWeights = std::array<double, 3>;
constexpr StageWeights kStageTimes{0, 2 * kDiagonal, 1};
constexpr std::array<StageWeights, 3> kImplicitTable{
    {{}, {kDiagonal, kDiagonal}, {kOuterWeight, kOuterWeight, kDiagonal}}};
constexpr std::array<StageWeights, 3> kExplicitTable{{{}, {2 * kDiagonal}, {1 - 0.25 / kDiagonal, 0.25 / kDiagonal}}};
constexpr StageWeights kThirdOrderWeights{(1 - kOuterWeight) / 3, kOuterWeight + 1.0 / 3, kDiagonal / 3};
/// The third-order weights see only this share of the explicit table's error in a linear problem.
constexpr double kExplicitErrorShare = kDiagonal;

// In the norm in which a step may have an error of 1.
constexpr double kNewtonTolerance = 0.03;
constexpr double kLinearTolerance = 0.01;
constexpr double kMaxUnfilteredError = 0.1;
constexpr std::uint64_t kMaxNewtonIterationCount = 10;
constexpr std::uint64_t kMaxRejectionCount = 30;

class ImplicitStep final : public IterativeMethod {
 public:
  ImplicitStep(const Program& program, std::string name, ImplicitProblem problem, std::optional<Scalar> factor)
      : program_(program), name_(std::move(name)), problem_(std::move(problem)), factor_(factor) {}

  [[nodiscard]] int count_vectors() const override { return kExplicitRates + (problem_.explicit_rate ? 3 : 0); }
  [[nodiscard]] std::size_t get_state_bytes() const override { return sizeof(State); }

  [[nodiscard]] Request start_method(Workspace& workspace, const TaskContext& task,
                                     const GlobalState& globals) const override {
    std::ignore = view_field(program_.fields[problem_.state.index], task.read_block(get_current_block(problem_.state)));
    auto& state = workspace.get_state<State>();
    state.stage_time = state.time = globals.get_scalar(problem_.time);
    state.next_dt = globals.get_scalar(problem_.dt);
    check_positive(name_, "the scalar dt", state.next_dt);
    state.max_dt = problem_.max_dt ? problem_.max_dt(globals) : std::numeric_limits<double>::infinity();
    const double duration = problem_.duration ? problem_.duration(globals) : std::numeric_limits<double>::max();
    if (duration == 0 || state.max_dt == 0) return Request::kFinish;
    check_positive(name_, "max_dt", std::min(state.max_dt, 1.0));
    check_positive(name_, "duration", duration);
    state.end_time = state.time + duration;
    state.remaining_time = duration;
    return begin_step(workspace);
  }

  [[nodiscard]] std::vector<double> measure_values(Workspace& workspace,
                                                   std::span<const double> values) const override {
    const auto& state = workspace.get_state<State>();
    const std::span<double> residual = workspace.get_vector(kResidualVector);
    if (state.phase == Phase::kExplicitRate || state.phase == Phase::kFirstRate) {
      const int rates = state.phase == Phase::kFirstRate ? kImplicitRates : kExplicitRates;
      std::ranges::copy(values, workspace.get_vector(rates + static_cast<int>(state.stage)).begin());
      return {static_cast<double>(std::ranges::count_if(values, [](double value) { return !std::isfinite(value); }))};
    }
    if (state.phase == Phase::kNewton) {
      std::ranges::copy(values, workspace.get_vector(kOperatorValue).begin());
      const std::span<const double> known = workspace.get_vector(kKnownPart),
                                    iterate = workspace.get_vector(kIterateVector),
                                    scale = workspace.get_vector(kScaleVector);
      const double factor = kDiagonal * state.dt;
      for (std::size_t index = 0; index < residual.size(); ++index)
        residual[index] = (known[index] - iterate[index] + factor * values[index]) / scale[index];
    }
    const std::span<const double> update = workspace.get_vector(kUpdateVector);
    return {static_cast<double>(residual.size()), compute_inner_product(residual, residual),
            compute_inner_product(update, update)};
  }

  [[nodiscard]] Request apply_sums(Workspace& workspace, std::span<const double> sums) const override {
    auto& state = workspace.get_state<State>();
    if (state.phase == Phase::kExplicitRate || state.phase == Phase::kFirstRate) return apply_rates(workspace, sums[0]);
    state.unit_norm = std::sqrt(sums[0]);
    const double residual_norm = std::sqrt(sums[1] / sums[0]);
    const double update_norm = std::sqrt(sums[2] / sums[0]);
    if (state.phase == Phase::kNewton) return test_newton_iterate(workspace, residual_norm, update_norm);
    if (state.phase == Phase::kFilteredError)
      return judge_step(workspace, update_norm + workspace.control.gmres.residual_norm / state.unit_norm);
    if (residual_norm <= kMaxUnfilteredError || !std::isfinite(residual_norm))
      return judge_step(workspace, residual_norm);
    // The estimate grows with the stiffness of a component, while its true error decays. The stage's matrix undoes
    // that.
    state.phase = Phase::kFilteredError;
    return start_linear_solve(workspace, residual_norm, kNewtonTolerance);
  }

  [[nodiscard]] Request apply_update(Workspace& workspace) const override {
    auto& state = workspace.get_state<State>();
    if (state.phase == Phase::kFilteredError) return Request::kMeasure;
    if (std::isnan(workspace.control.gmres.residual_norm)) return reject_step(workspace, 0.25);
    const std::span<double> iterate = workspace.get_vector(kIterateVector);
    const std::span<const double> update = workspace.get_vector(kUpdateVector),
                                  scale = workspace.get_vector(kScaleVector);
    for (std::size_t index = 0; index < iterate.size(); ++index) iterate[index] += scale[index] * update[index];
    ++state.counts[kNewtonIterations];
    return Request::kApplyOperator;
  }

  void set_scalars(ConstBytes state_bytes, std::span<double> scalars) const override {
    const State& state = view_as<State>(state_bytes).front();
    scalars[problem_.time.index] = state.stage_time;
    scalars[problem_.dt.index] = state.next_dt;
    if (factor_) scalars[factor_->index] = kDiagonal * state.dt;
  }

  [[nodiscard]] std::vector<double> list_counts(const Workspace& workspace) const override {
    const auto& counts = workspace.get_state<State>().counts;
    std::vector<double> values(counts.begin(), counts.end());
    values[kKrylovIterations] = static_cast<double>(workspace.control.krylov_iteration_count);
    return values;
  }

 private:
  /// A stage solves iterate = known part + kDiagonal dt implicit_rate(iterate). Each stage has a rate of either kind.
  enum OwnVector : int {
    kStartValue = kFirstOwnVector,
    kKnownPart,
    kImplicitRates,
    kExplicitRates = kImplicitRates + 3
  };
  enum class Phase : std::uint64_t { kExplicitRate, kFirstRate, kNewton, kError, kFilteredError };

  struct State {
    Phase phase;
    std::uint64_t stage;
    std::uint64_t rejection_count;  ///< Of this step.
    double time;                    ///< At the start of this step.
    double stage_time;
    double end_time;
    double remaining_time;
    double dt;
    double next_dt;
    double max_dt;
    double unit_norm;  ///< The L2 norm of a vector of ones.
    NormHistory errors;
    std::array<std::uint64_t, kImplicitCountSize> counts;
  };

  [[nodiscard]] Request begin_step(Workspace& workspace) const {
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

  [[nodiscard]] Request apply_rates(Workspace& workspace, double non_finite_count) const {
    auto& state = workspace.get_state<State>();
    if (non_finite_count > 0 && state.stage == 0) {
      throw Error(fmt::format("the {} of '{}' has {} values that are not finite at the start of a step, at the time {}",
                              state.phase == Phase::kFirstRate ? "implicit_rate" : "explicit_rate", name_,
                              non_finite_count, state.time));
    }
    if (non_finite_count > 0) return reject_step(workspace, 0.25);
    return state.phase == Phase::kFirstRate ? end_stage(workspace) : begin_next_stage(workspace);
  }

  [[nodiscard]] Request end_stage(Workspace& workspace) const {
    if (!problem_.explicit_rate) return begin_next_stage(workspace);
    workspace.get_state<State>().phase = Phase::kExplicitRate;
    return Request::kApplyExplicit;
  }

  /// Adds dt times a combination of the rates of the first `stage_count` stages to `target`.
  void add_rates(const Workspace& workspace, std::span<double> target, std::uint64_t stage_count,
                 const StageWeights& implicit_weights, const StageWeights& explicit_weights) const {
    const auto add_rate = [&](int vector, double weight) {
      add_multiple(weight * workspace.get_state<State>().dt, workspace.get_vector(vector), target.data());
    };
    for (int stage = 0; std::cmp_less(stage, stage_count); ++stage) {
      add_rate(kImplicitRates + stage, implicit_weights[stage]);
      if (problem_.explicit_rate) add_rate(kExplicitRates + stage, explicit_weights[stage]);
    }
  }

  /// The result of the stage before is the first guess, since an extrapolation could leave the valid states.
  [[nodiscard]] Request begin_next_stage(Workspace& workspace) const {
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

  [[nodiscard]] Request start_linear_solve(Workspace& workspace, double residual_norm, double target_norm) const {
    const auto& state = workspace.get_state<State>();
    // About a millionth of the state.
    const double perturbation = std::min(1e-6 / problem_.relative_tolerance, 100.0) * state.unit_norm;
    return workspace.start_cycle({1, -kDiagonal * state.dt, perturbation}, residual_norm * state.unit_norm,
                                 target_norm * state.unit_norm);
  }

  [[nodiscard]] Request test_newton_iterate(Workspace& workspace, double residual_norm, double update_norm) const {
    const auto& state = workspace.get_state<State>();
    NormHistory& residuals = workspace.control.residuals;
    const GmresProgress& cycle = workspace.control.gmres;
    const bool has_iterated = residuals.count > 0;
    const bool has_stalled = has_iterated && residual_norm > 0.5 * residuals.get_latest();
    residuals.add_norm(residual_norm);
    if (!std::isfinite(residual_norm)) return reject_step(workspace, 0.25);
    // In a very stiff problem, the rounding of the iterate alone leaves a large residual.
    const bool is_at_rounding =
        has_stalled && cycle.residual_norm <= cycle.target_norm && update_norm <= kLinearTolerance;
    // Without one iteration, a slow solution would never change.
    if (residual_norm == 0 || (has_iterated && residual_norm <= kNewtonTolerance) || is_at_rounding) {
      // The rate itself would multiply the error of the iterate by the stiffness.
      std::ranges::transform(
          workspace.get_vector(kIterateVector), workspace.get_vector(kKnownPart),
          workspace.get_vector(kImplicitRates + static_cast<int>(state.stage)).begin(),
          [factor = kDiagonal * state.dt](double iterate, double known) { return (iterate - known) / factor; });
      return end_stage(workspace);
    }
    if (residuals.count > kMaxNewtonIterationCount || (residuals.count > 2 && residual_norm > residuals.norms[0]))
      return reject_step(workspace, 0.25);
    return start_linear_solve(workspace, residual_norm,
                              std::max(1e-4 * residual_norm, kLinearTolerance * std::min(residual_norm, 1.0)));
  }

  [[nodiscard]] Request estimate_error(Workspace& workspace) const {
    StageWeights implicit_weights{};
    StageWeights explicit_weights{};
    for (std::size_t stage = 0; stage < 3; ++stage) {
      implicit_weights[stage] = kImplicitTable[2][stage] - kThirdOrderWeights[stage];
      explicit_weights[stage] = (kExplicitTable[2][stage] - kThirdOrderWeights[stage]) / kExplicitErrorShare;
    }
    const std::span<double> error = workspace.get_vector(kResidualVector);
    std::ranges::fill(error, 0.0);
    add_rates(workspace, error, 3, implicit_weights, explicit_weights);
    std::ranges::transform(error, workspace.get_vector(kScaleVector), error.begin(), std::divides());
    workspace.get_state<State>().phase = Phase::kError;
    return Request::kMeasure;
  }

  [[nodiscard]] Request judge_step(Workspace& workspace, double error) const {
    auto& state = workspace.get_state<State>();
    state.errors.add_norm(error);
    const double factor = std::isfinite(error) ? 0.9 / std::cbrt(std::max(error, 1e-9)) : 0;
    if (!(error <= 1)) return reject_step(workspace, std::max(factor, 0.1));
    // A step that a limit has shortened says nothing against the longer one.
    state.next_dt =
        std::min(factor * state.dt, std::max(state.next_dt, (state.rejection_count > 0 ? 1 : 5) * state.dt));
    ++state.counts[kAcceptedSteps];
    state.remaining_time -= state.dt;
    state.stage_time = state.time = state.remaining_time == 0 ? state.end_time : state.time + state.dt;
    return problem_.duration && state.remaining_time > 0 ? begin_step(workspace) : Request::kFinish;
  }

  [[nodiscard]] Request reject_step(Workspace& workspace, double factor) const {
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

  const Program& program_;
  std::string name_;
  ImplicitProblem problem_;
  std::optional<Scalar> factor_;
};

}  // namespace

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
  IterationOptions options{.name = name,
                           .unknown = problem.state,
                           .apply_operator = problem.implicit_rate,
                           .apply_explicit = problem.explicit_rate,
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
