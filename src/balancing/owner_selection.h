// Chooses the members that own tiles while others are late. See docs/internals/load-balancing.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "balancing/survey.h"

namespace nudge {

struct OwnerSelection {
  std::vector<Rank> owner_ranks;  ///< Ascending, and not empty.
  /// Each key is a late or degraded member. Its value is an owner without patches, which takes all of its tiles.
  std::map<Rank, Rank> substitutes;
  /// The members that could own tiles, but have none and are no substitutes. The spares are among them.
  std::vector<Rank> idle_ranks;
};

/// `loads` is indexed by rank. While `late_nodes` has a member, a large view also keeps a few *spares* without tiles,
/// as later substitutes. They are members that have none, or, if `may_create_spares` and the tiles of a late member
/// must be divided anyway, the slowest ones.
[[nodiscard]] OwnerSelection select_owners(const View& view, const std::set<NodeId>& late_nodes,
                                           const std::vector<NodeLoad>& loads, bool may_create_spares);

}  // namespace nudge
