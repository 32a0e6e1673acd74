// The patches that this rank holds, and their migration.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "mpi_peer/layout.h"
#include "mpi_peer/partition.h"
#include "stencil/model.h"

namespace nudge::peer {

struct Patch {
  std::vector<double> values;
  std::vector<double> next_values;
  std::vector<std::byte> payload;
  std::vector<stencil::Summary> task_summaries;  ///< By task index, of the step's last stage.
  double cost_s = 0;                             ///< Measured since the last repartition.
};

/// By index in Hilbert order.
using LocalPatches = std::map<int, Patch>;

[[nodiscard]] LocalPatches initialize_patches(const stencil::Model& model, const Layout& layout,
                                              const Partition& partition, int rank);
/// Collective. Moves the patches whose rank differs between the two partitions.
void migrate_patches(const stencil::Model& model, const Layout& layout, const Partition& old_partition,
                     const Partition& new_partition, int rank, LocalPatches& patches);

}  // namespace nudge::peer
