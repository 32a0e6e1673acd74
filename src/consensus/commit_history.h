// This node's copy of all acknowledged commits, from the first on and without gaps.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "consensus/history_segment.h"

namespace nudge {

/// Memory and start-up time depend on the segment size, not on the number of steps.
class CommitHistory {
 public:
  using ReadCallback = std::function<void(std::vector<CommitRecord>)>;

  /// Reads the last segment. Throws Error on another format.
  explicit CommitHistory(Disk& disk);

  /// Buffers those of `commits` that continue the history, until is_backlogged().
  void append_commits(std::span<const CommitRecord> commits);
  /// Writes what is buffered, then calls `callback`, also after a failure, which the next flush retries.
  void flush_commits(std::function<void()> callback);
  /// As select_commits. The callback may run inside the call. A corrupt segment rewinds the history to its start.
  void read_commits(Step first_step, std::size_t max_count, ReadCallback callback);

  [[nodiscard]] Step get_last_step() const { return segments_.back().contents.get_last_step(); }
  [[nodiscard]] Step get_synced_step() const { return synced_step_; }
  [[nodiscard]] bool is_backlogged() const;

 private:
  struct OpenSegment {
    HistorySegment contents;
    std::size_t synced_count = 0;
    std::uint64_t synced_bytes = 0;
  };

  void open_segment(HistorySegment contents);
  void write_next_batch();
  void complete_flush();
  void rewind_to(HistorySegment intact_prefix);

  Disk& disk_;
  std::vector<Step> base_steps_;
  std::deque<OpenSegment> segments_;  ///< The unsynced ones and the last.
  HistorySegment cached_segment_;
  Step synced_step_;
  Step flush_step_;  ///< Later commits wait for the next flush.
  bool is_writing_ = false;
  std::vector<std::function<void()>> flush_callbacks_;
};

}  // namespace nudge
