// Carries batches to nodes without an open link, over the links that are open.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "collective/view.h"
#include "routing/route_batch.h"

namespace nudge {

/// Returns the connected rank that is nearest to `destination`, provided that it is at most half as far from it as
/// `source` is. Otherwise returns `destination`, whose link then serves later batches for that region too.
[[nodiscard]] Rank find_next_hop(Rank source, Rank destination, Rank node_count,
                                 const std::function<bool(Rank)>& is_connected);

/// Tile moves make pairs of nodes exchange a few small halos for a few steps. Opening a link for each costs more
/// than relaying, and first contact delays the halo. So a pair gets its own link only once relaying has cost as much,
/// and batches are relayed until that link is open. Batches may overtake each other. See journal/slow-links.md.
class BatchRelay {
 public:
  BatchRelay(const Platform& platform, Messenger& messenger);

  void on_view(const ViewPointer& view);
  /// `destination` is another member. Its RouteBatch handler receives the batch.
  void send_batch(NodeId destination, const RouteBatch& batch);

 private:
  [[nodiscard]] NodeId choose_next_hop(NodeId destination) const;
  /// Returns the cost of the recent relaying to `destination`, in messages.
  double& get_relay_cost(NodeId destination);

  const Platform& platform_;
  Messenger& messenger_;
  ViewPointer view_;
  Rank rank_ = 0;
  absl::flat_hash_map<NodeId, double> relay_costs_;
  TimePoint cost_expiry_time_;
};

}  // namespace nudge
