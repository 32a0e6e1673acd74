// The commit files that receive no more appends: reading, checking and repairing them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "consensus/history_segment.h"

namespace nudge {

/// A file is responsible for the commits up to the next file's base step. So a missing file shows as a range that its
/// predecessor lacks.
class ClosedSegments {
 public:
  using ReadCallback = std::function<void(std::vector<CommitRecord>)>;

  /// Takes all commit files of `disk` but the last.
  explicit ClosedSegments(Disk& disk);

  /// Adds the file with the commits after get_last_step(), up to `last_step`.
  void append_segment(Step last_step) { base_steps_.push_back(last_step); }
  /// Blocking. Undoes append_segment, and returns the contents. Returns nothing, without a change, if the read fails.
  [[nodiscard]] std::optional<HistorySegment> take_last_segment();
  /// As select_commits. Requires 0 < `first_step` <= get_last_step(). The callback may run inside the call.
  void read_commits(Step first_step, std::size_t max_count, ReadCallback callback);
  /// Reads the file and records what it lacks. Passes false if the read must be repeated.
  void check_segment(Step base_step, const std::function<void(bool is_checked)>& callback);
  /// Adds the consecutive `commits` to the one file that lacks the first. The callback may run inside the call.
  void repair_segment(const std::vector<CommitRecord>& commits, const std::function<void(bool is_written)>& callback);

  /// The base step of the first open segment.
  [[nodiscard]] Step get_last_step() const { return base_steps_.back(); }
  /// Returns nothing if `base_step` is that of an open segment.
  [[nodiscard]] std::optional<Step> find_next_base(Step base_step) const;
  /// The number of files with a base step from `first_base_step` on.
  [[nodiscard]] std::size_t count_segments(Step first_base_step) const;
  [[nodiscard]] std::vector<CommitRange> list_missing_ranges() const;
  [[nodiscard]] std::uint64_t get_damage_count() const { return damage_count_; }

 private:
  /// Passes all intact commits of the file, after recording what it lacks.
  void load_commits(Step base_step, const std::function<void(LoadStatus, std::vector<CommitRecord>)>& callback);
  void write_segment(Step base_step, const std::vector<CommitRecord>& commits,
                     const std::function<void(bool is_written)>& callback);
  void set_missing_ranges(Step base_step, std::vector<CommitRange> ranges);

  Disk& disk_;
  std::vector<Step> base_steps_;                             ///< Ascending, from 0 to get_last_step().
  std::map<Step, std::vector<CommitRange>> missing_ranges_;  ///< By base step. No value is empty.
  std::vector<CommitRecord> cached_commits_;
  std::uint64_t damage_count_ = 0;
  bool is_repairing_ = false;
};

}  // namespace nudge
