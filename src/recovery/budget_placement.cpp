#include "recovery/budget_placement.h"

#include <algorithm>
#include <set>

#include "balancing/planner.h"

namespace nudge {
namespace {

class SpareMemory {
 public:
  SpareMemory(const std::vector<NodeId>& owners, std::map<NodeId, std::uint64_t> reported_bytes)
      : bytes_by_owner_(std::move(reported_bytes)) {
    for (const NodeId owner : owners) owners_by_bytes_.emplace(bytes_by_owner_[owner], owner);
  }

  /// Returns the owner of the patch: `preferred_owner`, unless it fits only elsewhere.
  NodeId place_patch(NodeId preferred_owner, std::uint64_t size_bytes) {
    // Consecutive patches go to one substitute, which keeps their halos local.
    for (const NodeId owner : {preferred_owner, last_substitute_, owners_by_bytes_.rbegin()->second}) {
      const auto spare = bytes_by_owner_.find(owner);
      if (spare == bytes_by_owner_.end() || spare->second < size_bytes) continue;
      set_bytes(owner, spare->second - size_bytes);
      if (owner != preferred_owner) last_substitute_ = owner;
      return owner;
    }
    set_bytes(preferred_owner, 0);
    return preferred_owner;
  }

 private:
  void set_bytes(NodeId owner, std::uint64_t size_bytes) {
    if (owners_by_bytes_.erase({std::exchange(bytes_by_owner_[owner], size_bytes), owner}) > 0)
      owners_by_bytes_.emplace(size_bytes, owner);
  }

  std::map<NodeId, std::uint64_t> bytes_by_owner_;
  std::set<std::pair<std::uint64_t, NodeId>> owners_by_bytes_;  ///< Only the members that may be substitutes.
  NodeId last_substitute_;
};

}  // namespace

void apply_memory_budgets(const Application& application, const View& view, const TileTable& former_table, Step step,
                          const BudgetReport& report, TileTable& table) {
  const auto had_member_owner = [&](Step owned_step, PatchId patch) {
    return !former_table.maps.empty() &&
           view.find_rank(former_table.get_map(owned_step).find_owner(application, patch));
  };
  SpareMemory spare_memory(list_owners(view), report.spare_bytes);
  std::map<Step, std::vector<TileAssignment>> assignments;  // By the first step of a map.
  for (const auto& [ids, size_bytes] : report.patches) {
    const PatchId patch = ids.first;
    if (had_member_owner(step, patch)) continue;
    const NodeId preferred_owner = table.get_map(step).find_owner(application, patch);
    const NodeId owner = spare_memory.place_patch(preferred_owner, size_bytes);
    if (owner == preferred_owner) continue;
    for (const auto& [first_step, map] : table.maps) {
      if (had_member_owner(first_step, patch)) continue;
      PatchRange range = ids;
      if (!former_table.maps.empty())
        range.last = std::min(range.last, former_table.get_map(first_step).find_extent(application, patch).last);
      assignments[first_step].push_back({range, owner});
    }
  }
  for (const auto& [first_step, ranges] : assignments) table.maps.at(first_step).assign_ranges(ranges);
}

}  // namespace nudge
