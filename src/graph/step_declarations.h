// The messages and reduction rounds that one patch has declared in one step. Each may be used once.
#pragma once

#include "base/step_mark.h"
#include "base/step_summary.h"
#include "graph/message_set.h"

namespace nudge {

class StepDeclarations {
 public:
  void clear();
  /// Throws Error if the stage uses a message or a round again.
  void add_stage(const StageGraph& graph, Step step);
  void add_mark(StepMark mark, Step step);
  void add_merge_edge(MergeEdge edge) { merge_edges_.push_back(edge); }
  [[nodiscard]] bool has_receive(PatchId source, MessageTag tag) const { return receives_.contains(source, tag); }
  /// After the last stage. `token` is the patch's at the start of the step.
  void add_to_summary(ActivationId id, const Token& token, StepSummary& summary) const;

  NUDGE_FIELDS(sends_, receives_, rounds_, compressed_rounds_, merge_edges_)

 private:
  void add_round(const ContributionSpec& spec, Step step);
  /// Moves those of rounds_ that follow all of compressed_rounds_ there, up to `last_round`. A higher round stays, so
  /// that it does not prevent the compression of the next ones.
  void compress_rounds(std::uint64_t last_round);
  /// Sorted.
  [[nodiscard]] std::vector<ContributionSpec> list_rounds() const;

  MessageSet sends_;
  MessageSet receives_;
  SmallVector<ContributionSpec, 2> rounds_;                                         ///< Sorted.
  PeriodicSequence<ContributionSpec, &ContributionSpec::round> compressed_rounds_;  ///< Sorted, and not in rounds_.
  std::vector<MergeEdge> merge_edges_;
};

}  // namespace nudge
