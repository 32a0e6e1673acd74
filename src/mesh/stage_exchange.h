// A halo exchange within a substep, of fields that the substep has changed. See journal/subcycle-stages.md.
//
// Such a field is a stage Y = B + dt (...) of a base B, and its neighbors on other levels have another dt. So they get
// the increment Y - B, scaled to their substep and added to the base at its start.
#pragma once

#include "mesh/halo.h"

namespace nudge::mesh {

using OperationList = std::vector<std::unique_ptr<Operation>>;

/// Precedes the kernel that reads the halos, which itself sends those within its level.
class StageExchange final : public Operation {
 public:
  /// `bases` has one field for each of `fields`.
  StageExchange(const Operation& kernel, std::vector<Field> fields, std::vector<Field> bases);

  /// True if the patch has neighbors on other levels whose substeps start with its own.
  [[nodiscard]] static bool has_receivers(const PatchStage& stage);

  void compile(Program& program) override;
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override { return has_receivers(stage); }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;
  /// Sends finer neighbors the halos of their second substep. The bases must have their values at the substep's end.
  void declare_midpoint_task(const PatchStage& stage, StageBuilder& builder) const;
  [[nodiscard]] const std::vector<Field>& get_bases() const { return bases_; }

 private:
  enum Receiver : std::uint64_t { kCoarser, kFinerAtStart, kFinerAtMidpoint };

  [[nodiscard]] HaloExchange get_exchange(const PatchStage& stage, Receiver receiver) const;
  void declare_send_task(const PatchStage& stage, StageBuilder& builder, Receiver receiver) const;
  void send_halos(const PatchStage& stage, TaskContext& task) const;

  const Operation& kernel_;
  std::vector<Field> bases_;
  std::vector<BlockId> base_backups_;
  std::vector<BlockId> stage_backups_;
  TaskType task_type_ = 0;
};

/// Inserts a StageExchange before each kernel of a subcycle's body that needs one, and returns them. Throws Error if a
/// field has no base.
[[nodiscard]] std::vector<const StageExchange*> insert_stage_exchanges(const Program& program, OperationList& body);
/// The block that holds `field` as it was at the start of the substep.
[[nodiscard]] BlockId reserve_substep_backup(Program& program, Field field);
/// Replaces `values` by their mean with `other`. A label stays unchanged.
void average_values(const FieldSpec& field, ConstBytes other, MutableBytes values);

}  // namespace nudge::mesh
