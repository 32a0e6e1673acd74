// The messages between the servers of one Raft group.
#pragma once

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
};

}  // namespace nudge
