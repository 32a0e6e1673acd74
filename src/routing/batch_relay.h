// Carries batches to nodes without an open link, over a fixed overlay.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "collective/view.h"
#include "routing/route_batch.h"

namespace nudge {

/// The overlay links slots that differ in one digit of this base.
inline constexpr Rank kOverlayRadix = 16;

/// Returns the overlay neighbor of `source` that is one digit closer to `destination`, which differs from `source`.
/// Returns `destination` if the slots of all such neighbors are vacant.
[[nodiscard]] Rank find_next_overlay_hop(const SlotMap& slots, Rank source, Rank destination);

/// Stealing makes many pairs of nodes exchange a few small halos for a few steps. Opening a link for each costs more
/// than relaying, and first contact delays the halo. So a pair gets its own link only once relaying has cost as much,
/// and batches are relayed until that link is open. Batches may overtake each other. See journal/slow-links.md.
class BatchRelay {
 public:
  BatchRelay(const Platform& platform, Messenger& messenger);

  void on_view(const ViewPointer& view);
  /// `destination` is another member. Its RouteBatch handler receives the batch.
  void send_batch(NodeId destination, const RouteBatch& batch);

 private:
  /// Returns `destination` if it is connected or an overlay neighbor.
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
