#include "balancing/tile_moves.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>
#include <span>
#include <tuple>

#include "base/check.h"

namespace nudge {
namespace {

/// The sum of the tiles of a node may differ from its load by this factor.
constexpr double kRoundingFactor = 1.001;
/// Of the mean load: by how much an heir may be busier than the least busy node. See journal/late-node-handover.md.
constexpr double kMaxHeirSurplusShare = 0.75;

PatchId get_first_id(const TileLoad& tile) { return tile.patches.first; }

void sort_by_id(std::vector<TileLoad>& tiles) {
  if (std::ranges::is_sorted(tiles, {}, get_first_id)) return;
  // Each node lists its tiles in order, and most are adjacent. Sorting those runs is many times faster.
  std::vector<std::span<const TileLoad>> runs;
  for (auto begin = tiles.begin(), end = begin; end != tiles.end(); begin = end) {
    for (++end; end != tiles.end() && end[-1].patches.last + 1 == end->patches.first;) ++end;
    runs.emplace_back(begin, end);
  }
  std::ranges::stable_sort(runs, {}, [](const auto& run) { return get_first_id(run.front()); });
  std::vector<TileLoad> sorted;
  sorted.reserve(tiles.size());
  for (const auto& run : runs) sorted.insert(sorted.end(), run.begin(), run.end());
  tiles = std::move(sorted);
  // The tile of a spawned patch may lie inside a run.
  if (!std::ranges::is_sorted(tiles, {}, get_first_id)) std::ranges::stable_sort(tiles, {}, get_first_id);
}

/// A node while tiles are assigned.
struct NodeBalance : MoveProblem::Node {
  double migration_seconds = 0;
  bool has_new_tiles = false;

  [[nodiscard]] double get_elapsed_seconds(double added_seconds = 0) const {
    return (seconds + added_seconds) * time_factor;
  }
  [[nodiscard]] bool has_memory_for(const TileLoad& tile) const {
    return size_bytes + tile.size_bytes <= memory_budget_bytes;
  }
  void add_tile(const TileLoad& tile, double sign = 1) {
    seconds += sign * tile.seconds;
    size_bytes += sign * tile.size_bytes;
  }
};

class NodeBalances {
 public:
  explicit NodeBalances(const MoveProblem& problem) : noise_floor_seconds_(problem.noise_floor_seconds) {
    NUDGE_CHECK(!problem.nodes.empty());
    nodes.reserve(problem.nodes.size());
    indices_.reserve(problem.nodes.size());
    for (const MoveProblem::Node& node : problem.nodes) {
      indices_.emplace(node.id, nodes.size());
      nodes.push_back({node});
      total_speed += 1 / node.time_factor;
    }
    initial_range_ = find_elapsed_range();
  }

  /// The gain of a plan counts from no more than the present load of the busiest node.
  void limit_initial_seconds() { initial_range_.max = std::min(initial_range_.max, find_elapsed_range().max); }

  /// Null for a node that may own no tiles.
  [[nodiscard]] NodeBalance* find_node(NodeId id) {
    const auto found = indices_.find(id);
    return found == indices_.end() ? nullptr : &nodes[found->second];
  }

  [[nodiscard]] MovePlan create_plan(TileMap map, const std::vector<TileAssignment>& assignments) const {
    MovePlan plan{std::move(map)};
    plan.map.assign_ranges(assignments);
    plan.map.replace_owners(
        [this](NodeId id) { return indices_.contains(id) ? id : nodes[id.value % nodes.size()].id; });
    for (const NodeBalance& node : nodes) {
      plan.node_seconds.push_back(node.seconds);
      plan.exceeds_memory_budget |= node.has_new_tiles && node.size_bytes > node.memory_budget_bytes;
      plan.migration_seconds = std::max(plan.migration_seconds, node.migration_seconds);
    }
    const auto [min_seconds, max_seconds] = find_elapsed_range();
    plan.gain_seconds = initial_range_.max - std::max(max_seconds, noise_floor_seconds_);
    if (initial_range_.min == 0 && max_seconds <= kRoundingFactor * initial_range_.max)
      plan.gain_seconds = std::max(plan.gain_seconds, min_seconds);
    return plan;
  }

  std::vector<NodeBalance> nodes;
  double total_speed = 0;

 private:
  [[nodiscard]] std::ranges::minmax_result<double> find_elapsed_range() const {
    return std::ranges::minmax(
        std::views::transform(nodes, [](const NodeBalance& node) { return node.get_elapsed_seconds(); }));
  }

  double noise_floor_seconds_;
  absl::flat_hash_map<NodeId, std::size_t> indices_;
  std::ranges::minmax_result<double> initial_range_{};
};

/// Pairs each node that has a surplus with the least busy nodes, one after another.
class TileMover {
 public:
  explicit TileMover(MoveProblem problem) : problem_(std::move(problem)), balances_(problem_) {
    double total_seconds = 0;
    for (const TileLoad& tile : problem_.tiles) {
      tiles_by_owner_[tile.owner].push_back(&tile);
      if (balances_.find_node(tile.owner) == nullptr) total_seconds += tile.seconds;
    }
    for (NodeBalance& node : balances_.nodes) {
      total_seconds += node.seconds;
      nodes_by_load_.emplace(node.get_elapsed_seconds(), &node);
    }
    mean_seconds_ = total_seconds / balances_.total_speed;
  }

  [[nodiscard]] MovePlan plan_moves(const TileMap& map) {
    for (const TileLoad& tile : problem_.tiles) {
      if (balances_.find_node(tile.owner) == nullptr) assign_tile(tile, select_destination(tile));
    }
    const std::vector sources(nodes_by_load_.rbegin(), nodes_by_load_.rend());
    for (const auto& [elapsed_seconds, source] : sources) {
      while (elapsed_seconds > mean_seconds_ && move_between(*source, *nodes_by_load_.begin()->second)) {
      }
    }
    return balances_.create_plan(map, assignments_);
  }

 private:
  /// Null unless the least busy heir with memory for `tile` is at most a little busier than any other node.
  [[nodiscard]] NodeBalance* select_heir(const TileLoad& tile) {
    NodeBalance* best = nullptr;
    double best_seconds = nodes_by_load_.begin()->first + kMaxHeirSurplusShare * mean_seconds_;
    for (const NodeId id : problem_.list_heirs ? problem_.list_heirs(tile) : std::vector<NodeId>()) {
      NodeBalance* heir = balances_.find_node(id);
      if (heir == nullptr || !heir->has_memory_for(tile) || heir->get_elapsed_seconds() >= best_seconds) continue;
      best = heir;
      best_seconds = heir->get_elapsed_seconds();
    }
    return best;
  }

  /// An heir, or the least busy node that has memory for `tile`, or else the one with the most free memory.
  [[nodiscard]] NodeBalance& select_destination(const TileLoad& tile) {
    if (NodeBalance* heir = select_heir(tile)) return *heir;
    for (const auto& [elapsed_seconds, node] : nodes_by_load_) {
      if (node->has_memory_for(tile)) return *node;
    }
    return *std::ranges::max_element(
        balances_.nodes, {}, [](const NodeBalance& node) { return node.memory_budget_bytes - node.size_bytes; });
  }

  /// Returns false if no set of tiles is worth its cost.
  bool move_between(NodeBalance& source, NodeBalance& destination) {
    std::vector<const TileLoad*>& tiles = tiles_by_owner_[source.id];
    std::vector<const TileLoad*> chosen;
    std::vector<const TileLoad*> remaining;
    NodeBalance new_source = source;
    NodeBalance new_destination = destination;
    new_destination.seconds += problem_.new_peers_seconds;
    const double step_count = std::max(source.imbalanced_step_count, destination.imbalanced_step_count);
    double migration_seconds = problem_.new_peers_migration_seconds;
    double halo_seconds = 0;
    for (const TileLoad* tile : tiles) {
      // Each end comes closer to the mean, and the destination does not become the busier one.
      const bool is_chosen = new_source.get_elapsed_seconds(-tile->seconds / 2) > mean_seconds_ &&
                             new_destination.get_elapsed_seconds(tile->seconds / 2) < mean_seconds_ &&
                             new_destination.get_elapsed_seconds(tile->seconds) < new_source.get_elapsed_seconds() &&
                             new_destination.has_memory_for(*tile) &&
                             tile->migration_seconds <= step_count * tile->seconds;
      (is_chosen ? chosen : remaining).push_back(tile);
      if (!is_chosen) continue;
      new_source.add_tile(*tile, -1);
      new_destination.add_tile(*tile);
      migration_seconds += tile->migration_seconds;
      halo_seconds += tile->local_halo_seconds;
    }
    const double budget_seconds = std::max(source.lost_seconds - source.migration_seconds,
                                           destination.lost_seconds - destination.migration_seconds);
    if (chosen.empty() || migration_seconds > budget_seconds) return false;
    // Of the halos of consecutive tiles, those at their surface become remote, about half of them toward the source.
    halo_seconds *= std::pow(static_cast<double>(chosen.size()), -1.0 / problem_.dimension_count) / 2;
    new_source.seconds += halo_seconds;
    if (std::max(new_source.get_elapsed_seconds(), new_destination.get_elapsed_seconds(halo_seconds)) >=
        source.get_elapsed_seconds())
      return false;
    for (const TileLoad* tile : chosen) assign_tile(*tile, destination);
    change_node(destination, [&] { destination.seconds += problem_.new_peers_seconds + halo_seconds; });
    change_node(source, [&] { source = new_source; });
    source.migration_seconds += migration_seconds;
    destination.migration_seconds += migration_seconds;
    tiles = std::move(remaining);
    return true;
  }

  void assign_tile(const TileLoad& tile, NodeBalance& destination) {
    change_node(destination, [&] { destination.add_tile(tile); });
    destination.has_new_tiles = true;
    assignments_.push_back({tile.patches, destination.id});
  }

  template <typename Change>
  void change_node(NodeBalance& node, Change change) {
    nodes_by_load_.erase({node.get_elapsed_seconds(), &node});
    change();
    nodes_by_load_.emplace(node.get_elapsed_seconds(), &node);
  }

  MoveProblem problem_;
  NodeBalances balances_;
  double mean_seconds_ = 0;
  absl::flat_hash_map<NodeId, std::vector<const TileLoad*>> tiles_by_owner_;  ///< Largest first.
  std::set<std::pair<double, NodeBalance*>> nodes_by_load_;                   ///< Ties are in rank order.
  std::vector<TileAssignment> assignments_;
};

/// How much of a node's tiles lies in one of as many ranges of equal load as there are nodes.
struct RangeOverlap {
  std::size_t node_index = 0;
  std::size_t range_index = 0;
  double seconds = 0;
  std::size_t first_tile_index = 0;
};

/// The tiles are in id order. Returns the largest overlap first.
std::vector<RangeOverlap> list_overlaps(const MoveProblem& problem) {
  NodeBalances balances(problem);
  const std::size_t node_count = problem.nodes.size();
  double range_seconds = 0;
  for (const TileLoad& tile : problem.tiles) range_seconds += tile.seconds / static_cast<double>(node_count);
  std::vector<RangeOverlap> overlaps;
  std::vector<std::size_t> last_overlap_indices(node_count, problem.tiles.size());
  double preceding_seconds = 0;
  for (std::size_t index = 0; index < problem.tiles.size(); preceding_seconds += problem.tiles[index++].seconds) {
    const NodeBalance* owner = balances.find_node(problem.tiles[index].owner);
    if (owner == nullptr || range_seconds <= 0) continue;
    const auto node_index = static_cast<std::size_t>(owner - balances.nodes.data());
    const std::size_t range_index =
        std::min(static_cast<std::size_t>(preceding_seconds / range_seconds), node_count - 1);
    std::size_t& overlap_index = last_overlap_indices[node_index];
    if (overlap_index >= overlaps.size() || overlaps[overlap_index].range_index != range_index) {
      overlap_index = overlaps.size();
      overlaps.push_back({node_index, range_index, 0, index});
    }
    overlaps[overlap_index].seconds += problem.tiles[index].seconds;
  }
  std::ranges::sort(overlaps, {}, [](const RangeOverlap& overlap) {
    return std::tuple(-overlap.seconds, overlap.node_index, overlap.range_index);
  });
  return overlaps;
}

/// The node indices in the present order of their tiles. It suits small shifts, and nodes of different speeds.
std::vector<std::size_t> order_by_position(const std::vector<RangeOverlap>& overlaps, std::size_t node_count) {
  std::vector<std::size_t> positions(node_count);
  for (const RangeOverlap& overlap : std::views::reverse(overlaps))
    positions[overlap.node_index] = overlap.first_tile_index;
  std::vector<std::size_t> order(node_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return positions[index]; });
  return order;
}

/// Gives each range to the node that has most of it. The nodes that are left over jump to where the load has grown, so
/// those in between need not pass whole ranges on.
std::vector<std::size_t> order_by_overlap(const std::vector<RangeOverlap>& overlaps, std::size_t node_count) {
  std::vector<std::size_t> order(node_count, node_count);
  std::vector<bool> has_range(node_count);
  for (const RangeOverlap& overlap : overlaps) {
    if (has_range[overlap.node_index] || order[overlap.range_index] != node_count) continue;
    has_range[overlap.node_index] = true;
    order[overlap.range_index] = overlap.node_index;
  }
  auto free_range = order.begin();
  for (const std::size_t node_index : order_by_position(overlaps, node_count)) {
    if (has_range[node_index]) continue;
    free_range = std::find(free_range, order.end(), node_count);
    *free_range = node_index;
  }
  return order;
}

}  // namespace

MovePlan cut_nearest_ranges(MoveProblem problem) {
  sort_by_id(problem.tiles);
  const std::vector<RangeOverlap> overlaps = list_overlaps(problem);
  const std::vector<MoveProblem::Node> nodes = problem.nodes;
  const auto cut_in_order = [&](const std::vector<std::size_t>& order) {
    for (std::size_t index = 0; index < nodes.size(); ++index) problem.nodes[index] = nodes[order[index]];
    MovePlan plan = cut_ranges(problem);
    const std::vector<double> seconds = plan.node_seconds;
    for (std::size_t index = 0; index < nodes.size(); ++index) plan.node_seconds[order[index]] = seconds[index];
    return plan;
  };
  return std::ranges::min(cut_in_order(order_by_position(overlaps, nodes.size())),
                          cut_in_order(order_by_overlap(overlaps, nodes.size())), {}, &MovePlan::migration_seconds);
}

MovePlan cut_ranges(MoveProblem problem) {
  NodeBalances balances(problem);
  std::vector<NodeBalance>& nodes = balances.nodes;
  const double step_count = std::ranges::max(nodes, {}, &NodeBalance::imbalanced_step_count).imbalanced_step_count;
  // What remains without the tiles is the fixed cost of messages, which is about equal for all ranges.
  double fixed_seconds = 0;
  for (const NodeBalance& node : nodes) fixed_seconds += node.seconds;
  for (const TileLoad& tile : problem.tiles) fixed_seconds -= tile.seconds;
  fixed_seconds = std::max(fixed_seconds, 0.0);
  const auto remove_tiles = [&] {
    for (NodeBalance& node : nodes) {
      node.seconds = fixed_seconds / static_cast<double>(nodes.size());
      node.size_bytes = 0;
    }
  };
  // A patch that gathers from many others takes its messages along, so evening those out is no gain.
  remove_tiles();
  for (const TileLoad& tile : problem.tiles) {
    if (NodeBalance* owner = balances.find_node(tile.owner)) owner->add_tile(tile);
  }
  balances.limit_initial_seconds();
  remove_tiles();
  sort_by_id(problem.tiles);

  double total_seconds = fixed_seconds;
  std::vector<TileAssignment> pinned;
  const auto pin_tile = [&](const TileLoad& tile, NodeBalance& owner) {
    owner.add_tile(tile);
    pinned.push_back({tile.patches, owner.id});
  };
  std::erase_if(problem.tiles, [&](const TileLoad& tile) {
    total_seconds += tile.seconds;
    NodeBalance* owner = balances.find_node(tile.owner);
    if (owner == nullptr || step_count == kUnlimited || tile.migration_seconds <= step_count * tile.seconds)
      return false;
    pin_tile(tile, *owner);
    return true;
  });

  const double mean_seconds = total_seconds / balances.total_speed;
  std::vector<TileAssignment> assignments;
  auto node = nodes.begin();
  double deficit_seconds = mean_seconds / node->time_factor - node->seconds;  // Of the nodes up to this one.
  for (const TileLoad& tile : problem.tiles) {
    while (node + 1 != nodes.end() && deficit_seconds < tile.seconds / 2) {
      ++node;
      deficit_seconds += mean_seconds / node->time_factor - node->seconds;
      assignments.push_back({{tile.patches.first, kAllPatches.last}, node->id});
    }
    deficit_seconds -= tile.seconds;
    NodeBalance* owner = balances.find_node(tile.owner);
    if (owner != nullptr && !node->has_memory_for(tile)) {
      pin_tile(tile, *owner);
      continue;
    }
    node->add_tile(tile);
    if (owner == &*node) continue;
    node->has_new_tiles = true;
    // A whole new range has only new halo peers, of which there are two for each of a tile.
    node->migration_seconds +=
        tile.migration_seconds + 2 * problem.new_peers_migration_seconds * tile.seconds / mean_seconds;
    if (owner != nullptr) owner->migration_seconds += tile.migration_seconds;
  }
  assignments.insert(assignments.end(), pinned.begin(), pinned.end());
  return balances.create_plan(TileMap(nodes.front().id), assignments);
}

MovePlan move_tiles(MoveProblem problem, const TileMap& map) {
  sort_by_id(problem.tiles);
  if (!map.is_compact()) std::ranges::stable_sort(problem.tiles, std::greater(), &TileLoad::seconds);
  return TileMover(std::move(problem)).plan_moves(map);
}

}  // namespace nudge
