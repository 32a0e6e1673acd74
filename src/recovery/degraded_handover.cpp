#include "recovery/degraded_handover.h"

#include <algorithm>

namespace nudge {

std::map<NodeId, NodeId> choose_substitutes(const View& view, const std::map<NodeId, std::uint64_t>& overdue_bytes,
                                            const std::map<NodeId, std::uint64_t>& spare_bytes) {
  if (overdue_bytes.empty()) return {};
  std::vector<std::pair<std::uint64_t, NodeId>> candidates;
  for (const Member& member : view.get_members()) {
    if (member.is_active()) candidates.emplace_back(spare_bytes.at(member.id), member.id);
  }
  std::ranges::sort(candidates);
  std::map<NodeId, NodeId> substitutes;
  for (const auto& [node, size_bytes] : overdue_bytes) {
    if (candidates.empty() || candidates.back().first < size_bytes) continue;
    substitutes.emplace(node, candidates.back().second);
    candidates.pop_back();
  }
  return substitutes;
}

}  // namespace nudge
