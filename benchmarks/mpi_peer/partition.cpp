#include "mpi_peer/partition.h"

#include <cstdint>
#include <numeric>

namespace nudge::peer {
namespace {

/// Gives each rank patches until the next one would exceed `max_load`. May use any number of ranks.
Partition fill_ranks(std::span<const double> costs, double max_load) {
  Partition partition;
  int rank = 0;
  double load = 0;
  for (const double cost : costs) {
    if (load > 0 && load + cost > max_load) {
      ++rank;
      load = 0;
    }
    load += cost;
    partition.push_back(rank);
  }
  return partition;
}

}  // namespace

Partition partition_by_count(int patch_count, int rank_count) {
  Partition partition(patch_count);
  for (std::int64_t patch = 0; patch < patch_count; ++patch) {
    partition[patch] = static_cast<int>(patch * rank_count / patch_count);
  }
  return partition;
}

Partition partition_cyclically(int patch_count, int rank_count) {
  Partition partition(patch_count);
  for (int patch = 0; patch < patch_count; ++patch) partition[patch] = patch % rank_count;
  return partition;
}

Partition partition_by_cost(std::span<const double> costs, int rank_count) {
  double feasible_load = std::accumulate(costs.begin(), costs.end(), 0.0);
  double infeasible_load = feasible_load / rank_count;
  while (feasible_load > 1.001 * infeasible_load) {
    const double load = std::midpoint(infeasible_load, feasible_load);
    (fill_ranks(costs, load).back() < rank_count ? feasible_load : infeasible_load) = load;
  }
  return fill_ranks(costs, feasible_load);
}

}  // namespace nudge::peer
