// The coarsest levels of all patches of a gather tree, as one system on its root. A vector of it has the cells of one
// record's patch after another.
#pragma once

#include "solvers/conductances.h"
#include "solvers/interfaces.h"
#include "solvers/root_partition.h"

namespace nudge::mesh {

/// A patch's part of the system. It follows pack_face_links. The two spans have the values of all interfaces.
void pack_level_record(const PatchStage& stage, const Conductances& level,
                       std::span<const double> interface_conductances, std::span<const double> interface_weights,
                       ArrayPacker& record);

/// Removes the links and the arrays of pack_level_record from the front of `record`, and returns them.
ConstBytes take_level_record(ConstBytes& record);

class GatheredLevel {
 public:
  GatheredLevel(const Topology& topology, const PatchGrid& grid)
      : grid_(grid), refined_axes_(get_refined_axes(topology)) {}

  void pack_system(std::span<const GatheredRecord> records, ArrayPacker& system) const;
  /// Returns an approximate solution, with each patch's ghost cells. The algebraic cycle omits the interpolation along
  /// coarse-fine interfaces. With `uses_gmres` it preconditions an iteration on the equations that include it.
  [[nodiscard]] std::vector<double> solve_system(ArrayUnpacker system, std::span<const double> sources,
                                                 bool uses_gmres) const;

 private:
  struct Equations;

  [[nodiscard]] std::vector<double> apply_operator(const Equations& equations, std::span<const double> values) const;
  /// For each cell of the padded patches, the row whose value it has, or -1 next to a wall or to another level.
  [[nodiscard]] std::vector<int> map_padded_cells(std::span<const GatheredLink> links, std::span<const int> rows) const;
  [[nodiscard]] PatchInterface get_interface(const GatheredLink& entry) const {
    return {grid_, refined_axes_, entry.link};
  }

  PatchGrid grid_;
  AxisSet refined_axes_;
};

}  // namespace nudge::mesh
