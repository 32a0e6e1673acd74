#include "transport/relay_router.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr std::size_t kMaxHopCount = 32;
/// Ends the search around a destination that is gone, once its neighbors on both sides have been tried.
constexpr std::ptrdiff_t kMaxHopsWithoutProgress = 4;
constexpr Duration kReturnRouteLifetime = std::chrono::seconds(20);
/// On a retry, each hop skips its best choice once in this many times.
constexpr std::uint64_t kRetrySkipPeriod = 3;
/// The same for a return route, which may be long and the only path to its destination.
constexpr std::uint64_t kReturnRouteSkipPeriod = 16;

std::uint64_t get_ring_distance(NodeId left, NodeId right) {
  return std::min(left.value - right.value, right.value - left.value);
}

}  // namespace

RelayRouter::RelayRouter(Clock& clock, Process& process, Network& links, MessageType relay_type,
                         NeighborSource get_neighbors)
    : clock_(clock),
      process_(process),
      links_(links),
      relay_type_(relay_type),
      get_neighbors_(std::move(get_neighbors)) {}

bool RelayRouter::forward_message(RelayHeader header, const BufferChain& payload) {
  header.path.push_back(process_.get_node_id());
  const std::optional<NodeId> next_hop = choose_next_hop(header);
  if (!next_hop) return false;
  // The origin retains the payload anyway. The control lane has a reserve, so that probes pass a full queue.
  const std::uint64_t max_queued_bytes = (header.lane_index == 0 ? 2 : 1) * kMaxRelayQueueBytes;
  if (header.path.size() > 1 && links_.get_queued_bytes(*next_hop) >= max_queued_bytes) return true;
  BufferChain chain = encode(header);
  chain.insert(chain.end(), payload.begin(), payload.end());
  links_.send(*next_hop, static_cast<Lane>(header.lane_index), relay_type_, std::move(chain));
  return true;
}

void RelayRouter::record_arrival(const RelayHeader& header) {
  if (header.path.empty() || header.lane_index >= kLaneCount ||
      std::ranges::count(header.path, process_.get_node_id()) > 0)
    throw_error("a relayed message has lane index {} and an invalid path of {} nodes", header.lane_index,
                header.path.size());
  return_routes_[header.path.front()] = {header.path.back(), clock_.get_time() + kReturnRouteLifetime};
}

void RelayRouter::expire_routes() {
  std::erase_if(return_routes_,
                [now = clock_.get_time()](const auto& entry) { return entry.second.expiry_time < now; });
}

std::optional<NodeId> RelayRouter::choose_next_hop(const RelayHeader& header) {
  std::vector<NodeId> candidates = get_neighbors_();
  // The node that answers a probe may not have noticed yet that the direct link is broken.
  if (header.path.size() == 1) std::erase(candidates, header.destination);
  if (std::ranges::binary_search(candidates, header.destination)) return header.destination;
  std::erase_if(candidates, [&](NodeId id) { return std::ranges::count(header.path, id) > 0; });
  if (candidates.empty() || header.path.size() >= kMaxHopCount) return std::nullopt;

  const auto route = return_routes_.find(header.destination);
  const NodeId return_hop = route == return_routes_.end() ? NodeId{} : route->second.next_hop;
  const auto get_distance = [&](NodeId id) { return get_ring_distance(id, header.destination); };
  const auto get_cost = [&](NodeId id) { return id == return_hop ? 0 : get_distance(id); };
  const bool has_return_hop = std::ranges::binary_search(candidates, return_hop);
  const std::uint64_t skip_period = has_return_hop ? kReturnRouteSkipPeriod : kRetrySkipPeriod;
  if (header.is_retry && candidates.size() > 1 && process_.generate_random() % skip_period == 0)
    candidates.erase(std::ranges::min_element(candidates, {}, get_cost));
  const NodeId next_hop = std::ranges::min(candidates, {}, get_cost);
  if (next_hop == return_hop) return next_hop;

  // The origin does not count, because it may be a ring neighbor of the destination itself.
  const auto closest = std::ranges::min_element(header.path.begin() + 1, header.path.end(), {}, get_distance);
  if (header.path.end() - closest > kMaxHopsWithoutProgress && get_distance(next_hop) > get_distance(*closest))
    return std::nullopt;
  return next_hop;
}

}  // namespace nudge
