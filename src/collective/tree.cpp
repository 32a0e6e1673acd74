#include "collective/tree.h"

#include <utility>

namespace nudge {

TreePosition find_tree_position(const View& view, NodeId self, Rank radix) {
  const SlotMap& slots = view.get_slots();
  TreePosition position{.rank = view.find_rank(self).value()};
  position.subtree_end = position.rank + 1;
  const Slot slot = slots.get_slot(position.rank);
  for (Slot stride = 1; stride < slots.get_slot_count(); stride *= radix) {
    const Slot block_begin = slot - slot % (stride * radix);
    if (const Rank first_rank = slots.count_ranks_below(block_begin); first_rank != position.rank) {
      position.parent = view.get_id(first_rank);
      break;
    }
    for (Slot index = 1; index <= radix; ++index) {
      const Rank end = slots.count_ranks_below(block_begin + index * stride);
      if (end <= position.subtree_end) continue;
      position.children.push_back(view.get_id(position.subtree_end));
      position.child_ranks.push_back(std::exchange(position.subtree_end, end));
    }
  }
  return position;
}

}  // namespace nudge
