// A method that solves linear systems around the user's operator, as a state machine that every patch runs alike.
// iteration_loop.cpp turns its requests into the stages of a step.
#pragma once

#include <string>
#include <string_view>

#include "implicit/flexible_gmres.h"
#include "mesh/patch_stage.h"
#include "mesh/trial_failure.h"

namespace nudge::mesh {

enum class Request : std::uint64_t {
  kApplyOperator,  ///< To the iterate, and then measure.
  kApplyExplicit,  ///< The same with the explicit operator.
  kMeasure,
  kIterate,          ///< Continue the cycle of GMRES.
  kReorthogonalize,  ///< Sum the products of GMRES again, without an operator.
  kRescale,          ///< Apply the operator to the same direction again, with another direction_factor.
  kFinish,
};

/// The linear system of a cycle is (identity_factor + jacobian_factor J) update = residual, where J is the derivative
/// of the operator at the iterate. Both vectors are divided by the scale, so the norm needs no weights.
struct Linearization {
  double identity_factor = 0;
  double jacobian_factor = 1;
  double perturbation = 1;  ///< The multiple of a unit direction over which J is a difference quotient.
  /// A preconditioner's result has any norm. The quotient is accurate for a norm in this range.
  double min_direction_norm = 1e-4;
  double max_direction_norm = 3;
};

/// The latest norms, for the message of a failure.
struct NormHistory {
  void add_norm(double norm) { norms[count++ % norms.size()] = norm; }
  [[nodiscard]] double get_latest() const { return norms[(count - 1) % norms.size()]; }
  [[nodiscard]] std::string format_norms() const;

  std::array<double, 10> norms{};
  std::uint64_t count = 0;
};

/// Equal on all patches. It has no padding, because it lies in a block.
struct IterationControl {
  TrialFailure failure;  ///< Of this patch alone.
  Request request{};
  GmresProgress gmres;
  Linearization linearization;
  double direction_factor = 1;  ///< Brings the preconditioner's results into the range of the linearization.
  std::uint64_t krylov_iteration_count = 0;
  NormHistory residuals;
};

/// The vectors that every method has. Its own follow them.
enum CommonVector : int {
  kIterateVector,
  kOperatorValue,
  kScaleVector,
  kResidualVector,
  kUpdateVector,
  kFirstOwnVector
};

/// The blocks of a method within one task.
struct Workspace {
  [[nodiscard]] std::span<double> get_vector(int index) const {
    return vectors.subspan(index * vector_size, vector_size);
  }
  template <typename State>
  [[nodiscard]] State& get_state() const {
    return view_as<State>(state_bytes).front();
  }
  /// Starts a cycle for the kResidualVector. kOperatorValue must be that of the iterate.
  [[nodiscard]] Request start_cycle(const Linearization& linearization, double residual_norm, double target_norm) {
    control.linearization = linearization;
    gmres.start_cycle(get_vector(kResidualVector), residual_norm, target_norm);
    return Request::kIterate;
  }

  IterationControl& control;
  MutableBytes state_bytes;
  FlexibleGmres gmres;
  std::span<double> vectors;
  std::size_t vector_size;
};

class IterativeMethod {
 public:
  virtual ~IterativeMethod() = default;

  [[nodiscard]] virtual int count_vectors() const = 0;
  /// Of the method's own state, which starts as zeros. A multiple of 8.
  [[nodiscard]] virtual std::size_t get_state_bytes() const = 0;
  /// The iterate has the values of the unknown field. `task` may read the source fields.
  [[nodiscard]] virtual Request start_method(Workspace& workspace, const TaskContext& task,
                                             const GlobalState& globals) const = 0;
  /// Returns this patch's terms of a global sum. `values` are the result of the operator that was requested, if any.
  [[nodiscard]] virtual std::vector<double> measure_values(Workspace& workspace,
                                                           std::span<const double> values) const = 0;
  /// These two throw Error if the method has failed.
  [[nodiscard]] virtual Request apply_sums(Workspace& workspace, std::span<const double> sums) const = 0;
  /// After a cycle, which has set the kUpdateVector.
  [[nodiscard]] virtual Request apply_update(Workspace& workspace) const = 0;
  /// True if the method recovers when the pending evaluation is not finite.
  [[nodiscard]] virtual bool is_trial(const Workspace& /*workspace*/) const { return false; }
  /// After each request.
  virtual void set_scalars(ConstBytes /*state_bytes*/, std::span<double> /*scalars*/) const {}
  [[nodiscard]] virtual std::vector<double> list_counts(const Workspace& workspace) const = 0;
};

struct IterationOptions {
  std::string name;
  Field unknown;
  std::vector<Field> sources;
  FieldMap apply_operator;
  FieldMap apply_explicit;
  FieldMap precondition;
  bool is_linear = false;                   ///< Otherwise the operators get trial states. See trial_failure.h.
  std::vector<double> absolute_tolerances;  ///< Of a nonlinear problem.
  int restart_length = 0;
  std::optional<Reduction> counts;
  int count_size = 1;
};

/// Appends the operations of `method` and of the maps. `program` is that of `simulation`. Returns the first operation.
/// Throws Error if `options` are invalid.
Operation& add_iteration_loop(SimulationBase& simulation, Program& program, const IterationOptions& options,
                              std::unique_ptr<const IterativeMethod> method);
/// Throws Error unless the option `name` of `owner` is positive and finite.
void check_positive(std::string_view owner, std::string_view name, double value);

}  // namespace nudge::mesh
