#include "recovery/first_placement.h"

namespace nudge {
namespace {

/// Records in more ranges than this per member were dealt by a lattice.
constexpr std::size_t kMaxRangesPerMember = 4;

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
    const std::vector<NodeId> owners = list_owner_shares(view);
    if (!allows_lattice) return TileMap::create_compact(application, owners);
    return {choose_lattice(application.get_tile_grid(), owners.size(), 1), owners};
  }
  TileMap map(assignments.front().owner);
  map.assign_ranges(assignments);
  return map;
}

}  // namespace

TileMap create_first_map(const PlannerContext& context, const BenchmarkResult& benchmark, bool allows_lattice,
                         const std::vector<RecoveryEntry>& entries) {
  return entries.empty() ? create_initial_map(context, benchmark)
                         : find_stored_map(context.application, *context.view, entries, allows_lattice);
}

}  // namespace nudge
