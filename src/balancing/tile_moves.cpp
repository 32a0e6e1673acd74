#include "balancing/tile_moves.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"

namespace nudge {
namespace {

/// A node while tiles are assigned.
struct NodeBalance : MoveProblem::Node {
  double price_seconds = 0;
  bool is_involved = false;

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
  void add_price(double added_seconds) {
    price_seconds += added_seconds;
    is_involved = true;
  }
};

class NodeBalances {
 public:
  explicit NodeBalances(const MoveProblem& problem) {
    NUDGE_CHECK(!problem.nodes.empty());
    for (const MoveProblem::Node& node : problem.nodes) {
      indices_.emplace(node.id, nodes.size());
      nodes.push_back({node});
      total_speed += 1 / node.time_factor;
    }
  }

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
      plan.max_seconds = std::max(plan.max_seconds, node.get_elapsed_seconds());
      plan.price_seconds = std::max(plan.price_seconds, node.price_seconds);
      if (node.is_involved) plan.involved_nodes.push_back(node.id);
    }
    return plan;
  }

  std::vector<NodeBalance> nodes;
  double total_speed = 0;

 private:
  std::map<NodeId, std::size_t> indices_;
};

/// Pairs each node that has a surplus with the least busy nodes, one after another.
class TileMover {
 public:
  explicit TileMover(MoveProblem problem) : problem_(std::move(problem)), balances_(problem_) {
    std::ranges::stable_sort(problem_.tiles, std::greater(), &TileLoad::seconds);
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
      if (balances_.find_node(tile.owner) == nullptr) assign_tile(tile, *nodes_by_load_.begin()->second);
    }
    const std::vector sources(nodes_by_load_.rbegin(), nodes_by_load_.rend());
    for (const auto& [elapsed_seconds, source] : sources) {
      while (elapsed_seconds > mean_seconds_ && move_between(*source, *nodes_by_load_.begin()->second)) {
      }
    }
    return balances_.create_plan(map, assignments_);
  }

 private:
  /// Returns false if no set of tiles is worth its price.
  bool move_between(NodeBalance& source, NodeBalance& destination) {
    std::vector<const TileLoad*>& tiles = tiles_by_owner_[source.id];
    std::vector<const TileLoad*> chosen;
    std::vector<const TileLoad*> remaining;
    NodeBalance new_source = source;
    NodeBalance new_destination = destination;
    new_destination.seconds += problem_.new_peers_seconds;
    const double step_count = std::max(source.imbalanced_step_count, destination.imbalanced_step_count);
    double price_seconds = problem_.new_peers_price_seconds;
    for (const TileLoad* tile : tiles) {
      // Each end comes closer to the mean, and the destination does not become the busier one.
      const bool is_chosen = new_source.get_elapsed_seconds(-tile->seconds / 2) > mean_seconds_ &&
                             new_destination.get_elapsed_seconds(tile->seconds / 2) < mean_seconds_ &&
                             new_destination.get_elapsed_seconds(tile->seconds) < new_source.get_elapsed_seconds() &&
                             new_destination.has_memory_for(*tile) && tile->price_seconds <= step_count * tile->seconds;
      (is_chosen ? chosen : remaining).push_back(tile);
      if (!is_chosen) continue;
      new_source.add_tile(*tile, -1);
      new_destination.add_tile(*tile);
      price_seconds += tile->price_seconds;
    }
    const double budget_seconds =
        std::max(source.lost_seconds - source.price_seconds, destination.lost_seconds - destination.price_seconds);
    if (chosen.empty() || price_seconds > budget_seconds) return false;
    for (const TileLoad* tile : chosen) assign_tile(*tile, destination);
    change_node(destination, [&] { destination.seconds += problem_.new_peers_seconds; });
    change_node(source, [&] { source = new_source; });
    source.add_price(price_seconds);
    destination.add_price(price_seconds);
    tiles = std::move(remaining);
    return true;
  }

  void assign_tile(const TileLoad& tile, NodeBalance& destination) {
    change_node(destination, [&] { destination.add_tile(tile); });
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
  std::map<NodeId, std::vector<const TileLoad*>> tiles_by_owner_;  ///< Largest first.
  std::set<std::pair<double, NodeBalance*>> nodes_by_load_;        ///< Ties are in rank order.
  std::vector<TileAssignment> assignments_;
};

}  // namespace

MovePlan cut_ranges(MoveProblem problem) {
  NodeBalances balances(problem);
  std::vector<NodeBalance>& nodes = balances.nodes;
  const double step_count = std::ranges::max(nodes, {}, &NodeBalance::imbalanced_step_count).imbalanced_step_count;
  for (NodeBalance& node : nodes) node.seconds = node.size_bytes = 0;
  std::ranges::stable_sort(problem.tiles, {}, [](const TileLoad& tile) { return tile.patches.first; });

  double total_seconds = 0;
  std::vector<TileAssignment> pinned;
  std::erase_if(problem.tiles, [&](const TileLoad& tile) {
    total_seconds += tile.seconds;
    NodeBalance* owner = balances.find_node(tile.owner);
    if (owner == nullptr || step_count == kUnlimited || tile.price_seconds <= step_count * tile.seconds) return false;
    owner->add_tile(tile);
    pinned.push_back({tile.patches, tile.owner});
    return true;
  });

  const double mean_seconds = total_seconds / balances.total_speed;
  std::vector<TileAssignment> assignments;
  auto node = nodes.begin();
  double deficit_seconds = mean_seconds / node->time_factor - node->seconds;  // Of the nodes up to this one.
  for (const TileLoad& tile : problem.tiles) {
    while (node + 1 != nodes.end() &&
           (deficit_seconds < tile.seconds / 2 ||
            (node->size_bytes > 0 && tile.owner != node->id && !node->has_memory_for(tile)))) {
      ++node;
      deficit_seconds += mean_seconds / node->time_factor - node->seconds;
      assignments.push_back({{tile.patches.first, kAllPatches.last}, node->id});
    }
    deficit_seconds -= tile.seconds;
    node->add_tile(tile);
    if (tile.owner == node->id) continue;
    node->add_price(tile.price_seconds);
    if (NodeBalance* owner = balances.find_node(tile.owner)) owner->add_price(tile.price_seconds);
  }
  assignments.insert(assignments.end(), pinned.begin(), pinned.end());
  return balances.create_plan(TileMap(nodes.front().id), assignments);
}

MovePlan move_tiles(MoveProblem problem, const TileMap& map) { return TileMover(std::move(problem)).plan_moves(map); }

}  // namespace nudge
