// commits-<step>.log: the acknowledged commits that follow the step in the name.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/commit_record.h"
#include "base/history_health.h"
#include "platform/disk.h"

namespace nudge {

/// A segment ends with the record that takes it to this size, so all nodes have the same segments.
inline constexpr std::uint64_t kHistorySegmentBytes = 512 << 10;

struct HistorySegment {
  Step base_step;                     ///< The commit before the first.
  std::vector<CommitRecord> commits;  ///< Consecutive.
  std::uint64_t size_bytes = 0;       ///< Of the file header and the records of `commits`.
  /// The intact commits behind the first damaged or missing one. Ascending, with gaps.
  std::vector<CommitRecord> detached_commits;

  [[nodiscard]] Step get_last_step() const { return commits.empty() ? base_step : commits.back().step; }
};

enum class LoadStatus : std::uint8_t {
  kRead,        ///< Also for a missing file, which has no commits.
  kUnreadable,  ///< An I/O error or another format. The file may still be intact.
  kRetry,       ///< The process lacked descriptors or memory, which says nothing about the file.
};

struct LoadedSegment {
  LoadStatus status = LoadStatus::kRead;
  HistorySegment segment;
  bool has_damaged_bytes = false;  ///< The file is longer than its intact prefix.
};

[[nodiscard]] std::size_t compute_commit_record_bytes(const CommitRecord& commit);
[[nodiscard]] BufferChain encode_history_records(std::span<const CommitRecord> commits, bool has_file_header);
[[nodiscard]] std::string format_history_file_name(Step base_step);
/// Blocking. Returns the base steps, ascending.
[[nodiscard]] std::vector<Step> list_history_segments(Disk& disk);
/// Blocking. Throws Error on another format or a failed read.
[[nodiscard]] HistorySegment read_history_segment(Disk& disk, Step base_step);
void load_history_segment(Disk& disk, Step base_step, std::function<void(LoadedSegment)> callback);
/// Returns the base step of the segment that would hold the first commit at or after `step`.
[[nodiscard]] Step find_segment_base(std::span<const Step> base_steps, Step step);

/// The parts of `range` that the ascending `commits`, which lie within it, do not cover.
[[nodiscard]] std::vector<CommitRange> find_missing_ranges(std::span<const CommitRecord> commits,
                                                           const CommitRange& range);
/// Returns at most `max_count` consecutive ones of the ascending `commits`, from the first at or after `first_step`.
/// Returns none if `commits` lack that one.
[[nodiscard]] std::vector<CommitRecord> select_commits(std::span<const CommitRecord> commits, Step first_step,
                                                       std::size_t max_count);

}  // namespace nudge
