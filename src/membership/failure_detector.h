// Watches a few members with heartbeats, and collects this node's link failures, for the coordinator to judge.
#pragma once

#include <map>
#include <vector>

#include "membership/messages.h"

namespace nudge {

class FailureDetector {
 public:
  FailureDetector(Clock& clock, Messenger& messenger);

  /// Watches the ring neighbors, and on a voter the other voters, which also keeps their links warm for an election.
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

  void receive_heartbeat(NodeId source);
  void observe_delay(Duration delay);

  Clock& clock_;
  Messenger& messenger_;
  Epoch epoch_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, Symptom> link_failures_;
  TimePoint tick_time_;
  Duration peak_delay_{};  ///< The worst recent lateness of a heartbeat or of this node's own tick. It decays.
};

}  // namespace nudge
