#include "consensus/member_table.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace nudge {

MemberTable::MemberTable(View view) : view_(std::move(view)), encoding_(flatten_chain(encode(view_.get_roster()))) {
  for (const Member& member : view_.get_members()) sorted_ids_.push_back(member.id);
  std::sort(sorted_ids_.begin(), sorted_ids_.end());
}

const Member* MemberTable::find_member(NodeId id) const {
  const std::optional<Rank> rank = view_.find_rank(id);
  return rank ? &view_.get_members()[*rank] : nullptr;
}

MemberTablePointer intern_member_table(RunId run_id, const LogPosition& position,
                                       const std::function<MemberTable()>& build_table) {
  static std::mutex mutex;
  static std::map<std::pair<RunId, LogPosition>, std::weak_ptr<const MemberTable>> tables;

  const std::lock_guard lock(mutex);
  if (MemberTablePointer table = tables[{run_id, position}].lock()) return table;
  std::erase_if(tables, [](const auto& entry) { return entry.second.expired(); });
  auto table = std::make_shared<const MemberTable>(build_table());
  tables[{run_id, position}] = table;
  return table;
}

}  // namespace nudge
