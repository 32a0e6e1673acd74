// The sets of root patches that links along some axes connect: lines, surfaces or the whole mesh.
#pragma once

#include <vector>

#include "mesh/topology.h"
#include "solvers/grid.h"

namespace nudge::mesh {

/// Connected roots of one component. A line has one cluster, and so has any component unless the mesh is adaptive.
struct RootCluster {
  std::vector<PatchId> roots;  ///< Sorted.
  PatchId leading_root;        ///< Its first patch leads the cluster.
  std::size_t component = 0;
};

class RootPartition {
 public:
  RootPartition(const Topology& topology, AxisSet axes, bool is_adaptive);

  /// The root that is or contains `patch`.
  [[nodiscard]] PatchId find_root(PatchId patch) const { return roots_[find_root_index(patch)]; }
  [[nodiscard]] std::size_t find_cluster_index(PatchId patch) const { return cluster_indices_[find_root_index(patch)]; }
  [[nodiscard]] const RootCluster& get_cluster(std::size_t index) const { return clusters_[index]; }
  [[nodiscard]] const std::vector<std::size_t>& get_cluster_indices(std::size_t component) const {
    return components_[component];
  }

 private:
  [[nodiscard]] std::size_t find_root_index(PatchId patch) const;

  std::vector<PatchId> roots_;
  std::vector<std::size_t> cluster_indices_;
  std::vector<RootCluster> clusters_;
  std::vector<std::vector<std::size_t>> components_;
};

[[nodiscard]] inline bool is_face_along(const Link& link, AxisSet axes) {
  return link.is_face() && axes[link.get_face_axis()];
}

/// The axes along which a patch's children have half its cell size.
[[nodiscard]] inline AxisSet get_refined_axes(const Topology& topology) {
  const Index& shifts = topology.get_level_shifts();
  return static_cast<unsigned>(shifts[0] + 2 * shifts[1] + 4 * shifts[2]);
}

}  // namespace nudge::mesh
