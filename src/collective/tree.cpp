#include "collective/tree.h"

#include <algorithm>

namespace nudge {

TreePosition find_tree_position(const View& view, NodeId self) {
  const Rank rank = view.find_rank(self).value();
  TreePosition position{.rank = rank};
  Rank stride = 1;
  for (; stride < view.get_size() && rank % (stride * kTreeRadix) == 0; stride *= kTreeRadix) {
    const Rank end = std::min(view.get_size(), rank + stride * kTreeRadix);
    for (Rank child = rank + stride; child < end; child += stride) position.children.push_back(view.get_id(child));
  }
  position.subtree_end = std::min(view.get_size(), rank + stride);
  if (rank != 0) position.parent = view.get_id(rank - rank % (stride * kTreeRadix));
  return position;
}

}  // namespace nudge
