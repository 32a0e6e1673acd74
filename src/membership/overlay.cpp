#include "membership/overlay.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr unsigned kBitsPerLevel = 3;
constexpr std::size_t kRadix = 1U << kBitsPerLevel;

/// Enough levels for at most kRadix ids in an average smallest interval.
unsigned count_levels(std::size_t member_count) {
  unsigned level_count = 0;
  for (std::size_t capacity = kRadix; capacity < member_count; capacity *= kRadix) ++level_count;
  return level_count;
}

NodeId get_interval_start(NodeId id, unsigned level) {
  const unsigned shift = 64 - level * kBitsPerLevel;
  return NodeId{id.value >> shift << shift};
}

std::vector<NodeId> walk_ring(std::span<const NodeId> sorted_ids, NodeId self, std::size_t stride, std::size_t count) {
  const std::size_t index = std::lower_bound(sorted_ids.begin(), sorted_ids.end(), self) - sorted_ids.begin();
  std::vector<NodeId> ids;
  for (std::size_t distance = 1; distance <= count && distance < sorted_ids.size(); ++distance) {
    ids.push_back(sorted_ids[(index + distance * stride) % sorted_ids.size()]);
  }
  return ids;
}

}  // namespace

std::optional<NodeId> find_overlay_parent(std::span<const NodeId> sorted_ids, NodeId self,
                                          const std::function<bool(NodeId)>& is_excluded) {
  for (unsigned level = count_levels(sorted_ids.size()); level > 0; --level) {
    auto candidate = std::lower_bound(sorted_ids.begin(), sorted_ids.end(), get_interval_start(self, level));
    for (; candidate != sorted_ids.end() && *candidate < self; ++candidate) {
      if (!is_excluded(*candidate)) return *candidate;
    }
  }
  return std::nullopt;
}

std::vector<NodeId> find_overlay_heads(std::span<const NodeId> sorted_ids) {
  if (count_levels(sorted_ids.size()) == 0) return {sorted_ids.begin(), sorted_ids.end()};
  std::vector<NodeId> heads;
  for (auto head = sorted_ids.begin(); head != sorted_ids.end();) {
    heads.push_back(*head);
    head = std::partition_point(head, sorted_ids.end(),
                                [&](NodeId id) { return get_interval_start(id, 1) <= heads.back(); });
  }
  return heads;
}

std::vector<NodeId> find_ring_successors(std::span<const NodeId> sorted_ids, NodeId self) {
  return walk_ring(sorted_ids, self, 1, kWatcherCount);
}

std::vector<NodeId> find_ring_predecessors(std::span<const NodeId> sorted_ids, NodeId self, std::size_t count) {
  return walk_ring(sorted_ids, self, sorted_ids.size() - 1, count);
}

}  // namespace nudge
