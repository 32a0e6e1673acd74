// What the operations of this directory share: operands, a result field, and stages with round trips over a gather
// tree.
#pragma once

#include <limits>
#include <string_view>

#include "nudge/mesh_solvers.h"
#include "solvers/component_survey.h"
#include "solvers/level_interpolation.h"
#include "solvers/tree_discovery.h"

namespace nudge::mesh {

/// ghost = slope * mirror_value + offset.
struct WallCondition {
  double slope = 0;
  double offset = 0;
};

/// The valid values of an operand are finite and at least `min_value`.
struct OperandRange {
  double min_value = std::numeric_limits<double>::lowest();
  double replacement = 0;  ///< For invalid values in a trial stage. It keeps the problem regular.
};
inline constexpr OperandRange kCoefficientRange{0, 1};

class CollectiveOperation : public Operation {
 public:
  /// Appends the discovery of its tree to `program`. `axes` is empty for all axes. Throws Error for invalid arguments.
  CollectiveOperation(Program& program, std::string operation_name, FieldComponent result, const Operand& source,
                      std::span<const int> axes);

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const final {
    return !stage.descriptor.operation_state.empty();
  }
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const final;
  [[nodiscard]] bool can_prefetch() const final { return false; }

  [[nodiscard]] const PatchGrid& get_grid() const { return grid_; }
  /// Sets `target`, which is dense and has the extents of the operand's field, to `scale` times `operand`. Throws Error
  /// that names `role` if a value is outside the OperandRange of that role. In an implicit step it replaces such
  /// values.
  void load_operand(const PatchStage& stage, const TaskContext& task, std::string_view role, const Operand& operand,
                    const MutableArray& target, double scale = 1) const;
  /// Probes the wall function of the result field beyond cell (p, q) of a side. Throws Error unless it is affine.
  [[nodiscard]] WallCondition get_wall_condition(const PatchStage& stage, const PatchGeometry& geometry, int axis,
                                                 bool is_upper, int p, int q) const;
  /// The get_wall_condition of each cell of a side, or one for all if the wall function is a reflection.
  [[nodiscard]] std::vector<WallCondition> list_wall_conditions(const PatchStage& stage, int axis, bool is_upper) const;
  /// Throws Error unless the wall function maps the cells of `solution` as get_wall_condition predicts. No set of
  /// probes shows that a function is affine, but a solution that passes is one of the problem with that function.
  void check_wall_conditions(const PatchStage& stage, const ConstArray& solution) const;

 protected:
  /// The part of the operation's state that its stages are built from.
  struct Progress {
    std::uint64_t stage_index : kMaxLevel = 0;
    std::uint64_t is_unrelated : 16 - kMaxLevel = 0;  ///< The survey has found no relation that needs a common limiter.
    std::uint64_t parameter : 48 = 0;                 ///< From the previous stage's plan_next_stage.
  };
  static constexpr int kMaxStageCount = 1 << kMaxLevel;
  /// Operations of one type on related components, whose results nothing uses before the last of them has run. Each
  /// stores its inputs in a work block, and the last makes one round trip for all.
  using Batch = std::vector<const CollectiveOperation*>;

  /// Returns the parameter of a further stage, or nothing to end the operation.
  virtual std::optional<std::uint64_t> plan_next_stage(PatchStage& /*stage*/, PatchEditor& /*patch*/) const {
    return std::nullopt;
  }

  /// See TreeDiscovery::get_neighbors.
  [[nodiscard]] virtual bool merges_records() const { return false; }

  /// Checks `operand` and records the access. Its field may lie on the faces normal to `face_axis`.
  void add_operand(const Program& program, std::string_view role, const Operand& operand,
                   const OperandRange& range = {}, std::optional<int> face_axis = std::nullopt);
  /// In an implicit step, these add a task that records invalid operands. It must be the first of the first stage.
  /// See trial_failure.h.
  void compile_operand_check(Program& program);
  void declare_operand_check(const PatchStage& stage, StageBuilder& builder) const;
  /// For compile, since it depends on the other operations of `program`. If it returns kShared, it has joined a batch.
  [[nodiscard]] LevelInterpolation select_interpolation(Program& program, bool supports_batches);
  /// What replaces that `interpolation` in this execution.
  [[nodiscard]] static LevelInterpolation resolve_interpolation(const PatchStage& stage,
                                                                LevelInterpolation interpolation) {
    return get_progress(stage).is_unrelated ? LevelInterpolation::kLimited : interpolation;
  }
  /// True if the result of resolve_interpolation can differ between executions.
  [[nodiscard]] bool has_component_survey() const { return survey_ != nullptr; }
  /// True if its limiter keeps a relation such as u + v = 1.
  [[nodiscard]] virtual bool is_limiter_affine() const { return false; }
  /// Returns a block that is empty when the operation starts.
  BlockId reserve_work_block(Program& program);
  /// Like reserve_work_block, but adds no block, which would change the ids of the stored gather trees.
  BlockId borrow_search_block();
  void clear_work_blocks(PatchEditor& patch) const;

  /// An operation that has joined no batch is the only member of its own.
  [[nodiscard]] std::size_t get_batch_size() const { return batch_.size(); }
  template <typename Member>
  [[nodiscard]] const Member& get_member(std::size_t member_index) const {
    return static_cast<const Member&>(*batch_[member_index]);
  }
  [[nodiscard]] bool ends_batch() const { return batch_.back() == this; }
  [[nodiscard]] std::size_t get_member_index() const { return find_handle(batch_, this); }
  /// For the task of a member that does not end its batch, which must write the result block. A later member may read
  /// other components of a field that this one is the first to write.
  void defer_result(const PatchStage& stage, TaskContext& task) const { std::ignore = open_result(stage, task); }

  [[nodiscard]] static Progress get_progress(const PatchStage& stage);
  /// `exchange_index` is below 256. `stage_offset` is 1 for messages that the next stage receives.
  [[nodiscard]] MessageChannel get_channel(const PatchStage& stage, int exchange_index, int stage_offset = 0) const;
  /// The index of the first operation that the constructor has appended.
  [[nodiscard]] int get_discovery_index() const { return discovery_->index; }
  /// Above 1 only if there is a find_slice_axis.
  [[nodiscard]] static int count_trees(const PatchStage& stage) {
    return static_cast<int>(stage.descriptor.operation_state[1]);
  }
  [[nodiscard]] GatherTree get_tree(const PatchStage& stage, int round_trip_index = 0, int tree_index = 0) const;

  /// As load_operand, for the factor alone, which is not checked.
  [[nodiscard]] double evaluate_factor(const PatchStage& stage, const TaskContext& task, const Operand& operand) const;
  /// The values of one component of a field that the task reads.
  [[nodiscard]] static std::span<const double> read_component(const PatchStage& stage, const TaskContext& task,
                                                              FieldComponent values);
  void declare_operands(const PatchStage& stage, StageBuilder& builder) const;
  [[nodiscard]] BlockId get_result_block() const { return get_current_block(result_.field); }
  /// The result's values, to be updated in place. A field that no kernel has written starts as zero.
  [[nodiscard]] MutableArray open_result(const PatchStage& stage, TaskContext& task) const;

 private:
  struct CheckedOperand {
    std::string role;
    Operand operand;
    OperandRange range;
  };

  void check_operands(const PatchStage& stage, TaskContext& task) const;
  /// `offset` is the index of `value` in the dense array of `checked`.
  [[nodiscard]] std::string describe_invalid_value(const Program& program, const CheckedOperand& checked, double value,
                                                   std::size_t offset) const;
  /// The interpolation that keeps any relation to the results of other operations.
  [[nodiscard]] LevelInterpolation select_related_interpolation(const Program& program, bool supports_batches);
  /// The field of several components from which a kernel fills this operation's source, and to which one returns its
  /// result.
  [[nodiscard]] std::optional<Field> find_copied_field(const Program& program) const;
  /// True if `other` applies the same equations to a copy from the same field.
  [[nodiscard]] bool is_copy_of_sibling(const Program& program, const CollectiveOperation& other) const;
  /// Finds or activates the survey of `field`, unless no operation sees all its components at the same stage.
  void select_survey(Program& program, Field field);
  /// All collective operations, in runs that could form a batch.
  [[nodiscard]] static std::vector<Batch> list_batches(const Program& program);
  /// True if `other` may be the same operation on another component, whose linear relations to this one must be kept.
  [[nodiscard]] bool is_related_to(const Program& program, const CollectiveOperation& other) const;
  /// True if both take their coefficients from the same components, which no kernel between them writes.
  [[nodiscard]] bool shares_coefficients_with(const Program& program, const CollectiveOperation& other) const;
  [[nodiscard]] bool can_join_batch(const Program& program, const Batch& batch) const;
  void check_component(const Program& program, std::string_view role, FieldComponent values,
                       std::optional<int> face_axis) const;
  /// The argument of the wall function beyond cell (p, q) of a side, without its mirror_value.
  [[nodiscard]] WallGhost create_wall_ghost(const PatchGeometry& geometry, int axis, bool is_upper, int p, int q) const;

  FieldComponent result_;
  std::optional<FieldComponent> source_;
  std::vector<FieldComponent> operands_;
  std::vector<CheckedOperand> checked_operands_;
  TaskType check_task_ = 0;
  BlockId trial_block_ = 0;
  Batch batch_{this};
  PatchGrid grid_;
  const TreeDiscovery* discovery_;
  ComponentSurvey* own_survey_ = nullptr;  ///< Null on a mesh of one level.
  std::optional<Field> surveyed_field_;
  const ComponentSurvey* survey_ = nullptr;
  std::vector<BlockId> work_blocks_;
};

}  // namespace nudge::mesh
