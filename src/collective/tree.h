// One member's position in the aggregation tree of a view.
#pragma once

#include <optional>
#include <vector>

#include "collective/view.h"

namespace nudge {

inline constexpr Rank kTreeRadix = 16;

/// Rank 0 is the root. A rank's parent is that rank with its lowest nonzero base-16 digit cleared, so every subtree is
/// a contiguous range of ranks that starts at its own root.
struct TreePosition {
  Rank rank = 0;
  Rank subtree_end = 0;  ///< One past the last rank of the subtree.
  std::optional<NodeId> parent;
  std::vector<NodeId> children;  ///< In rank order.
};

/// `self` is a member of `view`.
[[nodiscard]] TreePosition find_tree_position(const View& view, NodeId self);

}  // namespace nudge
