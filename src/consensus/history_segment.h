// commits-<step>.log: the acknowledged commits that follow the step in the name.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/commit_record.h"
#include "platform/disk.h"

namespace nudge {

struct HistorySegment {
  Step base_step;                     ///< The commit before the first.
  std::vector<CommitRecord> commits;  ///< Consecutive.
  std::uint64_t size_bytes = 0;       ///< Of the file header and the records of `commits`.

  [[nodiscard]] Step get_last_step() const { return commits.empty() ? base_step : commits.back().step; }
};

[[nodiscard]] std::string format_history_file_name(Step base_step);
/// Blocking. Returns the base steps, ascending.
[[nodiscard]] std::vector<Step> list_history_segments(Disk& disk);
/// Returns the intact prefix. Throws Error on another format.
[[nodiscard]] HistorySegment parse_history_segment(Step base_step, const Buffer& contents);
/// Blocking.
[[nodiscard]] HistorySegment read_history_segment(Disk& disk, Step base_step);
/// Returns the base step of the segment that would hold the first commit at or after `step`.
[[nodiscard]] Step find_segment_base(std::span<const Step> base_steps, Step step);

/// Returns at most `max_count` of the consecutive `commits`, from the first at or after `first_step`. Returns none if
/// `commits` begin after that one.
[[nodiscard]] std::vector<CommitRecord> select_commits(std::span<const CommitRecord> commits, Step first_step,
                                                       std::size_t max_count);

}  // namespace nudge
