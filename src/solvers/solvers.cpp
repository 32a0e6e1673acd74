// The functions of Simulation that add the operations of this directory.
#include "solvers/axis_sum.h"
#include "solvers/elliptic_line_solve.h"
#include "solvers/multigrid_solve.h"
#include "solvers/tridiagonal_solve.h"

namespace nudge::mesh {

constexpr int kMaxGuessHistory = 8;

ControlBuilder SimulationBase::add_elliptic_solve(std::string name, const EllipticProblem& problem) {
  check_range(name, "guess_history", problem.guess_history, 0, kMaxGuessHistory);
  if (problem.axes.size() == 1) {
    return ControlBuilder(program_->add_operation<EllipticLineSolve>(*program_, std::move(name), problem));
  }
  std::vector<Field> corrections;
  for (int number = 1; std::ssize(corrections) < problem.guess_history; ++number) {
    const std::string field_name = fmt::format("guess_correction_{}", number);
    if (std::ranges::count(program_->fields, field_name, &FieldSpec::name) > 0) continue;
    corrections.push_back(add_field(field_name, {.prolongation = Prolongation::kQuadratic, .allows_non_finite = true}));
  }
  return ControlBuilder(program_->add_operation<MultigridSolve>(*program_, std::move(name), problem, corrections));
}

ControlBuilder SimulationBase::add_tridiagonal_solve(std::string name, const TridiagonalProblem& problem) {
  for (const Connection& connection : program_->topology.get_options().connections) {
    if (connection.axis != problem.axis || !has_transform(connection)) continue;
    throw Error(
        fmt::format("'{}' cannot solve along axis {}, which has a connection with a twist_shift or transform; use "
                    "add_elliptic_solve with b = 0 on that face",
                    name, problem.axis));
  }
  return ControlBuilder(program_->add_operation<TridiagonalSolve>(*program_, std::move(name), problem));
}

ControlBuilder SimulationBase::add_axis_sum(std::string name, const AxisSum& sum) {
  return ControlBuilder(program_->add_operation<AxisSumOperation>(*program_, std::move(name), sum));
}

}  // namespace nudge::mesh
