// Translates --box, --level and --field into patch ids and blocks.
#pragma once

#include "mesh/stored_layout.h"
#include "mesh/topology.h"
#include "stored_run/step_export.h"

namespace nudge {

/// Cells of one level, from `lower` up to but excluding `upper`. A fine level has more than an Index holds.
struct LevelCells {
  std::array<std::int64_t, 3> lower{};
  std::array<std::int64_t, 3> upper{1, 1, 1};
};

/// The cells of `level` that overlap a valid --box, or all if it is empty. Throws Error if there are none.
[[nodiscard]] LevelCells select_level_cells(const mesh::Topology& topology, int level, std::span<const double> box);
/// Throws Error if `configuration` is not that of a mesh simulation with these axes, levels and fields.
[[nodiscard]] RecordSelection select_mesh_records(const ExportTarget& target, const mesh::Configuration& configuration);
/// Empties the blocks that are not in `blocks`.
[[nodiscard]] PatchRecord select_blocks(PatchRecord record, const std::vector<BlockId>& blocks);

}  // namespace nudge
