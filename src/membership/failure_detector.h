// Watches a few members with heartbeats, and collects this node's link failures, for the coordinator to judge.
#pragma once

#include <map>
#include <vector>

#include "membership/messages.h"

namespace nudge {

class FailureDetector {
 public:
  FailureDetector(Clock& clock, Messenger& messenger);

  /// Watches the two predecessors on the ring.
  void update_peers(const Ledger& ledger);
  /// Sends heartbeats.
  void handle_tick();
  /// `peer` is a member. Returns false if the failure is already known.
  bool add_link_failure(NodeId peer, LinkFailure failure);
  /// The peers that are silent now, and the link failures of the current epoch.
  [[nodiscard]] std::vector<Suspicion> get_suspicions() const;

 private:
  struct Peer {
    TimePoint arrival_time;  ///< Of the last heartbeat, or when the watch began.
    bool has_arrived = false;
  };

  void receive_heartbeat(NodeId source, Heartbeat heartbeat);
  void observe_delay(Duration delay);

  Clock& clock_;
  Messenger& messenger_;
  Epoch epoch_;
  std::map<NodeId, Peer> peers_;
  std::vector<NodeId> watchers_;
  std::vector<NodeId> other_voters_;        ///< Their links are kept warm for an election.
  std::map<NodeId, TimePoint> link_tests_;  ///< The members that have not been heard since their link failed then.
  std::uint64_t tick_count_ = 0;
  std::map<NodeId, Symptom> link_failures_;
  TimePoint tick_time_;
  Duration peak_delay_{};  ///< The worst recent lateness of a heartbeat or of this node's own tick. It decays.
};

}  // namespace nudge
