// A patch that refines first gets one layer of ghost cells, so that its children do not depend on where patches end.
#pragma once

#include "mesh/halo.h"
#include "mesh/limited_prolongation.h"

namespace nudge::mesh {

/// Leaves the padded fields in the output blocks, each followed by its CoarsePatch::wall_values if it has them.
class RefinementSourceOperation final : public Operation {
 public:
  RefinementSourceOperation() : Operation("pad_refined_fields") {}

  void compile(Program& program) override;
  [[nodiscard]] bool can_prefetch() const override { return false; }
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override;
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override;

  /// The block from which `field` of a refining patch is prolonged, after this operation.
  [[nodiscard]] BlockId get_source_block(const Program& program, Field field) const;
  /// `block` is the content of get_source_block.
  [[nodiscard]] CoarsePatch view_source(const PatchStage& stage, Field field, ConstBytes block) const;

 private:
  [[nodiscard]] HaloExchange get_exchange(const PatchStage& stage) const;
  void pad_fields(const PatchStage& stage, TaskContext& task) const;

  std::vector<FieldSpec> specs_;
  std::vector<Field> padded_fields_;
  std::vector<std::vector<Field>> wall_sources_;  ///< The list_wall_sources of each padded field.
  TaskType send_task_ = 0;
  TaskType pad_task_ = 0;
};

}  // namespace nudge::mesh
