// The line solve whose equations the application gives.
#pragma once

#include "solvers/line_solve.h"
#include "solvers/tridiagonal_weight.h"

namespace nudge::mesh {

class TridiagonalSolve final : public LineSolve<CollectiveOperation, OuterCoupling::kToGhost> {
 public:
  TridiagonalSolve(Program& program, std::string operation_name, const TridiagonalProblem& problem);

 private:
  void load_equations(const PatchStage& stage, const TaskContext& task, const LineEquations& equations) const override;
  [[nodiscard]] std::vector<double> evaluate_side_weights(const PatchStage& stage, const Box& slice) const override;

  /// Throws Error if the patch is refined along the axis, and the constants in `equations` are likely those of level 0.
  void check_constants(const PatchStage& stage, const TaskContext& task, const LineEquations& equations) const;
  void apply_wall_conditions(const PatchStage& stage, const LineEquations& equations) const;

  TridiagonalProblem problem_;
  TridiagonalWeight weight_;
};

}  // namespace nudge::mesh
