#include "balancing/owner_selection.h"

#include <algorithm>
#include <cmath>

#include "balancing/planner.h"

namespace nudge {
namespace {

/// At most one in this many owners is a spare. See journal/late-node-handover.md.
constexpr std::size_t kOwnersPerSpare = 25;
/// Of a substitute's time for the tiles, over that of a healthy member with the workers of their owner.
constexpr double kMaxSubstituteSlowdown = 1.25;

/// Late and degraded members keep their tiles if all patches would take more than this share of the others' memory
/// budgets.
constexpr double kMaxMemoryShare = 0.85;

bool has_memory_for_all_patches(const std::vector<Rank>& ranks, const std::vector<NodeLoad>& loads) {
  double spare_bytes = 0;
  for (const Rank rank : ranks) spare_bytes += kMaxMemoryShare * loads[rank].memory_budget_bytes;
  for (const NodeLoad& load : loads) spare_bytes -= load.size_bytes;
  return spare_bytes > 0;
}

/// True if the patches of the members outside `ranks` fit into the free memory of `ranks`, even if each is as large as
/// their largest. `ranks` is sorted.
bool has_memory_for_whole_patches(const std::vector<Rank>& ranks, const std::vector<NodeLoad>& loads) {
  double moved_bytes = 0;
  double max_patch_bytes = 1;
  for (Rank rank = 0; rank < loads.size(); ++rank) {
    if (std::ranges::binary_search(ranks, rank)) continue;
    moved_bytes += loads[rank].size_bytes;
    max_patch_bytes = std::max<double>(max_patch_bytes, loads[rank].max_patch_bytes);
  }
  double usable_bytes = 0;
  for (const Rank rank : ranks) {
    const double free_bytes = std::max(loads[rank].memory_budget_bytes - loads[rank].size_bytes, 0.0F);
    usable_bytes += std::floor(free_bytes / max_patch_bytes) * max_patch_bytes;
  }
  return usable_bytes >= moved_bytes;
}

/// The members of list_owners that are not late and have reported, or all of them if that leaves none.
std::vector<Rank> list_candidates(const View& view, const std::set<NodeId>& late_nodes,
                                  const std::vector<NodeLoad>& loads) {
  std::vector<Rank> all_ranks;
  std::vector<Rank> ranks;
  for (const NodeId owner : list_owners(view)) {
    const Rank rank = all_ranks.emplace_back(view.find_rank(owner).value());
    if (!late_nodes.contains(owner) && loads[rank].memory_budget_bytes > 0) ranks.push_back(rank);
  }
  return ranks.empty() ? all_ranks : ranks;
}

}  // namespace

OwnerSelection select_owners(const View& view, const std::set<NodeId>& late_nodes, const std::vector<NodeLoad>& loads,
                             bool may_create_spares) {
  const std::vector<Member>& members = view.get_members();
  OwnerSelection selection{list_candidates(view, late_nodes, loads)};
  std::vector<Rank>& owners = selection.owner_ranks;
  const bool has_excluded_members = !late_nodes.empty() || std::ranges::any_of(members, &Member::is_degraded);
  if (has_excluded_members &&
      !(has_memory_for_all_patches(owners, loads) && has_memory_for_whole_patches(owners, loads))) {
    for (Rank rank = 0; rank < view.get_size(); ++rank) {
      if (!members[rank].is_draining && loads[rank].memory_budget_bytes > 0) owners.push_back(rank);
    }
    std::ranges::sort(owners);
    owners.erase(std::ranges::unique(owners).begin(), owners.end());
    return selection;
  }
  std::vector<Rank> spares;
  std::ranges::copy_if(owners, std::back_inserter(spares), [&](Rank rank) { return loads[rank].seconds == 0; });

  bool divides_tiles = false;
  for (Rank rank = 0; rank < view.get_size(); ++rank) {
    if (loads[rank].seconds == 0 || members[rank].is_draining || std::ranges::binary_search(owners, rank)) continue;
    const double max_time_factor = kMaxSubstituteSlowdown * members[0].worker_count / members[rank].worker_count;
    const auto spare = std::ranges::find_if(spares, [&](Rank spare_rank) {
      return loads[spare_rank].time_factor <= max_time_factor &&
             loads[spare_rank].size_bytes + loads[rank].size_bytes <= loads[spare_rank].memory_budget_bytes;
    });
    divides_tiles |= spare == spares.end();
    if (spare == spares.end()) continue;
    selection.substitutes.emplace(rank, *spare);
    spares.erase(spare);
  }
  selection.idle_ranks = spares;

  // When a bound is reached, the count returns to the middle of its range, so that most changes are substitutions.
  const std::size_t max_spare_count = late_nodes.empty() ? 0 : owners.size() / kOwnersPerSpare;
  if (divides_tiles && may_create_spares) {
    std::vector<Rank> loaded_ranks;
    std::ranges::copy_if(owners, std::back_inserter(loaded_ranks), [&](Rank rank) { return loads[rank].seconds > 0; });
    std::ranges::stable_sort(loaded_ranks, std::greater(), [&](Rank rank) {
      return std::pair(loads[rank].time_factor * static_cast<float>(members[rank].worker_count),
                       loads[rank].measured_overhead_seconds);
    });
    spares.insert(spares.end(), loaded_ranks.begin(), loaded_ranks.end());
  }
  if (divides_tiles || spares.size() > max_spare_count) spares.resize(std::min(spares.size(), max_spare_count / 2));
  std::erase_if(owners, [&](Rank rank) { return std::ranges::count(spares, rank) > 0; });
  return selection;
}

}  // namespace nudge
