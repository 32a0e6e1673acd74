#include "recovery/recovery_plan.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <tuple>

#include "balancing/planner.h"
#include "recovery/budget_placement.h"

namespace nudge {
namespace {

/// Each heir adds a range to the table and peers to the lost tiles' neighbors. See journal/spread-replay.md.
constexpr std::size_t kMaxHeirsPerLostNode = 64;
/// As many nodes hold the records, so fewer heirs would save no transfer.
constexpr std::size_t kMinHeirsPerLostNode = 2;
/// Below this, a small cluster would lose too much of its speed in the replay.
constexpr std::size_t kMinCandidateCount = 4;
/// An heir's share of a step takes at least the CPU time of this many messages, which its new halos cost in each step.
constexpr std::int64_t kMinMessagesPerShare = 4;

/// A patch that a lost node owns in some step of the table.
struct LostPatch {
  PatchId id;
  std::vector<NodeId> holders;  ///< Best first.
  NodeId heir;
};

std::set<NodeId> list_lost_owners(const View& view, TileMap map) {
  std::set<NodeId> lost_owners;
  map.replace_owners([&](NodeId owner) {
    if (!view.find_rank(owner)) lost_owners.insert(owner);
    return owner;
  });
  return lost_owners;
}

/// Ascending. The initial patches stand for the tiles without an entry: those that a lost node was to get in a later
/// step, and all before the first commit.
std::vector<LostPatch> list_lost_patches(const RecoveryProblem& problem, const TileTable& table,
                                         const std::set<NodeId>& lost_owners) {
  const Application& application = problem.application;
  const auto is_lost_at_first = [&](PatchId patch) {
    return lost_owners.contains(table.get_map(problem.base_step + 1).find_owner(application, patch));
  };
  std::map<PatchId, std::vector<NodeId>> holders;
  for (const RecoveryEntry& entry : problem.report.entries) {
    if (is_lost_at_first(entry.summary.id.patch)) holders[entry.summary.id.patch].push_back(entry.holder);
  }
  for (const auto& [first_step, map] : table.maps) {
    if (!problem.moves_patches) break;
    for (const NodeId owner : lost_owners) {
      for (const std::uint64_t index : map.list_initial_indices(application, owner)) {
        const PatchId patch = application.get_initial_patch_id(index);
        if (problem.base_step == Step{} || !is_lost_at_first(patch)) holders.try_emplace(patch);
      }
    }
  }
  std::vector<LostPatch> patches;
  patches.reserve(holders.size());
  for (auto& [patch, nodes] : holders) patches.push_back({patch, std::move(nodes)});
  return patches;
}

/// The members that have the only reachable copy of a record.
std::set<NodeId> list_last_holders(const RecoveryReport& report) {
  std::map<PatchId, std::set<NodeId>> holders;
  for (const RecoveryEntry& entry : report.entries) {
    if (entry.evidence == Evidence::kRecord) holders[entry.summary.id.patch].insert(entry.holder);
  }
  std::set<NodeId> last_holders;
  for (const auto& [patch, nodes] : holders) {
    if (nodes.size() == 1) last_holders.insert(*nodes.begin());
  }
  return last_holders;
}

std::size_t count_heirs(const RecoveryProblem& problem, std::size_t lost_node_count, std::size_t patch_count) {
  std::size_t count = (problem.moves_patches ? kMaxHeirsPerLostNode : kMinHeirsPerLostNode) * lost_node_count;
  if (problem.patch_step_time > Duration::zero() && problem.message_time > Duration::zero()) {
    // Whole patches, since the largest share sets the pace.
    const std::size_t share_size = std::max(
        1L, std::lround(to_seconds(kMinMessagesPerShare * problem.message_time) / to_seconds(problem.patch_step_time)));
    const std::size_t share_count = (patch_count + share_size - 1) / share_size;
    count = std::clamp(share_count, kMinHeirsPerLostNode * lost_node_count, count);
  }
  return std::min(count, patch_count);
}

/// Removes from `candidates` the first of `holders` that it has, or else the member that follows the best holder.
Rank take_heir(const View& view, const std::vector<NodeId>& holders, std::set<Rank>& candidates) {
  for (const NodeId holder : holders) {
    if (const Rank rank = view.find_rank(holder).value(); candidates.erase(rank) > 0) return rank;
  }
  const auto next = candidates.lower_bound(holders.empty() ? 0 : view.find_rank(holders.front()).value());
  return candidates.extract(next == candidates.end() ? candidates.begin() : next).value();
}

/// Cuts `patches` into runs, in proportion to the heirs' workers. Ids follow a space-filling curve, so a run is
/// compact.
void assign_heirs(const RecoveryProblem& problem, std::size_t lost_node_count, std::vector<LostPatch>& patches) {
  const View& view = problem.view;
  std::set<Rank> candidates;
  for (const NodeId owner : list_owners(view)) candidates.insert(candidates.end(), view.find_rank(owner).value());
  // A task of a lost patch may have ended its owners, and would then end the log's quorum or a last copy too.
  const auto exclude_candidate = [&](NodeId id) {
    if (candidates.size() > kMinCandidateCount) candidates.erase(view.find_rank(id).value());
  };
  std::ranges::for_each(problem.protected_voters, exclude_candidate);
  std::ranges::for_each(list_last_holders(problem.report), exclude_candidate);
  const std::size_t heir_count = std::min(count_heirs(problem, lost_node_count, patches.size()), candidates.size());
  std::vector<const Member*> heirs;
  std::uint64_t total_worker_count = 0;
  for (std::size_t index = 0; index < heir_count; ++index) {
    const LostPatch& first_patch = patches[index * patches.size() / heir_count];
    heirs.push_back(&view.get_members()[take_heir(view, first_patch.holders, candidates)]);
    total_worker_count += heirs.back()->worker_count;
  }
  std::size_t index = 0;
  std::uint64_t worker_count = 0;
  for (const Member* heir : heirs) {
    worker_count += heir->worker_count;
    for (; index < patches.size() * worker_count / total_worker_count; ++index) patches[index].heir = heir->id;
  }
}

void replace_lost_owners(const RecoveryProblem& problem, TileTable& table) {
  const Application& application = problem.application;
  std::set<NodeId> lost_owners;
  for (const auto& [first_step, map] : table.maps) lost_owners.merge(list_lost_owners(problem.view, map));
  if (lost_owners.empty()) return;
  std::vector<LostPatch> patches = list_lost_patches(problem, table, lost_owners);
  assign_heirs(problem, lost_owners.size(), patches);
  const std::vector<NodeId> owners = list_owners(problem.view);
  for (auto& [first_step, map] : table.maps) {
    std::vector<TileAssignment> assignments;
    std::optional<PatchId> previous_patch;
    for (const LostPatch& patch : patches) {
      if (!lost_owners.contains(map.find_owner(application, patch.id))) continue;
      // The range includes the ids of the patch's descendants.
      PatchRange range = map.find_extent(application, patch.id);
      if (std::exchange(previous_patch, patch.id) >= range.first) range.first = patch.id;
      assignments.push_back({range, patch.heir});
    }
    map.assign_ranges(assignments);
    map.replace_owners(
        [&](NodeId owner) { return lost_owners.contains(owner) ? owners[owner.value % owners.size()] : owner; });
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

RecoveryResult plan_recovery(RecoveryProblem problem) {
  const Application& application = problem.application;
  const View& view = problem.view;
  const Step base_step = problem.base_step;
  RecoveryReport& report = problem.report;
  std::ranges::sort(report.entries, {}, [](const RecoveryEntry& entry) {
    return std::tuple(entry.summary.id.patch, entry.evidence, entry.rank, entry.holder);
  });
  const Step first_step = base_step + 1;
  RecoveryResult result{report.table, report.newest_step != Step{}};
  TileTable& table = result.table;
  if (table.maps.empty() && base_step == Step{}) table = report.proposed_table;
  if (table.maps.empty()) table.maps.emplace(first_step, problem.create_first_map(report.entries));
  table.drop_steps_through(base_step);
  table.epoch = view.get_epoch();
  // Until they get this table, the members start no step after newest_step.
  table.last_step = std::max({first_step, report.newest_step + 1, table.maps.rbegin()->first});
  replace_lost_owners(problem, table);
  apply_memory_budgets(application, view, report.table, first_step,
                       {list_patch_sizes(report.entries), report.spare_bytes}, table);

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
