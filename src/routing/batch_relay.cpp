#include "routing/batch_relay.h"

#include <algorithm>

#include "base/check.h"
#include "transport/link_limits.h"

namespace nudge {
namespace {

/// A handshake and the later close, and the risk of a slow first contact, in messages.
constexpr double kLinkCost = 16;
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
  for (const PatchMessage& message : batch.messages) size_bytes += static_cast<double>(message.payload.size());
  for (const RoutedState& state : batch.states) size_bytes += static_cast<double>(get_size_bytes(state.encoded_state));
  return 1 + size_bytes / kBytesPerMessage;
}

}  // namespace

Rank find_next_hop(Rank source, Rank destination, Rank node_count, const std::function<bool(Rank)>& is_connected) {
  NUDGE_CHECK(source < node_count && destination < node_count);
  const Rank distance = std::max(source, destination) - std::min(source, destination);
  for (Rank offset = 0; offset <= distance / 2; ++offset) {
    if (offset <= destination && is_connected(destination - offset)) return destination - offset;
    if (destination + offset < node_count && is_connected(destination + offset)) return destination + offset;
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
  const auto is_connected = [this](Rank hop) { return platform_.network.is_connected(view_->get_id(hop)); };
  return view_->get_id(find_next_hop(rank_, *rank, view_->get_size(), is_connected));
}

double& BatchRelay::get_relay_cost(NodeId destination) {
  if (const TimePoint now = platform_.clock.get_time(); now >= cost_expiry_time_) {
    relay_costs_.clear();
    cost_expiry_time_ = now + kCostLifetime;
  }
  return relay_costs_[destination];
}

}  // namespace nudge
