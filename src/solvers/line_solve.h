// Direct solves along one axis, in two tasks per patch and one round trip. A patch eliminates the inner cells of its
// lines, the root of the gather tree solves for their ends, and the patch substitutes those. Where a patch has many
// lines, each slice of them has a tree of its own, so that no node receives the ends of all.
#pragma once

#include <bit>

#include "solvers/elliptic_operation.h"
#include "solvers/line_system.h"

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
  [[nodiscard]] bool is_limiter_affine() const override { return true; }
  /// The row sums of an elliptic solve are exact.
  static constexpr double kMinPivot = Coupling == OuterCoupling::kToGhost ? kMinRelativePivot : 0;

  // A patch's part of the solve, in order. `storage` has count_storage_values elements, which start as 0.
  [[nodiscard]] virtual std::size_t count_storage_values() const = 0;
  virtual void load_equations(const PatchStage& stage, const TaskContext& task, std::span<double> storage) const = 0;
  /// Appends the record of `slice` for solve_line_system. Returns true if substitute_slice needs `factors`.
  virtual bool reduce_slice(const PatchStage& stage, std::span<double> storage, const Box& slice, ArrayPacker& record,
                            ArrayPacker& factors) const = 0;
  /// `factors` is empty if no slice needs it.
  virtual void substitute_slice(std::span<double> storage, const Box& slice, std::span<const double> reply,
                                ArrayUnpacker& factors, const MutableArray& solution) const = 0;
  virtual void complete_solution(std::span<double> /*storage*/, const MutableArray& /*solution*/) const {}

  [[nodiscard]] bool merges_records() const final { return Coupling == OuterCoupling::kToFace; }
  /// The tree to which the patch sends its own record.
  [[nodiscard]] GatherTree get_own_tree(const PatchStage& stage, int tree_index) const;
  [[nodiscard]] std::vector<std::string_view> list_member_names() const;
  std::optional<std::uint64_t> plan_next_stage(PatchStage& stage, PatchEditor& patch) const final;
  [[nodiscard]] Box get_slice(const PatchStage& stage, int tree_index) const;
  [[nodiscard]] const LineSolve& get_member_solve(std::size_t member_index) const {
    return this->template get_member<LineSolve>(member_index);
  }
  [[nodiscard]] std::span<double> open_storage(TaskContext& task, std::size_t member_index) const {
    return write_values(task, equations_block_).subspan(member_index * count_storage_values(), count_storage_values());
  }
  void eliminate_cells(const PatchStage& stage, TaskContext& task) const;
  void merge_ends(const PatchStage& stage, TaskContext& task) const;
  void split_ends(const PatchStage& stage, TaskContext& task) const;
  void solve_ends(const PatchStage& stage, TaskContext& task) const;
  void substitute_ends(const PatchStage& stage, TaskContext& task) const;

  LineScheme scheme_;
  BlockId equations_block_ = 0;  ///< The storage of each member of the batch, and then any factors.
  TaskType eliminate_task_ = 0;
  TaskType merge_task_ = 0;
  TaskType split_task_ = 0;
  TaskType solve_task_ = 0;
  TaskType substitute_task_ = 0;
};

}  // namespace nudge::mesh
