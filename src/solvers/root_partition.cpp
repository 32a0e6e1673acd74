#include "solvers/root_partition.h"

#include <algorithm>
#include <cmath>

namespace nudge::mesh {
namespace {

constexpr std::size_t kMinClusterRootCount = 64;
/// In units of 1 / 65536. Any number of its consecutive multiples is spread evenly.
constexpr std::size_t kGoldenRatioFraction = 40503;

/// Numbers the connected components of a graph without its edges between different `colors`.
std::vector<std::size_t> label_components(const std::vector<std::vector<std::size_t>>& neighbors,
                                          const std::vector<std::size_t>& colors) {
  const std::size_t unlabeled = neighbors.size();
  std::vector<std::size_t> labels(neighbors.size(), unlabeled);
  std::size_t label_count = 0;
  for (std::size_t seed = 0; seed < neighbors.size(); ++seed) {
    if (labels[seed] != unlabeled) continue;
    labels[seed] = label_count++;
    for (std::vector<std::size_t> pending{seed}; !pending.empty();) {
      const std::size_t vertex = pending.back();
      pending.pop_back();
      for (const std::size_t neighbor : neighbors[vertex]) {
        if (labels[neighbor] != unlabeled || colors[neighbor] != colors[seed]) continue;
        labels[neighbor] = labels[seed];
        pending.push_back(neighbor);
      }
    }
  }
  return labels;
}

/// Cuts each component of n roots into about sqrt(n) ranges of ids, and returns each root's range.
std::vector<std::size_t> assign_id_ranges(const std::vector<std::size_t>& components) {
  std::vector<std::size_t> sizes(components.size());
  std::vector<std::size_t> ranges(components.size());
  for (std::size_t root = 0; root < components.size(); ++root) ranges[root] = sizes[components[root]]++;
  for (std::size_t root = 0; root < components.size(); ++root) {
    ranges[root] /= std::max(kMinClusterRootCount, static_cast<std::size_t>(std::sqrt(sizes[components[root]])));
  }
  return ranges;
}

}  // namespace

RootPartition::RootPartition(const Topology& topology, AxisSet axes, bool is_adaptive) {
  const PatchNumbering& numbering = topology.get_numbering();
  for (std::uint64_t rank = 0; rank < numbering.count_roots(); ++rank) roots_.push_back(numbering.get_root_id(rank));
  std::vector<std::vector<std::size_t>> neighbors(roots_.size());
  for (std::size_t root = 0; root < roots_.size(); ++root) {
    const PatchLocation location = numbering.get_location(roots_[root]);
    for (const Link& link : topology.create_links(location, topology.list_root_neighborhood(location))) {
      if (is_face_along(link, axes)) neighbors[root].push_back(find_root_index(link.id));
    }
  }
  const std::vector<std::size_t> components = label_components(neighbors, std::vector<std::size_t>(roots_.size()));
  cluster_indices_ =
      is_adaptive && axes.count() > 1 ? label_components(neighbors, assign_id_ranges(components)) : components;
  clusters_.resize(std::ranges::max(cluster_indices_) + 1);
  components_.resize(std::ranges::max(components) + 1);
  for (std::size_t root = 0; root < roots_.size(); ++root) {
    clusters_[cluster_indices_[root]].roots.push_back(roots_[root]);
    clusters_[cluster_indices_[root]].component = components[root];
  }
  for (std::size_t index = 0; index < clusters_.size(); ++index) {
    RootCluster& cluster = clusters_[index];
    // The leaders of parallel lines would otherwise all lie on one side of the domain, and so on few nodes.
    cluster.leading_root =
        cluster.roots[cluster.component * kGoldenRatioFraction % 65536 * cluster.roots.size() / 65536];
    components_[cluster.component].push_back(index);
  }
}

/// A root's descendants directly follow it in id order.
std::size_t RootPartition::find_root_index(PatchId patch) const {
  return std::ranges::upper_bound(roots_, patch) - roots_.begin() - 1;
}

}  // namespace nudge::mesh
