// The messages between the servers of one Raft group.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "consensus/log_entry.h"

namespace nudge {

enum class RaftMessageKind : std::uint8_t {
  kAppendEntries,
  kAppendResult,
  kRequestVote,
  kVoteResult,
  kInstallSnapshot,
  kTimeoutNow,
};

struct RaftMessage {
  RaftMessageKind kind = RaftMessageKind::kAppendEntries;
  Term term = 0;
  /// In kAppendEntries, the entry before `entries`. Otherwise the sender's last entry.
  LogIndex log_index = 0;
  Term log_term = 0;
  LogIndex commit_index = 0;
  LogIndex rejected_index = 0;
  bool is_pre_vote = false;
  bool is_granted = false;
  bool is_transfer = false;  ///< The leader asked for this election.
  std::vector<LogEntry> entries;
  std::optional<Snapshot> snapshot;
  NUDGE_FIELDS(kind, term, log_index, log_term, commit_index, rejected_index, is_pre_vote, is_granted, is_transfer,
               entries, snapshot)

  /// Makes a kAppendEntries start after the entry of the leader's log with `index` and `entry_term`, unless it does.
  void skip_entries_through(LogIndex index, Term entry_term) {
    if (log_index >= index) return;
    entries.erase(entries.begin(), entries.begin() + std::min(index - log_index, entries.size()));
    log_index = index;
    log_term = entry_term;
  }
};

}  // namespace nudge
