// The messages that a patch has sent, or received, in one step.
#pragma once

#include "graph/periodic_sequence.h"
#include "graph/stage_graph.h"

namespace nudge {

/// A solver's rounds repeat the same messages with higher tags. So the set is kept as *runs* of adjacent names, and
/// runs that differ only by an offset of the tags share one *pattern*. Its size then does not grow with the rounds.
class MessageSet {
 public:
  void clear();
  /// Returns the first of `ports` that an earlier call added, or null.
  const StageGraph::Port* add_ports(std::span<const StageGraph::Port> ports);
  [[nodiscard]] bool contains(PatchId peer, MessageTag tag) const;

  /// Visits each peer at least once.
  template <typename Visitor>
  void visit_peers(const Visitor& visit) const {
    for (const Pattern& pattern : patterns_) {
      for (const auto& [tag, peer] : pattern) visit(peer);
    }
    for (const auto& [tag, peer] : names_) visit(peer);
  }

  NUDGE_FIELDS(names_, sorted_count_, runs_, patterns_)

 private:
  /// The tag comes first: it tends to increase with the stage, so that insertions are near the end.
  using MessageName = std::pair<MessageTag, PatchId>;
  using Pattern = std::vector<MessageName>;  ///< Sorted, from the tag 0.
  struct Run {
    MessageTag first_tag = 0;
    std::uint64_t pattern_index = 0;
    friend bool operator==(const Run&, const Run&) = default;
    NUDGE_FIELDS(first_tag, pattern_index)
  };

  /// Afterwards, all names from `min_tag` on are sorted in names_.
  void prepare_lookup(MessageTag min_tag);

  /// Those after the runs. Sorted only when a later stage needs a lookup, so a step with one exchange never sorts.
  SmallVector<MessageName, 6> names_;
  std::uint64_t sorted_count_ = 0;
  PeriodicSequence<Run, &Run::first_tag> runs_;  ///< Their ranges of tags are disjoint and increase.
  std::vector<Pattern> patterns_;
};

}  // namespace nudge
