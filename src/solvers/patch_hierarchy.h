// The multigrid levels within one patch. Level 0 has the patch's cells, and the last level is the one that is gathered.
// All patches have the same extents at a level, so each level is a mesh with the same links.
#pragma once

#include "solvers/interfaces.h"
#include "solvers/root_partition.h"
#include "solvers/stencil.h"

namespace nudge::mesh {

/// Bounds the memory of a tree's root where the hierarchy ends early by choice.
inline constexpr std::size_t kMaxEarlyGatheredCellCount = std::size_t{1} << 21U;

/// The extents of each level. A point smoother works only along the strongly coupled axes, so only those are coarsened.
/// Where none is strong throughout the mesh, the algebraic multigrid of the gathered level takes over early.
/// `strengths` has the sample_strengths of all patches.
[[nodiscard]] std::vector<Index> plan_levels(const PatchGrid& grid, std::vector<Point> strengths,
                                             std::size_t patch_count);

/// Calls function(link, interface) for the patch's links along the axes of `grid`.
template <typename Function>
void for_each_interface(const PatchStage& stage, const PatchGrid& grid, Function&& function) {
  const AxisSet refined_axes = get_refined_axes(stage.program.topology);
  for (const Link& link : stage.get_links()) {
    if (is_face_along(link, grid.axes)) function(link, PatchInterface(grid, refined_axes, link));
  }
}

/// What the neighbor at `link` needs for pack_hierarchy.
void pack_side_conductances(const PatchStage& stage, const Link& link, std::span<const Conductances> levels,
                            ArrayPacker& message);
/// Connects the sides of `levels` to the neighbors' `messages`, one per interface. Packs what PatchHierarchy reads, and
/// the record that GatheredLevel reads.
void pack_hierarchy(const PatchStage& stage, std::span<const Conductances> levels, bool interpolates_traces,
                    std::span<ArrayUnpacker> messages, ArrayPacker& hierarchy, ArrayPacker& record);

struct HierarchyLevel {
  PatchGrid grid;
  Stencil stencil;
  std::span<const double> interface_weights;  ///< For PatchInterface::fill_ghosts, one interface after another.
  /// For each cell of each side: the share of the difference to its ghost cell that lies between their children.
  std::span<const double> ghost_ratios;
};

class PatchHierarchy {
 public:
  PatchHierarchy(const PatchGrid& grid, ArrayUnpacker packed)
      : grid_(grid), extents_(packed.read_array<Index>()), levels_(packed) {}

  [[nodiscard]] int get_gathered_index() const { return static_cast<int>(extents_.size()) - 1; }
  [[nodiscard]] PatchGrid get_grid(int index) const { return {extents_[index], grid_.axes, grid_.interpolates_traces}; }
  [[nodiscard]] HierarchyLevel get_level(int index) const;

 private:
  PatchGrid grid_;
  std::span<const Index> extents_;
  ArrayUnpacker levels_;
};

/// Interpolates `values` of `coarse` to the next finer level, with its ghost cells, so that no exchange need follow.
void prolong_with_ghosts(const PatchStage& stage, const HierarchyLevel& coarse, const ConstArray& values,
                         const MutableArray& fine);

}  // namespace nudge::mesh
