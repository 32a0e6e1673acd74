// The adapter over libraft's raft_step(): a Raft server without I/O. It keeps the log's tail in memory.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "consensus/raft_message.h"

struct raft;
struct raft_event;
struct raft_update;

namespace nudge {

/// Each guard corrects a defect of libraft 0.22.1 (journal/raft-adapter.md). Only the tests that reproduce the defects
/// turn one off.
struct RaftGuards {
  bool commits_own_term_first = true;
  bool splits_batches = true;
  bool lets_standbys_vote = true;
  bool refuses_with_own_term = true;
  bool clamps_leader_commit = true;
};

struct RaftOutput {
  std::vector<std::pair<NodeId, RaftMessage>> messages;
  bool has_new_snapshot = false;            ///< Persist the whole log.
  std::optional<LogIndex> first_new_index;  ///< Persist the entries from here on.
};

/// Terms and votes are never persisted, because an id is never used again after a restart.
class RaftCore {
 public:
  /// Without a snapshot the server is empty, and waits for a leader's. The time never decreases between calls.
  RaftCore(NodeId id, std::optional<Snapshot> snapshot, TimePoint now, std::uint64_t seed, Duration election_timeout,
           RaftGuards guards = {});
  RaftCore(const RaftCore&) = delete;
  RaftCore& operator=(const RaftCore&) = delete;
  ~RaftCore();

  void receive_message(NodeId source, RaftMessage message, TimePoint now);
  /// Call at get_deadline().
  void handle_timeout(TimePoint now);
  /// The log up to the entry with this index and term is synced.
  void handle_persisted(LogIndex index, Term term, TimePoint now);
  /// The leader's process is gone: votes for another at once, and campaigns after `delay`.
  void expedite_election(Duration delay, TimePoint now);

  /// Requires is_leader() and no transfer in progress.
  void submit_command(Buffer command, TimePoint now);
  /// Requires can_change_configuration(). Adds, removes or promotes one server, never this one.
  void submit_configuration(Configuration configuration, TimePoint now);
  void transfer_leadership(NodeId voter, TimePoint now);
  /// Drops the entries that the snapshot covers. They are committed and persisted.
  void compact_log(Snapshot snapshot, TimePoint now);

  [[nodiscard]] RaftOutput take_output() { return std::exchange(output_, {}); }

  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] bool is_leader() const;
  [[nodiscard]] bool is_transferring() const;
  [[nodiscard]] bool can_change_configuration() const;
  /// Zero if unknown.
  [[nodiscard]] NodeId get_leader() const;
  [[nodiscard]] Term get_term() const;
  [[nodiscard]] LogIndex get_commit_index() const;
  [[nodiscard]] LogIndex get_persisted_index() const;
  /// On the leader: how much of the log `server` has synced.
  [[nodiscard]] LogIndex get_match_index(NodeId server) const;
  /// The latest, committed or not.
  [[nodiscard]] const Configuration& get_configuration() const;
  /// A log that reaches this index has get_configuration().
  [[nodiscard]] LogIndex get_configuration_index() const;
  /// Its index is zero in an empty server.
  [[nodiscard]] const Snapshot& get_snapshot() const { return snapshot_; }
  [[nodiscard]] LogIndex get_last_index() const { return snapshot_.position.index + entries_.size(); }
  /// `index` is after the snapshot.
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const {
    return entries_.at(index - snapshot_.position.index - 1);
  }
  /// Zero if the log does not hold `index`.
  [[nodiscard]] Term find_term(LogIndex index) const;

 private:
  void receive_entries(NodeId source, RaftMessage message);
  bool receive_batch(NodeId source, const RaftMessage& message, std::size_t begin, std::size_t end);
  void receive_vote_request(NodeId source, RaftMessage message);
  void receive_snapshot(NodeId source, const RaftMessage& message);
  void submit_entry(LogEntry entry);
  /// `entries` are those that the event carries. Returns libraft's update flags.
  unsigned run_step(raft_event& event, std::span<const LogEntry> entries = {});
  void store_entries(const raft_update& update, std::span<const LogEntry> entries);
  void collect_messages(const raft_update& update);
  void finish_event();
  void set_election_timeout(Duration timeout);

  std::unique_ptr<raft> raft_;
  RaftGuards guards_;
  TimePoint now_;
  Snapshot snapshot_;
  std::deque<LogEntry> entries_;
  std::deque<LogIndex> configuration_indexes_;  ///< Of the configuration changes among entries_.
  RaftOutput output_;
  std::optional<TimePoint> leader_contact_time_;  ///< Empty once the leader is known to be gone.
  TimePoint earliest_election_time_;
  Duration normal_election_timeout_;
  /// Short in an expedited election. It doubles with each failed round, so that slow links also reach a result.
  Duration election_timeout_;
};

}  // namespace nudge
