// On the root of a control tree without a coordinator: starts a generation of the log, for a new run or from the disks.
//
// As in Paxos, the chosen voters first promise to serve no earlier generation and return their logs. The latest log
// then becomes the snapshot of a new Raft group with the same voter positions, so its quorums intersect the old ones.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "membership/archive_import.h"
#include "membership/control_tree.h"
#include "membership/seed_prober.h"
#include "membership/voter_quorum.h"

namespace nudge {

class Bootstrapper {
 public:
  /// The references must stay valid. `has_run` tells whether this node holds a run.
  Bootstrapper(const Platform& platform, Messenger& messenger, const ControlOptions& options, JoinerTable& joiners,
               CommitHistory& history, std::function<bool()> has_run);

  /// Begins a round if the joiners allow one. Otherwise returns why not. `former` are the members of the last epoch.
  RootAnnouncement attempt_bootstrap(bool is_founder, std::span<const Member> former);
  /// True if a joiner is a member that has seen no end, if the joiners' logs show that there was none, or if they have
  /// a quorum for the recomputation that follows a stop.
  [[nodiscard]] bool is_invocation_unfinished() const;
  void handle_run_notice(const Address& voter_address);
  void handle_link_failure(NodeId peer, const Address& address, LinkFailure failure);
  /// Returns a cause once if another joiner should be the root.
  [[nodiscard]] std::optional<HandoverCause> take_handover_request() { return std::exchange(handover_cause_, {}); }
  /// This node is no longer a root without a coordinator.
  void cancel_round();
  /// A running coordinator announces itself to the first seed on every tick. Until that seed must have heard it, a
  /// generation starts only if all voters have intact logs.
  [[nodiscard]] TimePoint get_founding_time() const { return founding_time_; }

 private:
  /// Why no generation can start yet, if so.
  using Delay = std::optional<RootAnnouncement>;

  struct Round {
    Generation generation;
    TimePoint deadline;
    std::set<NodeId> participants;
    LogPosition position;  ///< Of the latest log when the round began.
    std::map<NodeId, Promise> promises;
    bool is_forced = false;
    Epoch member_epoch;
    Epoch epoch;
    Step acknowledged_step;
  };

  [[nodiscard]] bool has_open_link(NodeId id) const;
  /// True if a round has timed out on `id` and its link is not open. Before the first epoch, nobody relays.
  [[nodiscard]] bool is_unreachable(NodeId id) const;
  /// True if a round has timed out on `id` although its link is open.
  [[nodiscard]] bool is_slow(NodeId id) const;
  /// Leaves out the unreachable and the slow joiners, if the others have a quorum of the voters' disks.
  [[nodiscard]] std::vector<const JoinRequest*> select_candidates(Joiners joiners) const;
  [[nodiscard]] RootAnnouncement describe_round() const;
  [[nodiscard]] bool can_others_start_log(Joiners joiners) const;
  void update_growth_time(Joiners joiners);
  [[nodiscard]] bool has_founding_node_count(std::size_t joiner_count) const;
  [[nodiscard]] Delay check_attendance(Joiners joiners, const std::optional<LatestLog>& latest) const;
  [[nodiscard]] Delay check_founding(Joiners joiners, bool is_founder);
  [[nodiscard]] std::string describe_shortage(Joiners joiners, std::span<const Member> former) const;
  [[nodiscard]] std::string describe_missing_founders(std::size_t joiner_count) const;
  /// True once no node has arrived for so long that the first epoch starts without the missing ones.
  [[nodiscard]] bool is_startup_over() const;
  [[nodiscard]] Duration get_startup_timeout() const;
  [[nodiscard]] Delay check_restart(Joiners joiners, Joiners candidates, const LatestLog& latest);
  /// The holder of the latest log, and the voters of the next generation.
  [[nodiscard]] std::set<NodeId> choose_participants(Joiners candidates, const std::optional<LatestLog>& latest,
                                                     bool is_forced) const;
  void begin_round(Joiners joiners, const std::set<NodeId>& participants, const LogPosition& position);
  void receive_promise(NodeId source, Promise promise);
  void finish_round(const Round& round);
  /// A new round would void the generation whose large snapshot is still being sent.
  void extend_installation_timeout();

  Platform platform_;
  Messenger& messenger_;
  const ControlOptions& options_;
  JoinerTable& joiners_;
  ArchiveImporter archive_;
  SeedProber survey_;
  TimePoint founding_time_;
  std::optional<Round> round_;
  TimePoint earliest_round_time_;
  /// By voter, the shortest send queue since a large snapshot was added to it.
  std::map<NodeId, std::uint64_t> installation_bytes_;
  int timeout_factor_ = 1;  ///< Of the last round. It doubles while rounds need a slow node.
  /// The waits for further nodes begin at this arrival. While the joiners have a quorum, only one that exceeds
  /// `max_joiner_count_` counts, so a node that leaves and returns postpones nothing.
  TimePoint growth_time_;
  std::size_t max_joiner_count_ = 0;
  bool has_quorum_ = false;
  TimePoint quorum_time_;  ///< Since when `has_quorum_` holds.
  std::optional<HandoverCause> handover_cause_;
  std::optional<std::string> refusal_;  ///< Why the invocation cannot start.
  std::set<Address> refusing_addresses_;
  std::set<NodeId> unanswering_ids_;  ///< The participants that let a round time out, or whose link failed in it.
  /// The last joiner that had commits. It prevents a founding even after its join request has expired.
  std::optional<std::string> run_holder_name_;
  Address notice_address_;  ///< Of the last RunNotice, which prevents a founding until it expires.
  TimePoint notice_expiry_time_;
};

}  // namespace nudge
