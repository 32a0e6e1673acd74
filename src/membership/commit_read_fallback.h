// Reads of old commits that this node's disk does not answer.
#pragma once

#include <deque>
#include <map>

#include "consensus/commit_history.h"

namespace nudge {

/// A read that finds nothing, or whose disk is stalled, passes no commits. They are then requested from a peer, and
/// kept in memory for the caller's next attempt.
class CommitReadFallback {
 public:
  /// `request_commits` asks some peer for the commits from a step on.
  CommitReadFallback(const Disk& disk, CommitHistory& history, std::function<void(Step)> request_commits)
      : disk_(disk), history_(history), request_commits_(std::move(request_commits)) {}

  /// As CommitHistory::read_commits.
  void read_commits(Step first_step, std::size_t max_count, CommitHistory::ReadCallback callback);
  /// Ends the unfinished reads if the disk is stalled.
  void handle_tick();
  /// Keeps `commits`, from a peer, if a read has lacked the first.
  void receive_commits(const std::vector<CommitRecord>& commits);

 private:
  struct Read {
    Step first_step;
    CommitHistory::ReadCallback callback;
  };

  void finish_read(const Read& read, std::vector<CommitRecord> commits);

  const Disk& disk_;
  CommitHistory& history_;
  std::function<void(Step)> request_commits_;
  std::map<std::uint64_t, Read> reads_;  ///< By id.
  std::uint64_t last_read_id_ = 0;
  std::map<Step, bool> missed_steps_;              ///< True once the step was requested in this tick.
  std::deque<std::vector<CommitRecord>> replies_;  ///< Oldest first.
};

}  // namespace nudge
