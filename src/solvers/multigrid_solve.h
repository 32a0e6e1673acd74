// The stages and tasks of an elliptic solve along two or three axes. See docs/internals/solver-methods.md.
//
// A plane with FourierModes starts with the stage of FourierSolve. The next stage surveys the problem and predicts the
// guess, which may already be the solution. The next builds the hierarchy and tests the guess. Each later stage but the
// last is one cycle, or a test of the true residual. A cycle's last task applies the root's reply and sends the next
// stage's first messages, so that they need not wait for the stage change.
#pragma once

#include "solvers/constant_modes.h"
#include "solvers/cycle_vectors.h"
#include "solvers/fourier_solve.h"
#include "solvers/krylov.h"

namespace nudge::mesh {

class MultigridSolve final : public FourierSolve {
 public:
  /// `corrections` are the persistent fields of EllipticProblem::guess_history.
  MultigridSolve(Program& program, std::string operation_name, const EllipticProblem& problem,
                 std::vector<Field> corrections);

  void compile(Program& program) override;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;
  void declare_early_tasks(const PatchStage& stage, StageBuilder& builder) const override;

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
    [[nodiscard]] double get_scale() const { return std::ldexp(1.0, -64 * static_cast<int>(scale_index)); }

    void store_with_action(TaskContext& task, BlockId block, KrylovAction next_action) {
      action = static_cast<std::uint32_t>(next_action);
      store_bytes(task, block, std::as_bytes(std::span(this, 1)));
    }

    std::uint64_t cycle : 16 = 0;
    std::uint64_t gathered_index : 6 = 0;
    std::uint64_t omits_interpolation : 1 = 0;
    std::uint64_t action : 3 = 0;
    std::uint64_t is_regular : 1 = 0;  ///< Set once it is known that there are no ConstantModes.
    std::uint64_t has_result : 1 = 0;  ///< Set if the solve has needed no hierarchy.
    std::uint64_t spare_correction_index : 4 = 0;
    std::int64_t scale_index : 5 = 0;  ///< Of the right-hand side.
    std::uint64_t unused_bits : 27 = 0;
  };

  /// What a patch keeps of the survey.
  struct PatchProperties {
    SolutionBounds bounds;
    std::span<const Index> level_extents;
    ConstantModes constant_modes;
  };

  struct OperatorSetup {
    std::vector<double> conductances;
    SourceFactors source_factors;
    std::vector<double> row_sums;
    Survey survey;
  };
  /// The results of pack_hierarchy.
  struct HierarchySetup {
    ArrayPacker hierarchy;
    ArrayPacker record;
  };
  struct TestedSolution;

  static constexpr int kSurveyRoundTrip = 0;
  static constexpr int kCycleRoundTrip = 255;
  static constexpr int kGuessExchange = 1;
  static constexpr int kTestExchange = 1;

  static void store_control(TaskContext& task, BlockId block, const KrylovControl& control,
                            std::span<const double> mean_weights, std::span<const double> stored_images);

  [[nodiscard]] CycleStatus get_status(const PatchStage& stage) const;
  [[nodiscard]] PatchGrid get_stage_grid(const PatchStage& stage) const {
    return {get_grid().extents, get_grid().axes,
            resolve_interpolation(stage, interpolation_) != LevelInterpolation::kConstant &&
                !get_status(stage).omits_interpolation};
  }
  std::optional<std::uint64_t> plan_next_stage(PatchStage& stage, PatchEditor& patch) const override;

  /// Lets the kernel before this operation send the guess's traces, if that changes nothing which they depend on.
  void compile_early_guess(Program& program);
  /// The first stage of this operation, as far as the guess's traces depend on it, for that kernel's `stage`.
  [[nodiscard]] PatchStage create_first_stage(const PatchStage& stage) const;
  void declare_guess_traces(const PatchStage& stage, StageBuilder& builder, TaskType task_type) const;
  void declare_corrections(StageBuilder& builder) const;
  /// For the task that calls GatherTree::receive_reply.
  void declare_reply(const GatherTree& tree, StageBuilder& builder) const;
  void declare_survey(const PatchStage& stage, StageBuilder& builder) const;
  void declare_setup(const PatchStage& stage, StageBuilder& builder) const;
  void declare_cycle(const PatchStage& stage, StageBuilder& builder) const;
  void declare_test(const PatchStage& stage, StageBuilder& builder) const;
  /// Receives the empty messages that the stage before has declared for a cycle that does not follow.
  void discard_traces(const PatchStage& stage, StageBuilder& builder) const;
  void declare_sends(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const;
  void declare_receives(const PatchStage& stage, StageBuilder& builder, MessageChannel channel) const;

  // The tasks of multigrid_survey.cpp, multigrid_setup.cpp and multigrid_iteration.cpp, in order.
  void send_guess_traces(const PatchStage& stage, TaskContext& task) const;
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

  /// For a task with declare_operands.
  [[nodiscard]] CachedSetup<OperatorSetup> get_operator_setup(const PatchStage& stage, const TaskContext& task,
                                                              std::span<const WallSide> walls) const;
  /// For view_levels.
  [[nodiscard]] CachedSetup<std::vector<double>> get_level_values(const PatchStage& stage,
                                                                  const CachedSetup<OperatorSetup>& setup,
                                                                  std::span<const Index> extents) const;
  /// Reads the arrays of pack_side_conductances from each of `messages`.
  [[nodiscard]] CachedSetup<HierarchySetup> get_hierarchy_setup(const PatchStage& stage,
                                                                const CachedSetup<OperatorSetup>& setup,
                                                                std::span<const Index> extents,
                                                                std::span<ArrayUnpacker> messages) const;
  /// On the root, in the stage that tests the guess. Removes the arrays of the setup from `records`.
  void store_gathered_system(const PatchStage& stage, TaskContext& task, const PatchGrid& gathered_grid,
                             std::span<GatheredRecord> records) const;
  [[nodiscard]] std::vector<ArrayUnpacker> receive_messages(const PatchStage& stage, const TaskContext& task,
                                                            MessageChannel channel) const;
  /// Sets the residual to that of a solution of 0.
  void load_right_side(const PatchStage& stage, TaskContext& task, std::span<const WallSide> walls,
                       const OperatorSetup& setup) const;

  /// The vectors of GuessPrediction.
  [[nodiscard]] std::vector<std::span<const double>> read_guess_vectors(const PatchStage& stage,
                                                                        const TaskContext& task) const;
  [[nodiscard]] std::vector<double> compute_guess_products(const PatchStage& stage, const TaskContext& task,
                                                           const CachedSetup<OperatorSetup>& setup,
                                                           std::span<const double> sources) const;
  /// Adds the vectors times `factors` to `guess`, which may be the first of them.
  void predict_guess(const PatchStage& stage, const TaskContext& task, std::span<const double> factors,
                     std::span<double> guess) const;
  /// The field that receives this solve's correction. Without a cycle, the correction is nothing new.
  [[nodiscard]] std::optional<Field> find_replaced_correction(const PatchStage& stage) const;

  [[nodiscard]] PatchProperties read_properties(const PatchStage& stage, const TaskContext& task) const;
  /// During a test, in which the direction is the solution.
  [[nodiscard]] TestedSolution load_tested_solution(const PatchStage& stage, const TaskContext& task,
                                                    const CycleVectors& vectors) const;
  /// Sends `record` with the inner products of the direction's image to the root.
  void report_direction(const PatchStage& stage, TaskContext& task, const CycleVectors& vectors, ArrayPacker& record,
                        std::span<const double> test_products = {}) const;

  LevelInterpolation interpolation_ = LevelInterpolation::kLimited;
  CycleBlocks blocks_;
  std::vector<Field> corrections_;
  std::vector<double> zeros_;     ///< One per cell, if there are corrections_.
  BlockId solution_block_ = 0;    ///< The result field keeps its values until the end, since an operand may read them.
  BlockId history_block_ = 0;     ///< The stored images and directions.
  BlockId properties_block_ = 0;  ///< The PatchProperties.
  BlockId status_block_ = 0;      ///< The next stage's parameter.
  BlockId control_block_ = 0;     ///< On the root: the KrylovControl, the mean_weights and the gathered stored images.
  BlockId system_block_ = 0;      ///< On the root: the GatheredLevel, and the gathered weights of the ConstantModes.
  std::optional<TaskType> early_guess_task_;  ///< Replaces send_guess_task_ in the first stage.
  TaskType send_guess_task_ = 0;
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
