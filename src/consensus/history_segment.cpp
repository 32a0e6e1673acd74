#include "consensus/history_segment.h"

#include <algorithm>
#include <charconv>
#include <string_view>

#include "consensus/record_file.h"

namespace nudge {
namespace {

constexpr std::string_view kNamePrefix = "commits-";

HistorySegment decode_segment(Step base_step, const RecordFile& file) {
  HistorySegment segment{.base_step = base_step, .size_bytes = file.intact_bytes};
  for (const Buffer& payload : file.payloads) {
    auto commit = decode_payload<CommitRecord>(format_history_file_name(base_step), payload);
    if (commit.previous_step != segment.get_last_step()) return {.base_step = base_step};
    segment.commits.push_back(std::move(commit));
  }
  return segment;
}

}  // namespace

std::string format_history_file_name(Step base_step) { return fmt::format("{}{:020}.log", kNamePrefix, base_step); }

std::vector<Step> list_history_segments(Disk& disk) {
  std::vector<Step> base_steps;
  for (const FileInfo& file : disk.list_files()) {
    if (!file.name.starts_with(kNamePrefix)) continue;
    Step step;
    std::from_chars(file.name.data() + kNamePrefix.size(), file.name.data() + file.name.size(), step.value);
    if (file.name == format_history_file_name(step)) base_steps.push_back(step);
  }
  return base_steps;
}

HistorySegment parse_history_segment(Step base_step, const Buffer& contents) {
  return decode_segment(base_step, parse_record_file(format_history_file_name(base_step), contents));
}

HistorySegment read_history_segment(Disk& disk, Step base_step) {
  return decode_segment(base_step, read_record_file(disk, format_history_file_name(base_step)));
}

Step find_segment_base(std::span<const Step> base_steps, Step step) {
  const auto next = std::lower_bound(base_steps.begin(), base_steps.end(), step);
  return next == base_steps.begin() ? Step{} : *std::prev(next);
}

std::vector<CommitRecord> select_commits(std::span<const CommitRecord> commits, Step first_step,
                                         std::size_t max_count) {
  const auto first = std::partition_point(commits.begin(), commits.end(),
                                          [&](const CommitRecord& commit) { return commit.step < first_step; });
  if (first == commits.end() || first->previous_step >= std::max(first_step, Step{1})) return {};
  return {first, first + std::min<std::size_t>(max_count, commits.end() - first)};
}

}  // namespace nudge
