// The messages and reduction rounds that one patch has declared in one step. Each may be used once.
#pragma once

#include "base/step_summary.h"
#include "graph/stage_graph.h"

namespace nudge {

class StepDeclarations {
 public:
  void clear();
  /// Throws Error if the stage uses a message or a round again.
  void add_stage(const StageGraph& graph, Step step);
  void add_merge_edge(MergeEdge edge) { merge_edges_.push_back(edge); }
  /// After the last stage. `token` is the patch's at the start of the step.
  void add_to_summary(ActivationId id, const Token& token, StepSummary& summary) const;

  NUDGE_FIELDS(sends_, receives_, rounds_, merge_edges_)

 private:
  /// The tag comes first: it tends to increase with the stage, so that insertions are near the end.
  using MessageName = std::pair<MessageTag, PatchId>;

  /// Sorted only when a later stage needs a lookup, so a step with one exchange never sorts.
  struct MessageSet {
    /// Returns the first of `ports` that an earlier call added, or null.
    const StageGraph::Port* add_ports(std::span<const StageGraph::Port> ports);

    SmallVector<MessageName, 6> names;
    std::uint64_t sorted_count = 0;
    NUDGE_FIELDS(names, sorted_count)
  };

  MessageSet sends_;
  MessageSet receives_;
  SmallVector<ContributionSpec, 2> rounds_;  ///< Sorted.
  std::vector<MergeEdge> merge_edges_;
};

}  // namespace nudge
