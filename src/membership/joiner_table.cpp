#include "membership/joiner_table.h"

#include <algorithm>

namespace nudge {

void JoinerTable::add_joiner(JoinRequest request, TimePoint now) {
  const NodeId id = request.member.id;
  if (!joiners_.contains(id)) {
    const auto predecessor = ids_by_address_.find(request.member.address);
    if (predecessor != ids_by_address_.end()) remove_joiner(predecessor->second);
    ids_by_address_[request.member.address] = id;
    growth_time_ = now;
  }
  joiners_[id] = {std::move(request), now};
}

void JoinerTable::remove_joiner(NodeId id) {
  if (const auto joiner = joiners_.extract(id)) ids_by_address_.erase(joiner.mapped().request.member.address);
}

void JoinerTable::expire_joiners(TimePoint time) {
  std::erase_if(joiners_, [&](const auto& entry) {
    if (entry.second.arrival_time >= time) return false;
    ids_by_address_.erase(entry.second.request.member.address);
    return true;
  });
}

std::vector<const JoinRequest*> JoinerTable::get_joiners() const {
  std::vector<const JoinRequest*> requests;
  requests.reserve(joiners_.size());
  for (const auto& [id, joiner] : joiners_) requests.push_back(&joiner.request);
  return requests;
}

std::vector<std::vector<PruneMark>> JoinerTable::list_prune_marks() const {
  std::vector<std::vector<PruneMark>> marks;
  for (const auto& [id, joiner] : joiners_) {
    if (joiner.request.run_id != RunId{}) marks.push_back(joiner.request.prune_marks);
  }
  return marks;
}

const JoinRequest* JoinerTable::find_joiner(NodeId id) const {
  const auto found = joiners_.find(id);
  return found == joiners_.end() ? nullptr : &found->second.request;
}

}  // namespace nudge
