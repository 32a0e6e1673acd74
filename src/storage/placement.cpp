#include "storage/placement.h"

#include <algorithm>
#include <numeric>

#include "storage/segment_format.h"

namespace nudge {

PlacementRing::PlacementRing(ViewPointer view) : view_(std::move(view)), ring_(view_->get_size()) {
  std::iota(ring_.begin(), ring_.end(), 0);
  std::ranges::stable_sort(ring_, {},
                           [&](Rank rank) -> const std::string& { return view_->get_members()[rank].failure_domain; });
}

std::vector<Rank> PlacementRing::list_candidates(Rank origin) const {
  const std::size_t start = std::ranges::find(ring_, origin) - ring_.begin();
  const std::size_t stride = (ring_.size() + kReplicaCount - 1) / kReplicaCount;
  std::vector<Rank> candidates;
  for (std::size_t shift = 0; shift < stride; ++shift) {
    for (std::size_t distance = shift; distance < ring_.size(); distance += stride) {
      candidates.push_back(ring_[(start + distance) % ring_.size()]);
    }
  }
  return candidates;
}

void PlacementRing::complete_triple(Rank origin, const std::function<bool(const Member&)>& is_eligible,
                                    std::vector<Rank>& chosen) const {
  const std::vector<Member>& members = view_->get_members();
  const std::vector<Rank> candidates = list_candidates(origin);
  for (const bool needs_unused_domain : {true, false}) {
    for (const Rank candidate : candidates) {
      if (chosen.size() >= kReplicaCount) return;
      const bool has_conflict = std::ranges::any_of(chosen, [&](Rank rank) {
        return members[rank].disk == members[candidate].disk ||
               (needs_unused_domain && members[rank].failure_domain == members[candidate].failure_domain);
      });
      if (!has_conflict && is_eligible(members[candidate])) chosen.push_back(candidate);
    }
  }
}

}  // namespace nudge
