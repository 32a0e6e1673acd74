// What a node does at the root of the control tree: coordinate if it is the Raft leader, and otherwise bootstrap.
#pragma once

#include <optional>

#include "membership/bootstrapper.h"
#include "membership/coordinator.h"
#include "membership/observer_feed.h"

namespace nudge {

class RootRole {
 public:
  /// `state` is the acknowledged one. The references must stay valid.
  RootRole(const Platform& platform, Messenger& messenger, const ControlOptions& options, ControlTree& tree,
           LogReplica& replica, StateStream& stream, CommitHistory& history, const ObserverFeed& feed,
           const std::optional<ReplicatedState>& state);

  /// Call after each event of the Raft server.
  void handle_server_change();
  void handle_request(Request request);
  /// Call when an epoch is acknowledged.
  void handle_new_members(const MemberTable& members);
  void handle_link_failure(NodeId peer, const Address& address, LinkFailure failure);
  /// `delay_margin` is the failure detector's.
  void handle_tick(Duration delay_margin);

  [[nodiscard]] std::optional<Address> find_address(NodeId peer) const;

 private:
  void update_announcement();
  void advertise_coordinator(bool is_new);
  void hand_over_if_stale(RunId run_id, const LogPosition& ended_log_position);
  void send_run_notice();

  Platform platform_;
  Messenger& messenger_;
  const ControlOptions& options_;
  ControlTree& tree_;
  LogReplica& replica_;
  StateStream& stream_;
  const ObserverFeed& feed_;
  const std::optional<ReplicatedState>& state_;
  JoinerTable joiners_;
  Bootstrapper bootstrapper_;
  std::optional<Coordinator> coordinator_;
  Timer bootstrap_timer_;
};

}  // namespace nudge
