// The groups of nodes whose loads one broker matches.
#pragma once

#include <vector>

#include "collective/view.h"

namespace nudge {

inline constexpr Rank kMaxBrokerFanOut = 8;
inline constexpr Rank kBrokerRotationCount = 8;

/// The members of a contiguous range of slots, which are the ranks from `begin` up to `end`. Level 0 is a single node,
/// which is its own broker.
struct BrokerGroup {
  std::uint32_t level = 0;
  Rank begin = 0;
  Rank end = 0;
  Slot begin_slot = 0;
  Slot end_slot = 0;
  SlotMap slots;

  /// The role rotates among kBrokerRotationCount nodes, so that none spends much of its time on it. In one round a node
  /// is the broker of at most two groups above level 0.
  [[nodiscard]] Rank get_broker(std::uint64_t round_index) const;
  /// Of nearly equal slot counts, in rank order, without the empty ones. `level` is positive.
  [[nodiscard]] std::vector<BrokerGroup> list_children() const;
};

/// The groups that contain `rank`, indexed by level. The last one is the whole cluster, and is above level 0.
[[nodiscard]] std::vector<BrokerGroup> list_enclosing_groups(const SlotMap& slots, Rank rank);

/// The later members of the smallest of the enclosing `groups`, and the brokers to which `rank` reports in any round.
/// Over all ranks, these are the links that the rounds use.
[[nodiscard]] std::vector<Rank> list_fixed_peers(const std::vector<BrokerGroup>& groups, Rank rank);

}  // namespace nudge
