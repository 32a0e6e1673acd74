// The groups of nodes whose loads one broker matches.
#pragma once

#include <vector>

#include "collective/view.h"

namespace nudge {

/// With 16, a broker spent 2.8% of its time on steps of 140 ms.
inline constexpr Rank kMaxBrokerFanOut = 8;

/// A contiguous range of ranks. Level 0 is a single node, which is its own broker.
struct BrokerGroup {
  std::uint32_t level = 0;
  Rank begin = 0;
  Rank end = 0;

  /// A node is the broker of at most one group above level 0, unless the groups are tiny.
  [[nodiscard]] Rank get_broker() const { return begin + level % (end - begin); }
  /// Of nearly equal size, in rank order. `level` is positive.
  [[nodiscard]] std::vector<BrokerGroup> list_children() const;
};

/// The groups that contain `rank`, indexed by level. The last one is the whole cluster, and is above level 0.
[[nodiscard]] std::vector<BrokerGroup> list_enclosing_groups(Rank node_count, Rank rank);

}  // namespace nudge
