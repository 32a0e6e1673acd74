// MeshOptions::refinement_buffer: the positions of tagged patches travel outward, one face neighbor per round.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

class RefinementBuffer {
 public:
  /// Round r sends on the sequence `first_sequence` + r of the agreement operation.
  RefinementBuffer(const PatchStage& stage, int first_sequence) : stage_(stage), first_sequence_(first_sequence) {}

  /// 0 without a buffer. The first round only sends, and the last only receives.
  [[nodiscard]] int count_rounds() const;
  void declare_messages(int round, StageBuilder& builder) const;
  /// `tag` is the criterion's result. Returns `change`, raised as far as the received patches require.
  [[nodiscard]] Refinement run_round(int round, TaskContext& task, Refinement tag, Refinement change) const;

 private:
  [[nodiscard]] MessageChannel get_channel(int round) const;

  const PatchStage& stage_;
  int first_sequence_;
};

}  // namespace nudge::mesh
