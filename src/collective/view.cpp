#include "collective/view.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace nudge {

View::View(Epoch epoch, Step base_step, std::vector<Member> members)
    : epoch_(epoch), base_step_(base_step), members_(std::move(members)), ranks_by_id_(members_.size()) {
  std::sort(members_.begin(), members_.end(), [](const Member& left, const Member& right) {
    return std::forward_as_tuple(left.name.size(), left.name, left.id) <
           std::forward_as_tuple(right.name.size(), right.name, right.id);
  });
  std::iota(ranks_by_id_.begin(), ranks_by_id_.end(), 0);
  std::sort(ranks_by_id_.begin(), ranks_by_id_.end(),
            [this](Rank left, Rank right) { return members_[left].id < members_[right].id; });
}

std::optional<Rank> View::find_rank(NodeId id) const {
  const auto found =
      std::partition_point(ranks_by_id_.begin(), ranks_by_id_.end(), [&](Rank rank) { return members_[rank].id < id; });
  if (found == ranks_by_id_.end() || members_[*found].id != id) return std::nullopt;
  return *found;
}

}  // namespace nudge
