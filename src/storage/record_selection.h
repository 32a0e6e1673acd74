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

/// One of `count` consecutive parts of a list, whose lengths differ by at most 1.
struct Shard {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

struct RecordSelection {
  std::function<bool(PatchId)> includes_patch = [](PatchId) { return true; };
  std::vector<BlockId> blocks;  ///< The chunks of other blocks are not read, and have no data.
  Shard shard;                  ///< Of the patches that includes_patch accepts.
  /// Gets the number of records that will be read, again if the reader changes its source.
  std::function<void(std::size_t)> report_count = [](std::size_t) {};

  /// Removes the unselected entries. `entries` has one for each patch of the step, in patch order.
  template <typename Entry, typename GetPatch>
  void select_entries(std::vector<Entry>& entries, const GetPatch& get_patch) const {
    std::erase_if(entries, [&](const Entry& entry) { return !includes_patch(std::invoke(get_patch, entry)); });
    const auto get_boundary = [&, size = entries.size()](std::size_t index) {
      return entries.begin() + static_cast<std::ptrdiff_t>(size * index / shard.count);
    };
    entries.erase(get_boundary(shard.index + 1), entries.end());
    entries.erase(entries.begin(), get_boundary(shard.index));
    report_count(entries.size());
  }
};

}  // namespace nudge
