// On the coordinator: keeps 5 healthy voters, and decides how much of the log is acknowledged.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/log_replica.h"
#include "membership/timeouts.h"

namespace nudge {

class VoterManager {
 public:
  VoterManager(const Platform& platform, const Timeouts& timeouts, LogReplica& replica)
      : platform_(platform), timeouts_(timeouts), replica_(replica) {}

  /// The index up to which the log is committed and synced on all voters, or zero during a configuration change.
  [[nodiscard]] LogIndex find_acknowledged_index() const;
  /// Finds the servers that have stopped syncing. Hands the leadership over if this node is one, or is draining.
  void handle_tick(const ReplicatedState& head);
  /// The members changed.
  void request_review() { needs_review_ = true; }
  /// Submits the next change of voters, if one is due. `acknowledged` becomes a new server's snapshot.
  void improve_configuration(const ReplicatedState& head, const std::optional<ReplicatedState>& acknowledged);
  /// The voters that hold up acknowledgements.
  [[nodiscard]] std::vector<Server> list_stalled_voters() const;
  /// True if `voter`, one of those, is not removed yet only because the others would tolerate a single loss.
  [[nodiscard]] bool is_voter_kept(NodeId voter) const { return progress_.at(voter).is_kept; }

 private:
  /// Whether a server reaches a moving log index in time.
  struct SyncDeadline {
    /// Sets the next target once `match_index` has reached the current one.
    void update_target(LogIndex match_index, LogIndex next_target_index, TimePoint now, Duration timeout);

    LogIndex target_index = 0;
    TimePoint deadline;
    bool is_late = false;
  };
  struct Progress {
    SyncDeadline committed;  ///< A server that is behind the majority is replaced.
    SyncDeadline appended;   ///< Also expires if the majority cannot sync, so that nothing is committed.
    /// The server is behind the majority, but is not replaced or reported yet. See is_irreplaceable.
    bool is_within_margin = false;
    bool is_kept = false;      ///< The same, but it may be reported. See slow_until.
    LogIndex match_index = 0;  ///< At the last tick.
    bool is_degraded = false;  ///< At the last tick.
    /// A late sync or a degraded mark has shown that the server is only slow. If irreplaceable, it stays until then.
    TimePoint slow_until;
    /// An irreplaceable standby that has synced its addition. Acknowledgements wait for it, because a slow disk would
    /// never catch up with them.
    bool is_awaited = false;
  };

  /// True if a minority of the voters syncs, and would be a majority with the disks of those that have restarted.
  [[nodiscard]] bool needs_restarted_voters(const ReplicatedState& head) const;
  /// True if most voters are members whose disks may be merely slow.
  [[nodiscard]] bool can_regain_majority(const ReplicatedState& head) const;
  /// True if the cluster has 5 working voters only with the member `id`.
  [[nodiscard]] bool is_irreplaceable(NodeId id, const ReplicatedState& head) const;
  /// Stalls a late server, and ends that once it keeps up as a standby.
  void update_penalty(const Server& server, const Progress& progress, TimePoint now);
  void hand_over_leadership(const ReplicatedState& head);
  [[nodiscard]] const RaftCore& get_core() const { return *replica_.get_server(); }

  Platform platform_;
  const Timeouts& timeouts_;
  LogReplica& replica_;
  std::map<NodeId, Progress> progress_;
  std::map<NodeId, TimePoint> stalled_until_;
  /// The servers whose penalty has ended early. One that is late again before this time gets the whole penalty.
  std::map<NodeId, TimePoint> probation_until_;
  std::optional<TimePoint> restart_time_;  ///< Set while needs_restarted_voters holds.
  bool needs_review_ = true;
};

}  // namespace nudge
