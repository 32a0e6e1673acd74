// The stages and tasks of an elliptic solve along two or three axes. See docs/internals/solver-methods.md.
//
// Stage 0 surveys the problem, and solves it if its FourierModes are independent. Stage 1 builds the hierarchy and
// tests the initial guess. Each later stage but the last is one cycle, or a test of the true residual. A stage's last
// task applies the root's reply and sends the next stage's first messages, so that they need not wait for the stage
// change.
#pragma once

#include "solvers/constant_modes.h"
#include "solvers/cycle_vectors.h"
#include "solvers/fourier_solve.h"
#include "solvers/krylov.h"

namespace nudge::mesh {

class MultigridSolve final : public FourierSolve {
 public:
  using FourierSolve::FourierSolve;

  void compile(Program& program) override;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;

 private:
  /// The parameter of each stage.
  struct CycleStatus {
    [[nodiscard]] bool has_action(KrylovAction expected) const { return static_cast<KrylovAction>(action) == expected; }
    [[nodiscard]] BlockId get_source_block(const CycleBlocks& blocks) const {
      return has_action(KrylovAction::kCycleOnImage) ? blocks.image : blocks.residual;
    }
    [[nodiscard]] bool is_test() const {
      return has_action(KrylovAction::kTestGuess) || has_action(KrylovAction::kTestSolution);
    }
    /// The factor by which the iteration's vectors are scaled.
    [[nodiscard]] double get_scale() const { return std::ldexp(1.0, -64 * scale_index); }

    void store_with_action(TaskContext& task, BlockId block, KrylovAction next_action) {
      action = static_cast<std::uint32_t>(next_action);
      store_bytes(task, block, std::as_bytes(std::span(this, 1)));
    }

    std::uint32_t cycle : 15 = 0;
    std::uint32_t has_result : 1 = 0;
    std::uint32_t gathered_index : 6 = 0;
    std::uint32_t omits_interpolation : 1 = 0;
    std::uint32_t action : 3 = 0;
    std::uint32_t is_regular : 1 = 0;  ///< Set once it is known that there are no ConstantModes.
    std::int32_t scale_index : 5 = 0;  ///< Of the right-hand side.
  };

  /// What a patch keeps of the survey.
  struct PatchProperties {
    SolutionBounds bounds;
    std::span<const Index> level_extents;
    ConstantModes constant_modes;
  };

  struct TestedSolution;

  static constexpr int kSurveyRoundTrip = 0;
  static constexpr int kCycleRoundTrip = 255;
  static constexpr int kTestExchange = 1;

  static void store_control(TaskContext& task, BlockId block, const KrylovControl& control,
                            std::span<const double> mean_weights, std::span<const double> stored_images);

  [[nodiscard]] CycleStatus get_status(const PatchStage& stage) const;
  [[nodiscard]] PatchGrid get_stage_grid(const PatchStage& stage) const {
    return {get_grid().extents, get_grid().axes,
            interpolation_ != LevelInterpolation::kConstant && !get_status(stage).omits_interpolation};
  }
  std::optional<std::uint32_t> plan_next_stage(PatchStage& stage, PatchEditor& patch) const override;

  void declare_survey(const PatchStage& stage, StageBuilder& builder) const;
  void declare_setup(const PatchStage& stage, StageBuilder& builder) const;
  void declare_cycle(const PatchStage& stage, StageBuilder& builder) const;
  void declare_test(const PatchStage& stage, StageBuilder& builder) const;
  void declare_sends(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const;
  void declare_receives(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const;

  // The tasks of multigrid_setup.cpp, and then of multigrid_iteration.cpp, in order.
  void survey_problem(const PatchStage& stage, TaskContext& task) const;
  void answer_survey(const PatchStage& stage, TaskContext& task) const;
  void apply_survey(const PatchStage& stage, TaskContext& task) const;
  void coarsen_problem(const PatchStage& stage, TaskContext& task) const;
  void connect_problem(const PatchStage& stage, TaskContext& task) const;
  void answer_reports(const PatchStage& stage, TaskContext& task) const;
  void apply_reply(const PatchStage& stage, TaskContext& task) const;
  void continue_cycle(const PatchStage& stage, TaskContext& task) const;
  void end_cycle(const PatchStage& stage, TaskContext& task) const;
  void start_test(const PatchStage& stage, TaskContext& task) const;
  void end_test(const PatchStage& stage, TaskContext& task) const;
  void store_solution(const PatchStage& stage, TaskContext& task) const;

  [[nodiscard]] std::vector<Conductances> open_levels(TaskContext& task, std::span<const Index> extents) const;
  [[nodiscard]] PatchProperties read_properties(const PatchStage& stage, const TaskContext& task) const;
  /// During a test, in which the direction is the solution.
  [[nodiscard]] TestedSolution load_tested_solution(const PatchStage& stage, const TaskContext& task,
                                                    const CycleVectors& vectors) const;
  /// Sends `record` with the inner products of the direction's image to the root.
  void report_direction(const PatchStage& stage, TaskContext& task, const CycleVectors& vectors, ArrayPacker& record,
                        std::span<const double> test_products = {}) const;

  LevelInterpolation interpolation_ = LevelInterpolation::kLimited;
  CycleBlocks blocks_;
  BlockId equations_block_ = 0;   ///< The amplitudes of the modes, or the right-hand side of the iteration.
  BlockId solution_block_ = 0;    ///< The result field keeps its values until the end, since an operand may read them.
  BlockId history_block_ = 0;     ///< The stored images and directions. During the setup, level 0's Conductances.
  BlockId properties_block_ = 0;  ///< The PatchProperties.
  BlockId coarse_conductances_block_ = 0;
  BlockId status_block_ = 0;   ///< The next stage's parameter.
  BlockId control_block_ = 0;  ///< On the root: the KrylovControl, the mean_weights and the gathered stored images.
  BlockId system_block_ = 0;   ///< On the root: the GatheredLevel, and the gathered weights of the ConstantModes.
  TaskType survey_task_ = 0;
  TaskType answer_survey_task_ = 0;
  TaskType apply_survey_task_ = 0;
  TaskType coarsen_task_ = 0;
  TaskType connect_task_ = 0;
  TaskType answer_task_ = 0;
  TaskType update_task_ = 0;
  TaskType smooth_task_ = 0;
  TaskType apply_task_ = 0;
  TaskType start_test_task_ = 0;
  TaskType end_test_task_ = 0;
  TaskType store_task_ = 0;
};

}  // namespace nudge::mesh
