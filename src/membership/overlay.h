// Who talks to whom in the control plane. Both structures follow from the sorted member ids, so a change of members
// moves only a few links, and the others stay warm.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"

namespace nudge {

inline constexpr std::size_t kWatcherCount = 2;

/// The id space is split into 8 intervals, recursively. A node's parent is the lowest id in the smallest of its
/// intervals in which that is not the node itself. Returns nothing if the parent is the coordinator.
[[nodiscard]] std::optional<NodeId> find_overlay_parent(std::span<const NodeId> sorted_ids, NodeId self,
                                                        const std::function<bool(NodeId)>& is_excluded);
/// The nodes whose parent is the coordinator.
[[nodiscard]] std::vector<NodeId> find_overlay_heads(std::span<const NodeId> sorted_ids);
/// The two ids after the member `self` on the ring. They watch it.
[[nodiscard]] std::vector<NodeId> find_ring_successors(std::span<const NodeId> sorted_ids, NodeId self);
/// The nearest first.
[[nodiscard]] std::vector<NodeId> find_ring_predecessors(std::span<const NodeId> sorted_ids, NodeId self,
                                                         std::size_t count = kWatcherCount);

}  // namespace nudge
