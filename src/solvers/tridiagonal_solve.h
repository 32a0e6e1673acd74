// The line solve whose equations the application gives.
#pragma once

#include "solvers/line_equations.h"
#include "solvers/line_solve.h"
#include "solvers/tridiagonal_weight.h"

namespace nudge::mesh {

class TridiagonalSolve final : public LineSolve<CollectiveOperation, OuterCoupling::kToGhost> {
 public:
  TridiagonalSolve(Program& program, std::string operation_name, const TridiagonalProblem& problem);

 private:
  [[nodiscard]] LineEquations view_equations(std::span<double> storage) const {
    return {storage, get_grid().extents, get_axis()};
  }

  [[nodiscard]] std::size_t count_storage_values() const override {
    return LineEquations::count_values(get_grid().extents, get_axis());
  }
  void load_equations(const PatchStage& stage, const TaskContext& task, std::span<double> storage) const override;
  bool reduce_slice(const PatchStage& stage, std::span<double> storage, const Box& slice, ArrayPacker& record,
                    ArrayPacker& factors) const override;
  void substitute_slice(std::span<double> storage, const Box& slice, std::span<const double> reply,
                        ArrayUnpacker& factors, const MutableArray& solution) const override;

  /// Throws Error if the patch is refined along the axis, and the constants in `equations` are likely those of level 0.
  void check_constants(const PatchStage& stage, const TaskContext& task, const LineEquations& equations) const;
  void apply_wall_conditions(const PatchStage& stage, const LineEquations& equations) const;

  TridiagonalProblem problem_;
  TridiagonalWeight weight_;
};

}  // namespace nudge::mesh
