// add_krylov_solve: cycles of GMRES, each of which starts from the true residual.
#include <cmath>

#include "implicit/iterative_method.h"

namespace nudge::mesh {
namespace {

/// The squares of values far from 1 overflow or underflow, so a patch sums them with one of these factors.
constexpr std::array kSquareFactors{0x1p600, 1.0, 0x1p-600};

/// Appends this patch's terms of the norm of `values`, one for each of kSquareFactors.
void append_squares(std::span<const double> values, std::vector<double>& sums) {
  double max_value = 0;
  for (const double value : values) max_value = std::max(max_value, std::abs(value));
  const std::size_t range = max_value < 0x1p-400 ? 0 : max_value <= 0x1p400 ? 1 : 2;
  std::vector<double> scaled_values;
  if (range != 1) {
    for (const double value : values) scaled_values.push_back(kSquareFactors[range] * value);
    values = scaled_values;
  }
  for (std::size_t index = 0; index < kSquareFactors.size(); ++index)
    sums.push_back(index == range ? compute_inner_product(values, values) : 0);
}

/// The norm of the vector number `index` of append_squares.
double compute_norm(std::span<const double> sums, std::size_t index) {
  double norm = 0;
  for (std::size_t range = 0; range < kSquareFactors.size(); ++range)
    norm = std::hypot(norm, std::sqrt(sums[index * kSquareFactors.size() + range]) / kSquareFactors[range]);
  return norm;
}

class KrylovSolve final : public IterativeMethod {
 public:
  KrylovSolve(const Program& program, std::string name, const KrylovProblem& problem)
      : program_(program),
        name_(std::move(name)),
        source_(problem.source),
        tolerance_(problem.tolerance),
        max_iteration_count_(problem.max_iteration_count) {
    check_positive(name_, "tolerance", tolerance_);
    check_range(name_, "max_iteration_count", problem.max_iteration_count, 1, std::numeric_limits<int>::max());
  }

  [[nodiscard]] int count_vectors() const override { return kGuessVector + 1; }
  [[nodiscard]] std::size_t get_state_bytes() const override { return sizeof(State); }

  [[nodiscard]] Request start_method(Workspace& workspace, const TaskContext& task,
                                     const GlobalState& /*globals*/) const override {
    const InputView source = view_field(program_.fields[source_.index], task.read_block(get_current_block(source_)));
    std::copy_n(source.origin, workspace.vector_size, workspace.get_vector(kSourceVector).begin());
    std::ranges::fill(workspace.get_vector(kScaleVector), 1.0);
    // The first evaluation is that of 0.
    std::ranges::swap_ranges(workspace.get_vector(kIterateVector), workspace.get_vector(kGuessVector));
    return Request::kApplyOperator;
  }

  [[nodiscard]] std::vector<double> measure_values(Workspace& workspace,
                                                   std::span<const double> values) const override {
    std::ranges::copy(values, workspace.get_vector(kOperatorValue).begin());
    std::ranges::transform(workspace.get_vector(kSourceVector), values, workspace.get_vector(kResidualVector).begin(),
                           std::minus());
    std::vector<double> squares;
    for (const int vector : std::array<int, 4>{kResidualVector, kGuessVector, kIterateVector, kUpdateVector})
      append_squares(workspace.get_vector(vector), squares);
    return squares;
  }

  [[nodiscard]] Request apply_sums(Workspace& workspace, std::span<const double> sums) const override {
    const double residual_norm = compute_norm(sums, 0), guess_norm = compute_norm(sums, 1),
                 iterate_norm = compute_norm(sums, 2), update_norm = compute_norm(sums, 3);
    if (residual_norm == 0) return Request::kFinish;
    double& reference_norm = workspace.get_state<State>().reference_norm;
    if (reference_norm == 0) {
      reference_norm = residual_norm;
      if (guess_norm != 0 && std::isfinite(residual_norm)) {
        std::ranges::copy(workspace.get_vector(kGuessVector), workspace.get_vector(kIterateVector).begin());
        return Request::kApplyOperator;
      }
    }
    NormHistory& residuals = workspace.control.residuals;
    const bool has_stalled = residuals.count > 0 && residual_norm / reference_norm > 0.5 * residuals.get_latest();
    residuals.add_norm(residual_norm / reference_norm);
    if (!std::isfinite(residual_norm)) throw_non_finite_error(workspace);
    if (residual_norm <= tolerance_ * reference_norm) return Request::kFinish;
    // The cycle has solved for the rest, but the iterate cannot represent it.
    const GmresProgress& cycle = workspace.control.gmres;
    const double rounding_error = std::max(kRoundingUlpCount * Limits::epsilon() * iterate_norm, Limits::min());
    if (cycle.column_count > 0 && cycle.residual_norm <= cycle.target_norm &&
        (residual_norm < Limits::min() || (has_stalled && update_norm <= rounding_error))) {
      return Request::kFinish;
    }
    if (workspace.control.krylov_iteration_count >= max_iteration_count_) {
      throw Error(fmt::format(
          "'{}' has not reached its tolerance of {} in {} iterations. Its relative residuals at the last restarts were "
          "{}. "
          "Improve the preconditioner, or raise restart_length, max_iteration_count or tolerance",
          name_, tolerance_, workspace.control.krylov_iteration_count, workspace.control.residuals.format_norms()));
    }
    // The operator is affine, so a long step has no truncation error, and it outweighs the rounding of the iterate.
    const double perturbation = 0x1p20 * std::clamp(std::max(residual_norm, iterate_norm), 0x1p-900, 0x1p900);
    return workspace.start_cycle({0, 1, perturbation, 1e-6, 1e6}, residual_norm, 0.9 * tolerance_ * reference_norm);
  }

  [[nodiscard]] Request apply_update(Workspace& workspace) const override {
    if (std::isnan(workspace.control.gmres.residual_norm)) throw_non_finite_error(workspace);
    const std::span<double> iterate = workspace.get_vector(kIterateVector);
    std::ranges::transform(iterate, workspace.get_vector(kUpdateVector), iterate.begin(), std::plus());
    return Request::kApplyOperator;
  }

  [[nodiscard]] std::vector<double> list_counts(const Workspace& workspace) const override {
    return {static_cast<double>(workspace.control.krylov_iteration_count)};
  }

 private:
  using Limits = std::numeric_limits<double>;
  static constexpr double kRoundingUlpCount = 16;

  enum OwnVector : int { kSourceVector = kFirstOwnVector, kGuessVector };

  struct State {
    double reference_norm;  ///< The residual of u = 0, which includes the terms of the walls. 0 until it is known.
  };

  [[noreturn]] void throw_non_finite_error(const Workspace& workspace) const {
    throw Error(
        fmt::format("the source, operator or preconditioner of '{}' gave a value that is not finite after {} "
                    "iterations. Its relative "
                    "residuals were {}",
                    name_, workspace.control.krylov_iteration_count, workspace.control.residuals.format_norms()));
  }

  const Program& program_;
  std::string name_;
  Field source_;
  double tolerance_;
  std::uint64_t max_iteration_count_;
};

}  // namespace

void SimulationBase::add_krylov_solve(const std::string& name, const KrylovProblem& problem) {
  add_iteration_loop(*this, *program_,
                     {.name = name,
                      .unknown = problem.solution,
                      .sources = {problem.source},
                      .apply_operator = problem.apply_operator,
                      .precondition = problem.precondition,
                      .is_linear = true,
                      .restart_length = problem.restart_length,
                      .counts = problem.iteration_count},
                     std::make_unique<KrylovSolve>(*program_, name, problem));
}

}  // namespace nudge::mesh
