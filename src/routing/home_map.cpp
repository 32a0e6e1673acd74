#include "routing/home_map.h"

#include <limits>

#include "base/check.h"

namespace nudge {

HomeMap::HomeMap(const Application& application, ViewPointer view, NodeId self)
    : application_(&application),
      view_(std::move(view)),
      rank_(view_->find_rank(self).value()),
      patch_count_(application.get_initial_patch_count()) {
  begin_index_ = get_begin_index(rank_);
  end_index_ = get_begin_index(rank_ + 1);
  NUDGE_CHECK(begin_index_ <= end_index_ && end_index_ <= patch_count_);
  first_id_ = get_first_id(begin_index_);
  last_id_ =
      end_index_ == patch_count_ ? PatchId{std::numeric_limits<std::uint64_t>::max()} : get_first_id(end_index_) - 1;
}

Rank HomeMap::get_home_rank(PatchId patch) const {
  if (is_own(patch)) return rank_;
  // A search instead of a table visits only the ranks on the paths to the homes that this node uses.
  Rank low = 0;
  for (Rank high = view_->get_size(); high - low > 1;) {
    const Rank middle = low + (high - low) / 2;
    const auto [first_id, is_new] = first_ids_.try_emplace(middle);
    if (is_new) first_id->second = get_first_id(get_begin_index(middle));
    (first_id->second <= patch ? low : high) = middle;
  }
  // The search agrees with is_own. Otherwise a home would pass its own messages on.
  NUDGE_CHECK(low != rank_);
  return low;
}

PatchId HomeMap::get_first_id(std::uint64_t begin_index) const {
  return begin_index == 0 ? PatchId{} : application_->get_initial_patch_id(begin_index);
}

}  // namespace nudge
