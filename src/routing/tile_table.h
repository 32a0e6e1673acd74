// The owner of every activation of the uncommitted steps.
#pragma once

#include <map>

#include "routing/tile_map.h"

namespace nudge {

/// The tree root extends the table, and never changes the owners of a step that a member may have started, except to
/// replace a lost node. No node starts a step after `last_step`, so all agree on the owners of the steps that they run.
struct TileTable {
  /// With `last_step`, orders the tables of a run. Zero if there is no table.
  Epoch epoch;
  Step last_step;
  std::map<Step, TileMap> maps;  ///< By the first step to which each applies.

  [[nodiscard]] bool is_newer_than(const TileTable& other) const {
    return std::pair(epoch, last_step) > std::pair(other.epoch, other.last_step);
  }
  [[nodiscard]] std::map<Step, TileMap>::const_iterator find_version(Step step) const {
    const auto next = maps.upper_bound(step);
    return next == maps.begin() ? next : std::prev(next);
  }
  [[nodiscard]] const TileMap& get_map(Step step) const { return find_version(step)->second; }
  [[nodiscard]] const TileMap& get_last_map() const { return maps.rbegin()->second; }
  void drop_steps_through(Step step) { maps.erase(maps.begin(), find_version(step + 1)); }

  NUDGE_FIELDS(epoch, last_step, maps)
};

}  // namespace nudge
