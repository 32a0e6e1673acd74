// Authenticated, reliable messages between incarnations.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "platform/data_link.h"

namespace nudge {

/// Priority on a link, highest first. A message of a higher lane overtakes a partly sent one of a lower lane.
enum class Lane : std::uint8_t {
  kControl,    ///< Heartbeats, consensus, reductions, steal tickets.
  kHalo,       ///< Messages between patches, and small migrations.
  kMigration,  ///< Large migrations, for which a step waits.
  kBulk,       ///< Replication, repair, exports, background copies of patches.
};
inline constexpr std::size_t kLaneCount = 4;

/// HOST:PORT.
using Address = std::string;

enum class LinkFailure : std::uint8_t {
  kReset,    ///< The peer's process is probably gone: refused, reset, or another incarnation has its address.
  kTimeout,  ///< No progress: a partition or a dead machine.
  kRefused,  ///< The handshake failed: wrong secret or wire version.
};

class NetworkHandler {
 public:
  virtual void on_message(NodeId source, MessageType type, BufferChain payload) = 0;
  /// Messages to or from the peer may have been lost. `peer` is zero for a failed send_to_address, and `address` is
  /// empty for a peer that connected to this node. A later send opens a new link.
  virtual void on_link_failure(NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) = 0;
  /// Where `peer` listens. Asked only when no link to it is open. Without an address the message is dropped.
  [[nodiscard]] virtual std::optional<Address> find_address(NodeId peer) const = 0;
  /// Whether `peer` and this node are members of one cluster. A member has an address, and relays for the others.
  [[nodiscard]] virtual bool is_member(NodeId /*peer*/) const { return false; }

 protected:
  ~NetworkHandler() = default;
};

/// Measured on this node's links. A CPU time is all the elapsed time that a busy worker loses, also to the kernel,
/// tunnels and the hypervisor. See journal/link-costs.md.
struct LinkEstimate {
  Duration round_trip{};
  Duration message_cpu_time{};       ///< Per end. Messages that share a write count as one.
  double bytes_per_second = 0;       ///< Of all links together, in one direction.
  double cpu_seconds_per_byte = 0;   ///< Per end.
  double bulk_bytes_per_second = 0;  ///< As bytes_per_second, for messages that may take data links.
};

/// The peer's machine has not acknowledged this node's packets for `duration`. A slow process does not cause that.
struct LinkStall {
  NodeId peer;
  Duration duration{};
};

struct LinkHealth {
  std::vector<LinkStall> stalls;
};

/// Messages from one sender to one receiver in one lane arrive once and in order, or the sender gets on_link_failure.
/// Links open on first use, and idle ones close without loss. The handler is never called from inside a send.
class Network {
 public:
  virtual ~Network() = default;

  virtual void set_handler(NetworkHandler& handler) = 0;
  /// `destination` is not this node. The payload may have any size.
  virtual void send(NodeId destination, Lane lane, MessageType type, BufferChain payload) = 0;
  /// Sends to whichever incarnation listens on `address`, which may be this node. For discovery and clients.
  virtual void send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) = 0;
  /// The same for a periodic message that must arrive as soon as `address` is reachable, and may arrive twice or out of
  /// order. A stalled link retransmits at growing intervals, so each call then also sends a copy on a new connection.
  /// Call on the event loop.
  virtual void announce_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) {
    send_to_address(address, lane, type, std::move(payload));
  }
  /// Closes the link to an evicted peer and drops what is queued, without on_link_failure.
  virtual void disconnect(NodeId peer) = 0;
  /// The same for a client's link of send_to_address. See LinkPool.
  virtual void disconnect_address(const Address& /*address*/) {}
  /// Opens the links to `peers`, which are sorted, and keeps them open while they are idle. Replaces the previous set.
  /// After a failure, only a send or another call opens a link again.
  virtual void set_persistent_peers(const std::vector<NodeId>& /*peers*/) {}
  /// Tests the open link to a member from end to end, because an expected message is late.
  virtual void probe_link(NodeId /*peer*/) {}
  /// Starts to open links to `peer` for the messages of `lane`: up to one per link thread for the bulk lane, and up to
  /// one for another. They must not outlive this object. Their failures are not reported to the handler.
  [[nodiscard]] virtual std::vector<std::unique_ptr<DataLink>> open_data_links(NodeId /*peer*/, Lane /*lane*/) {
    return {};
  }

  /// Whether a message to `peer` would leave without waiting for a handshake.
  [[nodiscard]] virtual bool is_connected(NodeId peer) const = 0;
  /// When bytes, also of an incomplete message, last arrived on the link of send_to_address. Zero if unknown.
  [[nodiscard]] virtual TimePoint get_receive_time(const Address& /*address*/) const { return {}; }
  /// Payload bytes that wait for the link to `peer`.
  [[nodiscard]] virtual std::uint64_t get_queued_bytes(NodeId /*peer*/) const { return 0; }
  [[nodiscard]] virtual std::size_t get_peer_count() const = 0;
  [[nodiscard]] virtual LinkEstimate get_link_estimate() const = 0;
  /// Call on the event loop.
  [[nodiscard]] virtual LinkHealth check_link_health() = 0;
};

}  // namespace nudge
