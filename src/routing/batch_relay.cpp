#include "routing/batch_relay.h"

#include "transport/link_limits.h"

namespace nudge {
namespace {

/// A handshake and the later close, in messages.
constexpr double kLinkCost = 8;
/// These bytes cost as much CPU time as a message.
constexpr double kBytesPerMessage = 32 << 10;
constexpr Duration kCostLifetime = LinkLimits{}.idle_timeout;

struct RelayedBatch {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 2, Lane::kHalo};
  NodeId destination;
  RouteBatch batch;
  NUDGE_FIELDS(destination, batch)
};

double estimate_hop_cost(const RouteBatch& batch) {
  double size_bytes = 0;
  for (const RoutedMessage& routed : batch.messages) size_bytes += static_cast<double>(routed.message.payload.size());
  return 1 + size_bytes / kBytesPerMessage;
}

}  // namespace

Rank find_next_overlay_hop(const SlotMap& slots, Rank source, Rank destination) {
  const Slot source_slot = slots.get_slot(source);
  const Slot destination_slot = slots.get_slot(destination);
  for (Slot weight = 1; weight < slots.get_slot_count(); weight *= kOverlayRadix) {
    const auto get_term = [weight](Slot slot) { return slot / weight % kOverlayRadix * weight; };
    const std::optional<Rank> hop = slots.find_rank(source_slot - get_term(source_slot) + get_term(destination_slot));
    if (hop && *hop != source) return *hop;
  }
  return destination;
}

BatchRelay::BatchRelay(const Platform& platform, Messenger& messenger) : platform_(platform), messenger_(messenger) {
  messenger.subscribe<RelayedBatch>([this](NodeId, const RelayedBatch& relayed) {
    const NodeId next_hop = choose_next_hop(relayed.destination);
    if (next_hop == relayed.destination) return messenger_.send(next_hop, relayed.batch);
    messenger_.send(next_hop, relayed);
  });
}

void BatchRelay::on_view(const ViewPointer& view) {
  view_ = view;
  rank_ = view->find_rank(messenger_.get_self()).value_or(0);
}

void BatchRelay::send_batch(NodeId destination, const RouteBatch& batch) {
  const NodeId next_hop = choose_next_hop(destination);
  if (next_hop == destination) return messenger_.send(destination, batch);
  const double hop_cost = estimate_hop_cost(batch);
  if (hop_cost >= kLinkCost) return messenger_.send(destination, batch);
  messenger_.send(next_hop, RelayedBatch{destination, batch});
  double& relay_cost = get_relay_cost(destination);
  relay_cost += hop_cost;
  if (relay_cost < kLinkCost) return;
  relay_cost = 0;
  messenger_.send(destination, RouteBatch{});  // Opens the link.
}

NodeId BatchRelay::choose_next_hop(NodeId destination) const {
  if (platform_.network.is_connected(destination)) return destination;
  const std::optional<Rank> rank = view_ ? view_->find_rank(destination) : std::nullopt;
  if (!rank || *rank == rank_) return destination;
  return view_->get_id(find_next_overlay_hop(view_->get_slots(), rank_, *rank));
}

double& BatchRelay::get_relay_cost(NodeId destination) {
  if (const TimePoint now = platform_.clock.get_time(); now >= cost_expiry_time_) {
    relay_costs_.clear();
    cost_expiry_time_ = now + kCostLifetime;
  }
  return relay_costs_[destination];
}

}  // namespace nudge
