// The tiles of an application that defines none: one for each initial patch, in a row.
#include <algorithm>
#include <ranges>

#include "nudge/core.h"

namespace nudge {

TilePosition Application::get_tile_grid() const { return {get_initial_patch_count(), 1, 1}; }

TilePosition Application::get_tile_position(PatchId patch) const {
  const auto indices = std::views::iota(std::uint64_t{1}, get_initial_patch_count());
  const auto next =
      std::ranges::partition_point(indices, [&](std::uint64_t index) { return get_initial_patch_id(index) <= patch; });
  return {static_cast<std::uint64_t>(next - indices.begin()), 0, 0};
}

PatchRange Application::get_tile_patches(const TilePosition& position) const {
  const std::uint64_t index = position[0];
  return {index == 0 ? kAllPatches.first : get_initial_patch_id(index),
          index + 1 == get_initial_patch_count() ? kAllPatches.last : get_initial_patch_id(index + 1) - 1};
}

}  // namespace nudge
