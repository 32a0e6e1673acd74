#include "collective/reduction_routes.h"

#include <algorithm>

namespace nudge {
namespace {

/// In a smaller cluster, few rounds meet a late packet or a stalled member.
constexpr Rank kMinMirroredMemberCount = 32;

/// Up to here, the reductions use the tree with kTreeRadix. See journal/reduction-latency.md.
constexpr Slot kMaxSmallViewSlotCount = 32;
constexpr Rank kLargeViewRadix = 4;

/// The first active leaf of `head`.
std::optional<NodeId> find_mirror(const View& view, const TreePosition& head) {
  if (view.get_size() < kMinMirroredMemberCount) return std::nullopt;
  for (std::size_t index = 0; index < head.children.size(); ++index) {
    const RankRange subtree = head.get_child_subtree(index);
    if (subtree.get_size() == 1 && view.get_members()[subtree.begin].is_active()) return head.children[index];
  }
  return std::nullopt;
}

}  // namespace

Rank choose_reduction_radix(const View& view) {
  // The slot count stays the same when members leave, so a failure changes only the links around it.
  return view.get_slots().get_slot_count() <= kMaxSmallViewSlotCount ? kTreeRadix : kLargeViewRadix;
}

ReductionRoutes find_reduction_routes(const View& view, NodeId self) {
  const auto find_position = [&](NodeId id) { return find_tree_position(view, id, choose_reduction_radix(view)); };
  ReductionRoutes routes{.tree = find_position(self), .head = self};
  const bool is_mirror = routes.tree.parent && find_mirror(view, find_position(*routes.tree.parent)) == self;
  if (is_mirror) routes.head = *routes.tree.parent;
  routes.pair = find_position(routes.head);
  const std::optional<NodeId> mirror = find_mirror(view, routes.pair);
  routes.twin = is_mirror ? routes.head : mirror;
  if (mirror) routes.mirror_rank = view.find_rank(*mirror).value();
  if (routes.pair.parent) routes.parent_mirror = find_mirror(view, find_position(*routes.pair.parent));

  // The largest subtrees are last among the children, and have the most hops to go.
  std::vector<ReductionRoutes::Recipient> leaves;
  for (std::size_t index = routes.pair.children.size(); index-- > 0;) {
    const NodeId child = routes.pair.children[index];
    if (child == mirror) continue;
    const RankRange subtree = routes.pair.get_child_subtree(index);
    const std::optional<NodeId> child_mirror = find_mirror(view, find_position(child));
    (subtree.get_size() == 1 ? leaves : routes.recipients)
        .push_back({is_mirror ? child_mirror.value_or(child) : child, subtree});
    if (child_mirror) routes.second_recipients.push_back({is_mirror ? child : *child_mirror, subtree});
  }
  if (is_mirror) std::ranges::reverse(leaves);
  routes.recipients.insert(routes.recipients.end(), leaves.begin(), leaves.end());
  std::ranges::replace(routes.pair.children, self, routes.head);
  return routes;
}

}  // namespace nudge
