// Chooses the tiles that change owners.
#pragma once

#include <functional>
#include <limits>
#include <vector>

#include "balancing/survey.h"

namespace nudge {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

struct MoveProblem {
  struct Node {
    NodeId id;
    double seconds = 0;  ///< See NodeLoad, also for the next three.
    double time_factor = 1;
    double size_bytes = 0;
    double memory_budget_bytes = kUnlimited;
    /// The time that the node's surplus or deficit has cost so far, which pays for its moves.
    double lost_seconds = 0;
    /// For how many steps it has lasted. A tile moves only if it takes longer in as many steps than its move does.
    double imbalanced_step_count = kUnlimited;
    Rank rank = 0;  ///< For the caller.
  };

  /// The nodes that may own tiles, in rank order. The tiles of other nodes move at any cost.
  std::vector<Node> nodes;
  std::vector<TileLoad> tiles;
  /// The first tile that a node takes from another one brings new halo peers, which cost this once and per step.
  double new_peers_migration_seconds = 0;
  double new_peers_seconds = 0;
  int dimension_count = 1;
  double noise_floor_seconds = 0;  ///< Some node takes this long under any placement.
  /// Optional. The preferred destinations of a tile that must move, because they bring few new halo peers.
  std::function<std::vector<NodeId>(const TileLoad&)> list_heirs;
};

struct MovePlan {
  TileMap map;
  std::vector<double> node_seconds;  ///< Afterwards, in the order of the problem's nodes.
  /// By how much the busiest node's elapsed time falls, or that of an empty node rises while the former does not.
  double gain_seconds = 0;
  double migration_seconds = 0;        ///< Of the node for which the moves take longest.
  bool exceeds_memory_budget = false;  ///< A node gets a tile, and is then beyond its budget.
};

/// Gives each node, in their order, one range of ids with an equal elapsed time. `tiles` are all tiles. One that is too
/// large to move stays, as a range of its own.
[[nodiscard]] MovePlan cut_ranges(MoveProblem problem);

/// As cut_ranges, but orders the nodes so that few tiles move.
[[nodiscard]] MovePlan cut_nearest_ranges(MoveProblem problem);

/// Moves tiles of `map` from the busiest nodes to the least busy ones: the largest of a lattice, or else consecutive
/// ones. It exceeds a memory budget only for a tile that must move and fits on no node.
[[nodiscard]] MovePlan move_tiles(MoveProblem problem, const TileMap& map);

}  // namespace nudge
