// One member's position in the aggregation tree of a view.
#pragma once

#include <optional>
#include <vector>

#include "collective/view.h"

namespace nudge {

inline constexpr Rank kTreeRadix = 16;

/// The slots form nested blocks of 16, 256 and so on. A member's parent is the first member of its smallest block in
/// which that is not the member itself. So rank 0 is the root, every subtree is a contiguous range of ranks that starts
/// at its own root, and a member that leaves or joins changes only its own edges and those of its substitute.
struct TreePosition {
  Rank rank = 0;
  Rank subtree_end = 0;  ///< One past the last rank of the subtree.
  std::optional<NodeId> parent;
  std::vector<NodeId> children;  ///< In rank order.
  std::vector<Rank> child_ranks;

  [[nodiscard]] RankRange get_child_subtree(std::size_t index) const {
    return {child_ranks[index], index + 1 < child_ranks.size() ? child_ranks[index + 1] : subtree_end};
  }
};

/// `self` is a member of `view`. With another `radix`, the blocks are its powers.
[[nodiscard]] TreePosition find_tree_position(const View& view, NodeId self, Rank radix = kTreeRadix);

}  // namespace nudge
