// The gathered level of a large mesh, which has one cell per patch, distributed over the gather tree.
//
// Each inner patch of the tree joins the systems of its children, and coarsens the rows that have no coupling to the
// rest of the mesh. It passes the others on unchanged. So it needs no message besides those of the tree, and the root
// gets little more than the boundaries of its children's subtrees. See journal/coarse-grid.md.
//
// A record starts with its setup as one array of bytes. A reply has the values of the child's rows, and then the value
// beyond each of its outer couplings.
#pragma once

#include "solvers/algebraic_multigrid.h"
#include "solvers/patch_hierarchy.h"

namespace nudge::mesh {

/// The setup of one patch. `level_record` is that of pack_level_record.
void pack_patch_system(const PatchStage& stage, AxisSet axes, ConstBytes level_record, ArrayPacker& setup);
/// Sets the only cell of `values` and its ghost cells from a patch's reply.
void unpack_patch_values(const PatchStage& stage, const HierarchyLevel& level, std::span<const double> reply,
                         const MutableArray& values);

/// A vector of it has the rows of one child after another.
class SubtreeSystem {
 public:
  static void pack_system(std::span<const ConstBytes> child_setups, ArrayPacker& system);
  explicit SubtreeSystem(ArrayUnpacker system);

  /// For the parent.
  [[nodiscard]] ConstBytes get_setup() const { return setup_; }
  /// The sources of the rows that the parent gets. They are linear in `sources`.
  [[nodiscard]] std::vector<double> reduce_sources(std::span<const double> sources) const;
  /// Returns the reply to each child. `reply` is the parent's, and empty on the root.
  [[nodiscard]] std::vector<std::vector<double>> solve_system(std::span<const double> sources,
                                                              std::span<const double> reply) const;

 private:
  ConstBytes setup_;
  std::span<const int> reply_sizes_;
  /// For each value of the replies: its row, or the row count plus the index of an outer coupling.
  std::span<const int> reply_indices_;
  ArrayUnpacker hierarchy_;
};

}  // namespace nudge::mesh
