// Assignments of patches, in Hilbert order, to ranks.
#pragma once

#include <span>
#include <vector>

namespace nudge::peer {

/// The rank of each patch.
using Partition = std::vector<int>;

[[nodiscard]] Partition partition_by_count(int patch_count, int rank_count);
[[nodiscard]] Partition partition_cyclically(int patch_count, int rank_count);
/// Contiguous ranges that minimize the largest total cost of a rank.
[[nodiscard]] Partition partition_by_cost(std::span<const double> costs, int rank_count);

}  // namespace nudge::peer
