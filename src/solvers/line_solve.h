// Direct solves along one axis, in two tasks per patch and one round trip. A patch eliminates the inner cells of its
// lines, the root of the gather tree solves for their ends, and the patch substitutes those.
#pragma once

#include <bit>

#include "solvers/conductances.h"
#include "solvers/line_system.h"

namespace nudge::mesh {

/// One equation per cell, as in TridiagonalProblem. On the patch's sides, minus the outward coefficient is
/// LineEnd::outer, and it is 0 at a wall.
struct LineEquations {
  std::array<MutableArray, 2> off_diagonals;  ///< Lower and upper.
  MutableArray diagonals;
  MutableArray sources;
};

/// `Base` is a CollectiveOperation with one axis.
template <typename Base, OuterCoupling Coupling>
class LineSolve : public Base {
 public:
  using Base::Base;

  void compile(Program& program) final;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const final;

 protected:
  [[nodiscard]] int get_axis() const { return std::countr_zero(this->get_grid().axes.to_ulong()); }

 private:
  virtual void load_equations(const PatchStage& stage, const TaskContext& task,
                              const LineEquations& equations) const = 0;

  std::optional<std::uint32_t> plan_next_stage(PatchStage& stage, PatchEditor& patch) const final;
  void eliminate_cells(const PatchStage& stage, TaskContext& task) const;
  void substitute_ends(const PatchStage& stage, TaskContext& task) const;

  BlockId equations_block_ = 0;
  TaskType eliminate_task_ = 0;
  TaskType substitute_task_ = 0;
};

class TridiagonalSolve final : public LineSolve<CollectiveOperation, OuterCoupling::kToGhost> {
 public:
  TridiagonalSolve(Program& program, std::string operation_name, const TridiagonalProblem& problem);

 private:
  void load_equations(const PatchStage& stage, const TaskContext& task, const LineEquations& equations) const override;

  TridiagonalProblem problem_;
};

class EllipticLineSolve final : public LineSolve<EllipticOperation, OuterCoupling::kToFace> {
 public:
  using LineSolve::LineSolve;

 private:
  void load_equations(const PatchStage& stage, const TaskContext& task, const LineEquations& equations) const override;
};

}  // namespace nudge::mesh
