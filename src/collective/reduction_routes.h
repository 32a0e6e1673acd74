// Where one member sends partial results and results. See docs/internals/reductions.md.
#pragma once

#include <optional>
#include <vector>

#include "collective/tree.h"

namespace nudge {

/// A parent handles its messages one after another, so a large view has few children per level. In a small one, each
/// further level costs more than that saves. The parents of the tree with kTreeRadix are parents in this one too.
[[nodiscard]] Rank choose_reduction_radix(const View& view);

/// A member with children may have a *mirror*: one of its leaves, which merges the same reports and sends the same
/// messages. The two form a *pair*, whose *head* is the former. Any other member is a pair of one. The heads
/// alone deliver everything, so the messages of and to mirrors can be left out at any time.
struct ReductionRoutes {
  struct Recipient {
    NodeId id;
    RankRange subtree;  ///< Of its pair.
  };

  TreePosition tree;  ///< Without regard to mirrors.
  /// The position of the head. Its children are those whose reports this member awaits, the twin included.
  TreePosition pair;
  NodeId head;
  std::optional<NodeId> twin;  ///< The other member of the pair.
  Rank mirror_rank = 0;        ///< If there is a twin.
  std::optional<NodeId> parent_mirror;
  std::vector<Recipient> recipients;  ///< Of results, in the order of sending. The twin is not among them.
  /// The other members of their pairs. So every link carries both directions, from which WaitMeter gets its delay.
  std::vector<Recipient> second_recipients;

  [[nodiscard]] bool is_mirror() const { return tree.rank != pair.rank; }
};

/// `self` is a member of `view`.
[[nodiscard]] ReductionRoutes find_reduction_routes(const View& view, NodeId self);

}  // namespace nudge
