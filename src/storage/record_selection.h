// The part of a step that a reader asks for.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "nudge/core.h"

namespace nudge {

/// An empty list selects all blocks.
[[nodiscard]] inline bool is_block_selected(const std::vector<BlockId>& blocks, BlockId block) {
  return blocks.empty() || std::ranges::count(blocks, block) > 0;
}

struct RecordSelection {
  std::function<bool(PatchId)> includes_patch = [](PatchId) { return true; };
  std::vector<BlockId> blocks;  ///< The chunks of other blocks are not read, and have no data.
};

}  // namespace nudge
