// Direct solves along one axis, in two tasks per patch and one round trip. A patch eliminates the inner cells of its
// lines, the root of the gather tree solves for their ends, and the patch substitutes those. Where a patch has many
// lines, each slice of them has a tree of its own, so that no node receives the ends of all.
#pragma once

#include <bit>

#include "solvers/line_equations.h"

namespace nudge::mesh {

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
  /// The equations of an elliptic solve are always diagonally dominant, and their row sums are exact.
  static constexpr bool kCanRotate = Coupling == OuterCoupling::kToGhost;
  static constexpr double kMinPivot = kCanRotate ? kMinRelativePivot : 0;

  virtual void load_equations(const PatchStage& stage, const TaskContext& task,
                              const LineEquations& equations) const = 0;
  /// The volume_weight of the faces on the lower and then the upper side of `slice`, if the root needs it.
  [[nodiscard]] virtual std::vector<double> evaluate_side_weights(const PatchStage& /*stage*/,
                                                                  const Box& /*slice*/) const {
    return {};
  }

  std::optional<std::uint32_t> plan_next_stage(PatchStage& stage, PatchEditor& patch) const final;
  [[nodiscard]] Box get_slice(const PatchStage& stage, int tree_index) const;
  [[nodiscard]] const LineSolve& get_member_solve(std::size_t member_index) const {
    return this->template get_member<LineSolve>(member_index);
  }
  [[nodiscard]] std::size_t count_equation_values() const {
    return LineEquations::count_values(this->get_grid().extents, get_axis());
  }
  [[nodiscard]] LineEquations open_equations(TaskContext& task, std::size_t member_index) const;
  void eliminate_cells(const PatchStage& stage, TaskContext& task) const;
  void solve_ends(const PatchStage& stage, TaskContext& task) const;
  void substitute_ends(const PatchStage& stage, TaskContext& task) const;

  LineScheme scheme_;
  BlockId equations_block_ = 0;  ///< The batch's LineEquations, then any factors of rotate_lines.
  TaskType eliminate_task_ = 0;
  TaskType solve_task_ = 0;
  TaskType substitute_task_ = 0;
};

class EllipticLineSolve final : public LineSolve<EllipticOperation, OuterCoupling::kToFace> {
 public:
  using LineSolve::LineSolve;

 private:
  void load_equations(const PatchStage& stage, const TaskContext& task, const LineEquations& equations) const override;
};

}  // namespace nudge::mesh
