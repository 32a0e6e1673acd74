// The Raft leader's role, for one term: turns requests into log entries and publishes the acknowledged ones.
#pragma once

#include <map>
#include <optional>

#include "membership/epoch_planner.h"
#include "membership/state_stream.h"
#include "membership/voter_manager.h"

namespace nudge {

class Coordinator {
 public:
  /// `replica` is the leader. The object must be destroyed as soon as is_expired().
  Coordinator(const Platform& platform, Messenger& messenger, const ControlOptions& options, LogReplica& replica,
              StateStream& stream, const std::optional<ReplicatedState>& acknowledged, JoinerTable& joiners);

  void handle_request(Request request);
  void handle_probe_reply(NodeId source);
  /// `delay_margin` is the failure detector's.
  void handle_tick(Duration delay_margin);
  /// Does everything that is due. Call after each event of the Raft server.
  void advance_log();

  [[nodiscard]] bool is_expired() const;
  /// The state with the whole log applied.
  [[nodiscard]] const ReplicatedState& get_head() const { return head_; }
  /// `former` are the members of the last epoch that ran.
  [[nodiscard]] RootAnnouncement build_announcement(std::span<const Member> former) const;

 private:
  void handle_command(Command command);
  /// True while the first commit after --from must wait for the voters to sync the inherited commits, since it allows
  /// the deletion of the source. `history_step` is the step that all voters have synced.
  [[nodiscard]] bool check_origin_import_pending(Step history_step);
  void handle_client_command(const ClientCommand& command);
  void submit_command(const Command& command);
  void adopt_end_marks(const EndMarks& marks);
  void probe_unwatched_members();
  void update_head();
  void publish_acknowledged_entries();
  [[nodiscard]] const RaftCore& get_core() const { return *replica_.get_server(); }

  Platform platform_;
  const ControlOptions& options_;
  LogReplica& replica_;
  StateStream& stream_;
  const std::optional<ReplicatedState>& acknowledged_;
  const JoinerTable& joiners_;
  Term term_;
  ReplicatedState head_;
  EpochPlanner epochs_;
  VoterManager voters_;
  std::map<NodeId, std::uint64_t> sequence_numbers_;  ///< Of each origin's last commands: older ones were overtaken.
  std::optional<Step> imported_step_;                 ///< The greatest `history_step` at which a commit has waited.
  TimePoint import_deadline_;
  Timer epoch_timer_;
};

}  // namespace nudge
