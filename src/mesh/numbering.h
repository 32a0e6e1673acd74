// Patch ids along a Hilbert curve, for any root grid.
#pragma once

#include <cstdint>

#include "nudge/core.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

inline constexpr int kMaxLevel = 15;

struct PatchLocation {
  int level = 0;
  Index position{};  ///< In patches of this level.

  friend constexpr auto operator<=>(const PatchLocation&, const PatchLocation&) = default;
};

/// An id is the patch's Hilbert index in the smallest power-of-two cube that holds the domain, scaled to the finest
/// level, followed by its level. So a patch's descendants directly follow it in id order. It needs no table.
/// Along an axis whose entry of `level_shifts` is 0, a patch is numbered as the lowest of the cubes that it spans. So
/// is a root along the longer axes of `patch_shape`. A range of ids is then compact in cells, and has few ghost cells.
class PatchNumbering {
 public:
  /// Throws Error if the ids do not fit 63 bits or the positions 30.
  PatchNumbering(int dimension_count, const Index& root_patches, int max_level, const Index& level_shifts = {1, 1, 1},
                 const Index& patch_shape = {1, 1, 1});

  [[nodiscard]] PatchId get_id(const PatchLocation& location) const;
  [[nodiscard]] PatchLocation get_location(PatchId id) const;
  [[nodiscard]] std::uint64_t count_roots() const { return Box{{}, root_patches_}.count_indices(); }
  /// The root patch with the `rank`-th smallest id.
  [[nodiscard]] PatchId get_root_id(std::uint64_t rank) const;
  [[nodiscard]] const Index& get_root_patches() const { return root_patches_; }
  /// The ids of the root patch at `position` and of all its descendants.
  [[nodiscard]] PatchRange get_tree_ids(const Index& position) const;

 private:
  int dimension_count_;
  Index root_patches_;
  Index root_shifts_{};  ///< A root spans 2^root_shifts_ cubes.
  int root_bit_count_ = 0;
  int max_level_;
  Index level_shifts_;
};

}  // namespace nudge::mesh
