// The stages and tasks of an elliptic solve along two or three axes. See "Method" in docs/guide/solvers.md.
//
// Stage 0 surveys the problem, and solves it if its FourierModes are independent. Stage 1 builds the hierarchy and
// tests the initial guess. Each later stage but the last is one cycle. A stage's last task applies the root's reply and
// sends the next stage's first messages, so that they need not wait for the stage change.
#pragma once

#include "solvers/cycle_vectors.h"
#include "solvers/fourier_modes.h"

namespace nudge::mesh {

class MultigridSolve final : public EllipticOperation {
 public:
  using EllipticOperation::EllipticOperation;

  void compile(Program& program) override;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;

 private:
  struct CycleStatus;

  [[nodiscard]] static CycleStatus get_status(const PatchStage& stage);
  std::optional<std::uint32_t> plan_next_stage(PatchStage& stage, PatchEditor& patch) const override;

  void declare_survey(const PatchStage& stage, StageBuilder& builder) const;
  void declare_setup(const PatchStage& stage, StageBuilder& builder) const;
  void declare_cycle(const PatchStage& stage, StageBuilder& builder) const;
  void declare_sends(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const;
  void declare_receives(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const;

  // The tasks, in order.
  void survey_problem(const PatchStage& stage, TaskContext& task) const;
  void answer_survey(const PatchStage& stage, TaskContext& task) const;
  void apply_survey(const PatchStage& stage, TaskContext& task) const;
  void coarsen_problem(const PatchStage& stage, TaskContext& task) const;
  void connect_problem(const PatchStage& stage, TaskContext& task) const;
  void answer_reports(const PatchStage& stage, TaskContext& task) const;
  void apply_reply(const PatchStage& stage, TaskContext& task) const;
  void continue_cycle(const PatchStage& stage, TaskContext& task) const;
  void end_cycle(const PatchStage& stage, TaskContext& task) const;
  void store_solution(const PatchStage& stage, TaskContext& task) const;

  [[nodiscard]] std::vector<Conductances> open_levels(TaskContext& task, std::span<const Index> extents) const;
  [[nodiscard]] LineEquations open_mode_equations(TaskContext& task) const;
  /// Computes the direction's image, and sends `record` with the inner products to the root.
  void report_direction(const PatchStage& stage, TaskContext& task, const CycleVectors& vectors,
                        ArrayPacker& record) const;

  std::optional<FourierModes> modes_;
  CycleBlocks blocks_;
  BlockId mode_equations_block_ = 0;
  BlockId solution_block_ = 0;  ///< The result field keeps its values until the end, since an operand may read them.
  BlockId history_block_ = 0;   ///< The stored images and directions. During the setup, level 0's Conductances.
  BlockId coarse_conductances_block_ = 0;
  BlockId level_extents_block_ = 0;
  BlockId status_block_ = 0;   ///< The next stage's parameter.
  BlockId control_block_ = 0;  ///< On the root: the KrylovControl, the mean_weights and the gathered stored images.
  BlockId system_block_ = 0;   ///< On the root: the GatheredLevel.
  TaskType survey_task_ = 0;
  TaskType answer_survey_task_ = 0;
  TaskType apply_survey_task_ = 0;
  TaskType coarsen_task_ = 0;
  TaskType connect_task_ = 0;
  TaskType answer_task_ = 0;
  TaskType update_task_ = 0;
  TaskType smooth_task_ = 0;
  TaskType apply_task_ = 0;
  TaskType store_task_ = 0;
};

}  // namespace nudge::mesh
