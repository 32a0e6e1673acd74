#include "consensus/history_segment.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string_view>

#include "consensus/record_file.h"

namespace nudge {
namespace {

constexpr std::string_view kNamePrefix = "commits-";
/// A multiple of the block size, so the next read checks the medium and not the page cache.
constexpr std::uint64_t kWholeFileBytes = std::uint64_t{1} << 62U;

bool is_commit_payload(const Buffer& payload) {
  try {
    static_cast<void>(decode<CommitRecord>({payload}));
    return true;
  } catch (const Error&) {
    return false;
  }
}

/// A test in constant time. The unaligned bytes of whole numbers and zeros look like the sizes of large records.
bool may_start_commit(const Buffer& contents, std::uint64_t offset) {
  struct {
    std::uint64_t payload_bytes, checksum, step, previous_step;
    Hash128 digest;
    std::uint64_t patch_count, size_bytes, reduction_count, first_reduction_step;
  } head{};
  if (contents.size() - offset < sizeof(head)) return false;
  std::memcpy(&head, contents.data() + offset, sizeof(head));
  constexpr std::uint64_t kMaxPlausibleStep = std::uint64_t{1} << 40U;
  if (head.previous_step >= head.step || head.step > kMaxPlausibleStep) return false;
  if (head.reduction_count > 0 && head.first_reduction_step > head.step) return false;
  static const std::size_t kEmptyPayloadBytes = compute_commit_record_bytes({}) - kRecordHeaderBytes;
  return head.reduction_count == 0 ? head.payload_bytes <= kEmptyPayloadBytes
                                   : head.reduction_count <= head.payload_bytes / sizeof(ReductionKey);
}

/// Throws Error on another format.
HistorySegment parse_history_segment(Step base_step, const Buffer& contents) {
  const std::string name = format_history_file_name(base_step);
  RecordReader reader(contents);
  bool is_in_prefix = reader.read_file_header(name, 1).has_value();
  HistorySegment segment{.base_step = base_step, .size_bytes = reader.get_offset()};
  Step last_step = base_step;
  while (reader.get_offset() < contents.size()) {
    const std::optional<Buffer> payload = reader.read_record();
    if (!payload) {
      // The size of a damaged record is unreliable, so only a checksum shows where the next one begins.
      is_in_prefix = false;
      do {
        reader.skip_bytes(1);
      } while (reader.get_offset() < contents.size() && !may_start_commit(contents, reader.get_offset()));
      continue;
    }
    // A misdirected write may have put a record of another file here.
    if (!is_in_prefix && !is_commit_payload(*payload)) continue;
    auto commit = decode_payload<CommitRecord>(name, *payload);
    const bool is_ascending = last_step <= commit.previous_step && commit.previous_step < commit.step;
    is_in_prefix &= is_ascending && commit.previous_step == last_step;
    if (!is_ascending) continue;
    last_step = commit.step;
    if (is_in_prefix) segment.size_bytes = reader.get_offset();
    (is_in_prefix ? segment.commits : segment.detached_commits).push_back(std::move(commit));
  }
  return segment;
}

LoadedSegment interpret_read_result(Step base_step, std::error_code error, const Buffer& contents) {
  const DiskErrorKind kind = classify_disk_error(error);
  if (kind == DiskErrorKind::kResourceShortage) return {LoadStatus::kRetry, {base_step}};
  if (error && kind != DiskErrorKind::kMissingFile) return {LoadStatus::kUnreadable, {base_step}};
  try {
    LoadedSegment loaded{.segment = parse_history_segment(base_step, contents)};
    loaded.has_damaged_bytes = loaded.segment.size_bytes < contents.size();
    return loaded;
  } catch (const Error&) {
    return {LoadStatus::kUnreadable, {base_step}};
  }
}

}  // namespace

std::size_t compute_commit_record_bytes(const CommitRecord& commit) {
  return kRecordHeaderBytes + get_size_bytes(encode(commit));
}

BufferChain encode_history_records(std::span<const CommitRecord> commits, bool has_file_header) {
  BufferChain records;
  if (has_file_header) records.push_back(encode_file_header());
  for (const CommitRecord& commit : commits)
    std::ranges::move(frame_shared_record(encode(commit)), std::back_inserter(records));
  return records;
}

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

HistorySegment read_history_segment(Disk& disk, Step base_step) {
  return parse_history_segment(base_step,
                               read_whole_file(disk, format_history_file_name(base_step)).value_or(Buffer{}));
}

void load_history_segment(Disk& disk, Step base_step, std::function<void(LoadedSegment)> callback) {
  disk.read(format_history_file_name(base_step), 0, kWholeFileBytes,
            [base_step, callback = std::move(callback)](std::error_code error, const Buffer& contents) {
              callback(interpret_read_result(base_step, error, contents));
            });
}

Step find_segment_base(std::span<const Step> base_steps, Step step) {
  const auto next = std::lower_bound(base_steps.begin(), base_steps.end(), step);
  return next == base_steps.begin() ? Step{} : *std::prev(next);
}

std::vector<CommitRange> find_missing_ranges(std::span<const CommitRecord> commits, const CommitRange& range) {
  std::vector<CommitRange> ranges;
  Step last_step = range.previous_step;
  for (const CommitRecord& commit : commits) {
    if (commit.previous_step > last_step) ranges.push_back({last_step, commit.previous_step});
    last_step = commit.step;
  }
  if (last_step < range.last_step) ranges.push_back({last_step, range.last_step});
  return ranges;
}

std::vector<CommitRecord> select_commits(std::span<const CommitRecord> commits, Step first_step,
                                         std::size_t max_count) {
  const auto first = std::partition_point(commits.begin(), commits.end(),
                                          [&](const CommitRecord& commit) { return commit.step < first_step; });
  if (first == commits.end() || first->previous_step >= std::max(first_step, Step{1})) return {};
  const std::span selected(first, std::min<std::size_t>(max_count, commits.end() - first));
  const auto last = std::ranges::adjacent_find(
      selected, [](const CommitRecord& commit, const CommitRecord& next) { return next.previous_step != commit.step; });
  return {selected.begin(), last == selected.end() ? last : std::next(last)};
}

}  // namespace nudge
