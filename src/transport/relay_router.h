// Carries a message to a member over links that are already open. Any hop may drop it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "platform/platform.h"

namespace nudge {

/// A hop drops another node's message while this much is queued for the next hop. The origin sends it again.
inline constexpr std::uint64_t kMaxRelayQueueBytes = std::uint64_t{128} << 20U;

struct RelayHeader {
  NodeId destination;
  std::vector<NodeId> path;  ///< The nodes that have sent it, from its origin on.
  std::uint8_t lane_index = 0;
  MessageType type = 0;
  bool is_retry = false;        ///< Varies the path.
  bool has_seen_reset = false;  ///< Of a path probe: the destination has reset the link of one of the hops.
  NUDGE_FIELDS(destination, path, lane_index, type, is_retry, has_seen_reset)
};

/// A hop goes to the destination, or back along the path of the destination's last message, or else to the neighbor
/// whose id is closest to the destination's. That converges because members keep links to their neighbors on the ring
/// of ids.
class RelayRouter {
 public:
  /// Returns the members to which this node has a working link, by id.
  using NeighborSource = std::function<std::vector<NodeId>()>;

  RelayRouter(Clock& clock, Process& process, Network& links, MessageType relay_type, NeighborSource get_neighbors);

  /// Sends the message one hop further. `header.path` does not have this node yet. False if the path ends here.
  bool forward_message(RelayHeader header, const BufferChain& payload);
  /// For every relayed message that arrives. Throws Error if `header` is invalid.
  void record_arrival(const RelayHeader& header);
  void expire_routes();

 private:
  struct ReturnRoute {
    NodeId next_hop;
    TimePoint expiry_time;
  };

  [[nodiscard]] std::optional<NodeId> choose_next_hop(const RelayHeader& header);

  Clock& clock_;
  Process& process_;
  Network& links_;
  MessageType relay_type_;
  NeighborSource get_neighbors_;
  std::map<NodeId, ReturnRoute> return_routes_;  ///< By origin.
};

}  // namespace nudge
