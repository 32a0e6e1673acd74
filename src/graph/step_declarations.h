// The messages and reduction rounds that one patch has declared in one step. Each may be used once.
#pragma once

#include "base/step_summary.h"
#include "graph/message_set.h"

namespace nudge {

class StepDeclarations {
 public:
  void clear();
  /// Throws Error if the stage uses a message or a round again.
  void add_stage(const StageGraph& graph, Step step);
  void add_merge_edge(MergeEdge edge) { merge_edges_.push_back(edge); }
  [[nodiscard]] bool has_receive(PatchId source, MessageTag tag) const { return receives_.contains(source, tag); }
  /// After the last stage. `token` is the patch's at the start of the step.
  void add_to_summary(ActivationId id, const Token& token, StepSummary& summary) const;

  NUDGE_FIELDS(sends_, receives_, rounds_, merge_edges_)

 private:
  MessageSet sends_;
  MessageSet receives_;
  SmallVector<ContributionSpec, 2> rounds_;  ///< Sorted.
  std::vector<MergeEdge> merge_edges_;
};

}  // namespace nudge
