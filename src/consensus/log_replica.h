// This node's copy of the log: its Raft server, if it is one, wired to the network, the clock and the log file.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "consensus/commit_history.h"
#include "consensus/log_file.h"
#include "consensus/log_timeouts.h"
#include "consensus/raft_core.h"
#include "consensus/stored_run.h"
#include "transport/large_message_sender.h"

namespace nudge {

struct RaftEnvelope {
  static constexpr MessageTraits kTraits{Protocol::kConsensus, 0, Lane::kControl, MessageScope::kAlways};
  Generation generation;
  Step history_step;
  Duration send_time{};
  Duration echoed_time{};  ///< The send_time of the receiver's last message.
  RaftMessage message;
  NUDGE_FIELDS(generation, history_step, send_time, echoed_time, message)
};

/// From a server to its leader, on each tick: its disk has failed, and is not merely slow.
struct DiskFailureNotice {
  static constexpr MessageTraits kTraits{Protocol::kConsensus, 2, Lane::kControl, MessageScope::kAlways};
  Generation generation;
  NUDGE_FIELDS(generation)
};

class LogReplica {
 public:
  /// `stored` is what the disk held at the start. `on_change` runs after each event of the Raft server, never
  /// inside a method of this class.
  LogReplica(const Platform& platform, Messenger& messenger, Duration election_timeout, const CommitHistory& history,
             const StoredLog& stored, std::function<void()> on_change, const LogTimeouts& timeouts = {});

  /// Gives a new data directory its log file, so that a missing one counts as lost.
  void create_empty_log();
  /// Makes this node a founding voter of the snapshot's generation, unless it has promised a later one.
  void install_generation(const Snapshot& snapshot);
  /// Stops serving every generation before `generation`, for the rest of this incarnation.
  void promise_generation(Generation generation);
  /// Compacts a server's log up to the acknowledged `state` if enough entries or bytes precede it, or if `is_forced`.
  void compact_log(const ReplicatedState& state, bool is_forced);
  /// Saves the acknowledged `state`, unless it may lack an entry that the file has or had. `callback` may run inside
  /// the call.
  void save_state(const ReplicatedState& state, std::function<void()> callback);
  /// Call periodically: marks the last append as synced.
  void write_sync_mark() {
    file_.write_sync_mark([] {});
  }
  /// Call periodically: sends a DiskFailureNotice if the log's writes have failed or hung for a long time.
  void report_disk_failure();
  /// Silences a server that the acknowledged `state` shows to be removed or of an earlier generation.
  void retire_if_removed(const ReplicatedState& state);
  void handle_link_reset(NodeId peer);

  /// Calls `operation` on the server, then sends and persists its output.
  void operate_server(const std::function<void(RaftCore&, TimePoint)>& operation);
  /// Null unless this node is a Raft server.
  [[nodiscard]] const RaftCore* get_server() const { return is_retired_ ? nullptr : core_.get(); }
  /// False from a loss of synced entries until the file has been replaced with a current log.
  [[nodiscard]] bool is_log_intact() const { return file_.is_intact(); }
  [[nodiscard]] bool is_log_copied() const { return file_.is_copy(); }
  [[nodiscard]] const LogPosition& get_synced_position() const { return file_.get_synced_position(); }
  [[nodiscard]] Generation get_generation() const { return generation_; }
  [[nodiscard]] Generation get_promised_generation() const { return promised_generation_; }
  /// The server's snapshot with its whole log applied. Requires a server that is not empty.
  [[nodiscard]] ReplicatedState build_head_state() const;
  /// The latest of the former log, the server's log and `acknowledged`, committed or not.
  [[nodiscard]] std::optional<ReplicatedState> build_latest_state(
      const std::optional<ReplicatedState>& acknowledged) const;
  /// The same without commits and variables, which may be large. Built again only after a change.
  [[nodiscard]] std::optional<ReplicatedState> get_latest_summary(const std::optional<ReplicatedState>& acknowledged);
  /// On the leader: the step up to which every voter has synced its history.
  [[nodiscard]] Step get_common_history_step() const;
  /// On the leader: true if a majority of the voters has answered a message that was sent after `time`.
  [[nodiscard]] bool has_quorum_since(TimePoint time) const;
  /// The time since the last instant for which has_quorum_since holds. Empty unless this node is the leader.
  [[nodiscard]] std::optional<Duration> find_quorum_age() const;
  /// On the leader: true if `server` answers heartbeats while a large message to it is in flight.
  [[nodiscard]] bool is_receiving_entries(NodeId server);
  /// On the leader: true if `server` has just sent a DiskFailureNotice.
  [[nodiscard]] bool has_failed_disk(NodeId server) const;

 private:
  struct PeerProgress {
    Step history_step;
    Duration send_time{};                   ///< Of its last message, on its clock.
    std::optional<TimePoint> contact_time;  ///< When the last message that it accepted was sent.
    LogPosition sent_position;  ///< The end of the last large message to it. Zero once that is known to be lost.
    Term sent_term = 0;         ///< In which that was sent.
    std::optional<TimePoint> failure_notice_time;
  };

  void start_server(Generation generation, std::optional<Snapshot> snapshot);
  void receive_envelope(NodeId source, RaftEnvelope envelope);
  void flush_output();
  void send_message(NodeId destination, RaftMessage message);
  /// Without `first_index`, replaces the whole file.
  void persist_log(std::optional<LogIndex> first_index);
  [[nodiscard]] LogPosition get_head_position() const;
  [[nodiscard]] Duration get_election_delay(NodeId failed_leader) const;

  Platform platform_;
  Messenger& messenger_;
  LargeMessageSender<Protocol::kConsensus, 1> sender_;
  Duration election_timeout_;
  LogTimeouts timeouts_;
  const CommitHistory& history_;
  std::optional<ReplicatedState> former_log_;  ///< The latest of the disk at the start and of earlier generations.
  std::function<void()> on_change_;
  LogFile file_;
  bool is_file_of_server_ = false;
  LogIndex written_index_ = 0;                 ///< The end of the last write that was started.
  std::uint64_t truncation_count_ = 0;         ///< Of the writes that superseded entries of earlier ones.
  std::uint64_t appended_bytes_ = 0;           ///< Since the file was last replaced.
  std::uint64_t snapshot_bytes_ = 0;           ///< With which it was replaced.
  std::optional<TimePoint> first_error_time_;  ///< Of the writes since the last one that was synced.
  std::optional<TimePoint> first_stall_time_;  ///< Since which Disk::is_stalled has held.
  std::unique_ptr<RaftCore> core_;
  bool is_retired_ = false;  ///< The core is kept, because it must remember its votes if it is added again.
  Generation generation_;
  Generation promised_generation_;
  std::map<NodeId, PeerProgress> peers_;
  std::optional<ReplicatedState> latest_summary_;

  TimePoint scheduled_deadline_;
  Timer raft_timer_;
  Timer write_retry_timer_;
};

}  // namespace nudge
