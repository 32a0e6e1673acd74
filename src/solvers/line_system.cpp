#include "solvers/line_system.h"

#include "mesh/trap_mask.h"
#include "solvers/line_merging.h"
#include "solvers/reduced_line_system.h"

namespace nudge::mesh {

LineSolution solve_line_system(std::string_view name, const Topology& topology, const PatchGrid& grid,
                               OuterCoupling coupling, std::span<GatheredRecord> records, const LineScheme& scheme) {
  const ScopedTrapMask trap_mask;
  const bool is_conducting = coupling == OuterCoupling::kToFace;
  std::vector<GatheredLink> links =
      is_conducting ? match_end_links(records, grid.axes) : match_links(records, grid.axes);
  const bool has_level_faces = std::ranges::any_of(links, &Link::is_finer, &GatheredLink::link);
  LineSolution solution;
  if (!is_conducting) {
    solution = ReducedLineSystem(name, topology, grid, coupling, records, std::move(links), scheme).compute_solution();
  } else if (!has_level_faces || (get_refined_axes(topology) & ~grid.axes).none()) {
    solution.replies = solve_line_chains(name, count_elements(grid.get_profile_extents()), links, records);
  } else {
    // ReducedLineSystem takes one cell at a time, so it gets only the ends next to walls and to other levels.
    MergedLines lines({&name, 1}, grid, records);
    const auto packed_records = lines.pack_records();
    std::vector<GatheredRecord> merged_records;
    merged_records.reserve(packed_records.size());
    for (const auto& [patch, record] : packed_records) merged_records.push_back({patch, 0, record.get_bytes()});
    const bool uses_bounds =
        scheme.interpolation == LevelInterpolation::kLimited || scheme.interpolation == LevelInterpolation::kShared;
    solution =
        ReducedLineSystem(name, topology, grid, coupling, merged_records, match_end_links(merged_records, grid.axes),
                          scheme, uses_bounds ? lines.find_bounds(0) : kNoBounds)
            .compute_solution();
    solution.replies = lines.split_replies(0, solution.replies);
    for (GatheredRecord& record : records) take_conducting_ends(record);
  }
  solution.has_level_faces = has_level_faces;
  return solution;
}

}  // namespace nudge::mesh
