// The multigrid levels within one patch. Level 0 has the patch's cells, and the last level is the one that is gathered.
// All patches have the same extents at a level, so each level is a mesh with the same links.
#pragma once

#include "solvers/interfaces.h"
#include "solvers/problem_properties.h"
#include "solvers/root_partition.h"
#include "solvers/stencil.h"

namespace nudge::mesh {

/// Bounds the memory of a tree's root where the hierarchy ends early by choice.
inline constexpr std::size_t kMaxEarlyGatheredCellCount = std::size_t{1} << 21U;

/// The extents of each level. A point smoother works only along the strongly coupled axes, so only those are coarsened.
/// Where none is strong throughout the mesh, the algebraic multigrid of the gathered level takes over early.
[[nodiscard]] std::vector<Index> plan_levels(const PatchGrid& grid, std::vector<StrengthSample> samples,
                                             std::size_t patch_count);

/// Calls function(link, interface) for the patch's links along the axes of `grid`.
template <typename Function>
void for_each_interface(const PatchStage& stage, const PatchGrid& grid, Function&& function) {
  const AxisSet refined_axes = get_refined_axes(stage.program.topology);
  for (const Link& link : stage.get_links()) {
    if (is_face_along(link, grid.axes)) function(link, PatchInterface(grid, refined_axes, link));
  }
}

/// Views `values`, which has the Conductances of one level after another.
[[nodiscard]] std::vector<Conductances> view_levels(const PatchGrid& grid, std::span<const Index> extents,
                                                    std::span<const double> values);
/// Returns the values for view_levels, given those of level 0.
[[nodiscard]] std::vector<double> coarsen_levels(const PatchGrid& grid, std::span<const Index> extents,
                                                 std::span<const double> fine_values);

/// What the neighbor at `link` needs for pack_hierarchy.
void pack_side_conductances(const PatchStage& stage, const Link& link, std::span<const Conductances> levels,
                            ArrayPacker& message);
/// Connects the sides of `levels` to the neighbors' `messages`, one per interface. Packs what PatchHierarchy reads, and
/// for more than one level the record that GatheredLevel reads.
void pack_hierarchy(const PatchStage& stage, std::span<const Conductances> levels, bool interpolates_traces,
                    std::span<ArrayUnpacker> messages, ArrayPacker& hierarchy, ArrayPacker& record);

struct HierarchyLevel {
  PatchGrid grid;
  Stencil stencil;
  std::span<const double> interface_weights;       ///< For PatchInterface::fill_ghosts, one interface after another.
  std::span<const double> interface_conductances;  ///< Of the faces that have weights.
  /// For the faces to neighbors of the same level: the conductance over the diagonal of the cell behind it.
  std::span<const double> face_shares;
  /// For each cell of each side: the share of the difference to its ghost cell that lies between their children.
  std::span<const double> ghost_ratios;
};

class PatchHierarchy {
 public:
  PatchHierarchy(const PatchGrid& grid, ConstBytes packed);

  [[nodiscard]] int get_gathered_index() const { return static_cast<int>(extents_.size()) - 1; }
  [[nodiscard]] PatchGrid get_grid(int index) const { return {extents_[index], grid_.axes, grid_.interpolates_traces}; }
  [[nodiscard]] HierarchyLevel get_level(int index) const;

 private:
  PatchGrid grid_;
  std::span<const Index> extents_;
  std::span<const std::uint64_t> level_offsets_;
  ConstBytes levels_;
};

/// Returns the neighbor's trace, and is called for each interface in order.
using TraceSource = std::function<std::span<const double>(const Link&)>;

/// Sets `image` to the operator times `values`, whose ghost cells it overwrites. Those beyond walls must be 0.
void compute_image(const PatchStage& stage, const HierarchyLevel& level, const TraceSource& get_trace,
                   const MutableArray& values, std::span<double> image);

/// Interpolates `values` of `coarse` to the next finer level, with its ghost cells, so that no exchange need follow.
void prolong_with_ghosts(const PatchStage& stage, const HierarchyLevel& coarse, const ConstArray& values,
                         const MutableArray& fine);

}  // namespace nudge::mesh
