// Translates --box, --level and --field into patch ids and blocks.
#pragma once

#include "mesh/stored_layout.h"
#include "stored_run/step_export.h"

namespace nudge {

/// Throws Error if `configuration` is not that of a mesh simulation with these axes, levels and fields.
[[nodiscard]] RecordSelection select_mesh_records(const ExportTarget& target, const mesh::Configuration& configuration);
/// Empties the blocks that are not in `blocks`.
[[nodiscard]] PatchRecord select_blocks(PatchRecord record, const std::vector<BlockId>& blocks);

}  // namespace nudge
