#include "recovery/tile_recovery.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "recovery/budget_placement.h"

namespace nudge {
namespace {

/// Records in more ranges than this per member were dealt by a lattice.
constexpr std::size_t kMaxRangesPerMember = 4;

struct LostRecords {
  std::vector<PatchId> patches;  ///< Ascending.
  std::set<NodeId> holders;
};

/// Leaves each record with its best holder, if the result is compact.
TileMap find_stored_map(const Application& application, const View& view, const std::vector<RecoveryEntry>& entries,
                        bool allows_lattice) {
  std::vector<TileAssignment> assignments;
  std::optional<PatchId> previous_patch;
  for (const RecoveryEntry& entry : entries) {
    const PatchId patch = entry.summary.id.patch;
    if (std::exchange(previous_patch, patch) == patch) continue;
    if (assignments.empty() || assignments.back().owner != entry.holder) {
      assignments.push_back({{patch, kAllPatches.last}, entry.holder});
    }
  }
  if (assignments.size() > kMaxRangesPerMember * view.get_size()) {
    const std::vector<NodeId> owners = list_owners(view);
    if (!allows_lattice) return TileMap::create_compact(application, owners);
    return {choose_lattice(application.get_tile_grid(), owners.size(), 1), owners};
  }
  TileMap map(assignments.front().owner);
  map.assign_ranges(assignments);
  return map;
}

void replace_lost_owners(const Application& application, const View& view, const std::vector<RecoveryEntry>& entries,
                         TileTable& table) {
  std::map<NodeId, LostRecords> lost_records;
  for (const RecoveryEntry& entry : entries) {
    const auto [patch, step] = entry.summary.id;
    const NodeId owner = table.get_map(step).find_owner(application, patch);
    if (view.find_rank(owner) || !view.get_members()[view.find_rank(entry.holder).value()].is_active()) continue;
    LostRecords& lost = lost_records[owner];
    if (lost.patches.empty() || lost.patches.back() != patch) lost.patches.push_back(patch);
    lost.holders.insert(entry.holder);
  }
  const std::vector<NodeId> owners = list_owners(view);
  for (auto& [first_step, map] : table.maps) {
    std::vector<TileAssignment> assignments;
    for (const auto& [owner, lost] : lost_records) {
      const std::vector holders(lost.holders.begin(), lost.holders.end());
      for (std::size_t index = 0; index < lost.patches.size(); ++index) {
        const PatchId patch = lost.patches[index];
        const std::size_t holder_index = index * holders.size() / lost.patches.size();
        if (holder_index == 0 || map.find_owner(application, patch) != owner) continue;
        PatchRange range = map.find_extent(application, patch);
        if (range.first <= lost.patches[index - 1]) range.first = patch;
        assignments.push_back({range, holders[holder_index]});
      }
    }
    map.assign_ranges(assignments);
    map.replace_owners([&](NodeId owner) {
      if (view.find_rank(owner)) return owner;
      const auto lost = lost_records.find(owner);
      return lost != lost_records.end() ? *lost->second.holders.begin() : owners[owner.value % owners.size()];
    });
  }
}

/// `entries` are sorted by patch.
std::vector<SizedPatch> list_patch_sizes(const std::vector<RecoveryEntry>& entries) {
  std::vector<SizedPatch> patches;
  for (const RecoveryEntry& entry : entries) {
    const PatchId patch = entry.summary.id.patch;
    if (patches.empty() || patches.back().ids.first != patch) {
      if (!patches.empty()) patches.back().ids.last = patch - 1;
      patches.push_back({{patch, kAllPatches.last}});
    }
    patches.back().size_bytes = std::max(patches.back().size_bytes, entry.size_bytes);
  }
  return patches;
}

}  // namespace

RecoveryResult recover_tiles(const PlannerContext& context, Step base_step, RecoveryReport report,
                             bool allows_lattice) {
  const Application& application = context.application;
  const View& view = *context.view;
  std::ranges::sort(report.entries, {}, [](const RecoveryEntry& entry) {
    return std::tuple(entry.summary.id.patch, entry.evidence, entry.rank, entry.holder);
  });
  const Step first_step = base_step + 1;
  RecoveryResult result{report.table, report.newest_step != Step{}};
  TileTable& table = result.table;
  if (table.maps.empty() && base_step == Step{}) table = report.proposed_table;
  if (table.maps.empty()) {
    table.maps.emplace(first_step, report.entries.empty()
                                       ? create_initial_map(context, report.benchmark)
                                       : find_stored_map(application, view, report.entries, allows_lattice));
  }
  table.drop_steps_through(base_step);
  table.epoch = view.get_epoch();
  // Until they get this table, the members start no step after newest_step.
  table.last_step = std::max({first_step, report.newest_step + 1, table.maps.rbegin()->first});
  replace_lost_owners(application, view, report.entries, table);
  apply_memory_budgets(context, report.table, first_step, {list_patch_sizes(report.entries), report.spare_bytes},
                       table);

  for (const RecoveryEntry& entry : report.entries) {
    const NodeId owner = table.get_map(first_step).find_owner(application, entry.summary.id.patch);
    std::vector<RecoveryEntry>& entries = result.entries[view.find_rank(owner).value()];
    if (entries.empty() || entries.back().summary.id != entry.summary.id) {
      entries.push_back(entry);
    } else if (entry.holder == owner && entry.evidence == entries.back().evidence) {
      entries.back() = entry;
    }
  }
  return result;
}

}  // namespace nudge
