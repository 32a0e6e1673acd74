// Watches a few members with heartbeats, and collects this node's link failures, for the coordinator to judge.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/messages.h"
#include "membership/timeouts.h"

namespace nudge {

/// Every timeout is a constant plus get_delay_margin(), or its maximum for a slow link.
/// See journal/failure-detection.md.
class FailureDetector {
 public:
  FailureDetector(const Platform& platform, Messenger& messenger, const Timeouts& timeouts);

  /// Watches the two predecessors on the ring.
  void update_peers(const ReplicatedState& state);
  /// Sends heartbeats, and finds the silent peers.
  void handle_tick();
  /// `peer` is a member. Returns false if the failure is already known.
  bool add_link_failure(NodeId peer, LinkFailure failure);

  /// As of the last tick: the watched peers without a heartbeat, and those that acknowledge no message.
  [[nodiscard]] const std::vector<NodeId>& get_silent_peers() const { return silent_peers_; }
  /// The silent peers, and the link failures of the current epoch.
  [[nodiscard]] std::vector<Suspicion> get_suspicions() const;
  /// Twice the worst recent lateness of a heartbeat or of this node's own tick.
  [[nodiscard]] Duration get_delay_margin() const { return 2 * peak_delay_; }

 private:
  struct Peer {
    TimePoint arrival_time;    ///< Of the last heartbeat, or when the watch began.
    Duration extra_timeout{};  ///< Until the first heartbeat, if this node or the peer may have no links yet.
  };

  void receive_heartbeat(NodeId source, Heartbeat heartbeat);
  void observe_delay(Duration delay);
  [[nodiscard]] Duration get_peer_margin(NodeId peer) const;
  void update_failover_peers(const ReplicatedState& state);
  void find_silent_predecessors();
  void find_stalled_peers(Duration own_delay);

  Clock& clock_;
  Network& network_;
  Messenger& messenger_;
  const Timeouts& timeouts_;
  Epoch epoch_;
  MemberTablePointer members_;  ///< Null unless this node is one.
  TimePoint admission_time_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, TimePoint> polled_until_;  ///< The watched members that may still be receiving a large state.
  std::map<NodeId, TimePoint> rejoin_times_;  ///< Of the watched members that have just returned after an eviction.
  std::vector<NodeId> watchers_;
  /// On a voter: the other voters and the heads of the tree. Their links are kept open for a failover.
  std::vector<NodeId> failover_peers_;
  std::vector<NodeId> silent_peers_;
  std::map<NodeId, Symptom> link_failures_;
  TimePoint tick_time_;
  Duration peak_delay_{};
};

}  // namespace nudge
