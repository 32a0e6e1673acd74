// The volume_weight of a tridiagonal solve.
#pragma once

#include "solvers/line_equations.h"
#include "solvers/operation_weight.h"

namespace nudge::mesh {

class TridiagonalWeight {
 public:
  TridiagonalWeight() = default;
  TridiagonalWeight(const Program& program, std::string operation_name, const TridiagonalProblem& problem,
                    const PatchGrid& grid);

  /// Applies the weight or, with Weighting::kCheck, throws Error if `equations` need it and are not found to contain
  /// it. They must have their row sums, and no wall conditions yet.
  void include_in_equations(const PatchStage& stage, const LineEquations& equations) const;
  /// The weights of the faces on the lower and then the upper side of `box`, which spans the patch along the axis. The
  /// patches on both sides of a face get the same, and a wall gets 0. Empty if there is no weight.
  [[nodiscard]] std::vector<double> evaluate_sides(const PatchStage& stage, const Box& box) const;

 private:
  void check_equations(const PatchStage& stage, const LineEquations& equations) const;
  void multiply_fluxes(const PatchStage& stage, const LineEquations& equations) const;

  OperationWeight weight_;
  std::optional<Field> field_;
  int axis_ = 0;
};

}  // namespace nudge::mesh
