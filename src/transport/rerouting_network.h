// Keeps messages between members flowing while their direct link is slow to open, stalled or broken.
#pragma once

#include <map>
#include <optional>

#include "transport/data_link_group.h"
#include "transport/peer_stream.h"
#include "transport/relay_router.h"

namespace nudge {

/// Wraps the platform's links. A message to a member takes the direct link and is retained until it is acknowledged.
/// If that link makes no progress, probes search for a path through other members, and the messages follow on it.
/// So a member counts as stalled or failed only if no path reaches it. Other peers get the links' own behavior.
/// Large messages outside the control lane take data links, and their numbers restore the order.
/// See journal/rerouting.md.
class ReroutingNetwork final : public Network, private NetworkHandler {
 public:
  ReroutingNetwork(Clock& clock, Process& process, Network& links);

  void set_handler(NetworkHandler& handler) override;
  void send(NodeId destination, Lane lane, MessageType type, BufferChain payload) override;
  void send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override;
  void announce_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override;
  void disconnect(NodeId peer) override;
  void disconnect_address(const Address& address) override { links_.disconnect_address(address); }
  void set_persistent_peers(const std::vector<NodeId>& peers) override;
  void probe_link(NodeId id) override;
  /// Before the links shut down: queues on them what the data links may not have delivered.
  void close_data_links();

  [[nodiscard]] bool is_connected(NodeId peer) const override;
  [[nodiscard]] std::uint64_t get_queued_bytes(NodeId peer) const override { return links_.get_queued_bytes(peer); }
  [[nodiscard]] std::size_t get_peer_count() const override { return links_.get_peer_count(); }
  [[nodiscard]] TimePoint get_receive_time(const Address& address) const override {
    return links_.get_receive_time(address);
  }
  [[nodiscard]] LinkEstimate get_link_estimate() const override { return links_.get_link_estimate(); }
  [[nodiscard]] LinkHealth check_link_health() override;

 private:
  /// A repeated reset, which is reported unless another path answers.
  struct Refusal {
    TimePoint time;
    Address address;
    std::string detail;
    unsigned failed_search_count = 0;
  };
  /// Exists while a peer's messages do not take the direct link.
  struct RelayState {
    bool has_path = false;  ///< False until a probe is answered, and while an answer is overdue.
    TimePoint probe_time = TimePoint::min();
    unsigned unanswered_probe_count = 0;
    std::optional<TimePoint> silence_start_time;
    unsigned check_count = 0;
    std::optional<Refusal> refusal;
  };
  struct Peer {
    PeerStream stream;
    DataLinkGroup data_links;
    bool is_used = false;  ///< Since the last check.
    TimePoint use_time;
    std::optional<RelayState> relay_state;
    bool is_connect_pending = false;  ///< From a direct send until the link is seen open or fails.
    bool was_connecting = false;      ///< At the last check.
    std::optional<TimePoint> reset_time;
    unsigned unacknowledged_check_count = 0;         ///< Since the last acknowledgement or link reply.
    std::optional<unsigned> link_probe_check_count;  ///< Since the unanswered link probe.
    unsigned link_probe_timeout_count = 0;
    /// And nothing else is wrong. The link may only be slow, so copies of large messages must not add to its load.
    bool is_link_reply_overdue = false;

    [[nodiscard]] bool is_relayed(Lane lane) const {
      return relay_state && (lane == Lane::kControl || !is_link_reply_overdue);
    }
    void forget_link() {
      is_connect_pending = is_link_reply_overdue = false;
      unacknowledged_check_count = 0;
      link_probe_check_count.reset();
      data_links.close_links();
    }
  };

  void on_message(NodeId source, MessageType type, BufferChain payload) override;
  void on_link_failure(NodeId id, const Address& address, LinkFailure failure, const std::string& detail) override;
  [[nodiscard]] std::optional<Address> find_address(NodeId peer) const override { return handler_->find_address(peer); }
  [[nodiscard]] bool is_member(NodeId peer) const override { return handler_->is_member(peer); }

  Peer& get_peer(NodeId id);
  [[nodiscard]] std::vector<NodeId> get_neighbors() const;
  void send_directly(NodeId id, Peer& peer, PeerStream::RetainedMessage& retained);
  void send_on_main_link(NodeId id, Peer& peer, PeerStream::RetainedMessage& retained);
  void resend_data_link_messages(NodeId id, Peer& peer);
  void check_data_links(NodeId id, Peer& peer);
  void relay_message(NodeId id, Peer& peer, PeerStream::RetainedMessage& retained);
  void send_signal(NodeId id, Peer& peer, MessageType type, bool is_relayed, bool is_retry = false);
  void use_direct_link(NodeId id, Peer& peer);
  void use_relay_path(NodeId id, Peer& peer);
  static void drop_messages(Peer& peer);
  void report_failure(NodeId id, const Address& address, LinkFailure failure, const std::string& detail);
  [[nodiscard]] bool has_recent_reset(const Peer& peer) const;
  /// Reconnects, or searches for another path. Returns false if the reset must be reported now.
  [[nodiscard]] bool hide_reset(NodeId id, Peer& peer, const Address& address, const std::string& detail);
  /// Sends a refusal to the origin if the search ends here, and the destination has reset a link of a hop too.
  void forward_path_probe(RelayHeader header, const BufferChain& probe_payload);
  void receive_path_refusal(NodeId source, const BufferChain& payload);

  void receive_relayed_message(NodeId source, BufferChain payload);
  void receive_message(NodeId source, MessageType type, BufferChain payload, bool is_relayed);
  void log_malformed_message(NodeId source, MessageType type, const Error& error);

  void check_peers();
  void check_link_progress(NodeId id, Peer& peer);
  void choose_path(NodeId id, Peer& peer, bool is_stalled);
  void send_probes();

  Clock& clock_;
  Process& process_;
  Network& links_;
  NetworkHandler* handler_ = nullptr;
  RelayRouter router_;
  std::map<NodeId, Peer> peers_;
  std::uint64_t sent_message_count_ = 0;
  Timer check_timer_;
};

}  // namespace nudge
