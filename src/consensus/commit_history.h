// This node's copy of all acknowledged commits.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "consensus/closed_segments.h"

namespace nudge {

/// Memory and start-up time depend on the segment size, not on the number of steps.
class CommitHistory {
 public:
  using ReadCallback = ClosedSegments::ReadCallback;

  /// Reads the last segment. Throws Error on another format.
  explicit CommitHistory(Disk& disk);

  /// Buffers those of `commits` that continue the history, until is_backlogged(). A commit that spans the last step
  /// shows that the run has abandoned the history's end and changed its commit interval, and replaces that end.
  void append_commits(std::span<const CommitRecord> commits);
  /// As append_commits, for those up to `committed_step` that the last file held behind a damaged record.
  void append_detached_commits(Step committed_step);
  /// Writes what is buffered, then calls `callback`, also after a failure, which the next flush retries.
  void flush_commits(std::function<void()> callback);
  /// As select_commits. The callback may run inside the call.
  void read_commits(Step first_step, std::size_t max_count, ReadCallback callback);
  /// As ClosedSegments::check_segment, for any segment. The callback may run inside the call.
  void check_segment(Step base_step, const std::function<void(bool is_checked)>& callback);

  [[nodiscard]] Step get_last_step() const { return segments_.back().contents.get_last_step(); }
  [[nodiscard]] Step get_synced_step() const { return synced_step_; }
  [[nodiscard]] bool is_backlogged() const;
  [[nodiscard]] ClosedSegments& get_closed_segments() { return closed_segments_; }
  /// The commits up to get_synced_step() that the files are known to lack.
  [[nodiscard]] std::vector<CommitRange> list_damaged_ranges() const;
  /// Increases whenever a file is found to lack commits.
  [[nodiscard]] std::uint64_t get_damage_count() const { return damage_count_ + closed_segments_.get_damage_count(); }

 private:
  struct OpenSegment {
    HistorySegment contents;
    std::size_t synced_count = 0;
    std::uint64_t synced_bytes = 0;
    bool needs_rewrite = false;  ///< The file differs from the synced part of `contents`.
  };

  void open_segment(HistorySegment contents);
  /// Discards the commits after `last_step`. Stops early during a write or after a failed read.
  void truncate_commits(Step last_step);
  void write_next_batch();
  void complete_flush();

  Disk& disk_;
  ClosedSegments closed_segments_;
  std::deque<OpenSegment> segments_;  ///< The unsynced ones and the last.
  std::vector<CommitRecord> detached_commits_;
  Step synced_step_;
  Step flush_step_;  ///< Later commits wait for the next flush.
  std::uint64_t damage_count_ = 0;
  bool is_writing_ = false;
  std::vector<std::function<void()>> flush_callbacks_;
};

}  // namespace nudge
