#include "consensus/commit_history.h"

#include "consensus/record_file.h"

namespace nudge {
namespace {

/// A segment ends with the record that takes it past this size, so all nodes have the same segments.
constexpr std::uint64_t kSegmentBytes = 512 << 10;
/// Covers a segment's last record, whose reductions may be large vectors.
constexpr std::uint64_t kMaxSegmentFileBytes = 64 << 20;
constexpr std::size_t kMaxOpenSegmentCount = 8;

Buffer encode_commit_record(const CommitRecord& commit) { return frame_record(encode(commit)); }

}  // namespace

CommitHistory::CommitHistory(Disk& disk) : disk_(disk), base_steps_(list_history_segments(disk)) {
  open_segment(read_history_segment(disk, base_steps_.empty() ? Step{} : base_steps_.back()));
  synced_step_ = get_last_step();
}

void CommitHistory::open_segment(HistorySegment contents) {
  if (base_steps_.empty() || base_steps_.back() < contents.base_step) base_steps_.push_back(contents.base_step);
  OpenSegment segment{.synced_count = contents.commits.size(), .synced_bytes = contents.size_bytes};
  if (contents.size_bytes == 0) contents.size_bytes = encode_file_header().size();
  segment.contents = std::move(contents);
  segments_.push_back(std::move(segment));
}

bool CommitHistory::is_backlogged() const { return segments_.size() >= kMaxOpenSegmentCount; }

void CommitHistory::append_commits(std::span<const CommitRecord> commits) {
  const auto first = std::partition_point(commits.begin(), commits.end(),
                                          [&](const CommitRecord& commit) { return commit.step <= get_last_step(); });
  for (const CommitRecord& commit : std::span(first, commits.end())) {
    if (commit.previous_step != get_last_step() || is_backlogged()) return;
    if (segments_.back().contents.size_bytes >= kSegmentBytes) open_segment({.base_step = get_last_step()});
    HistorySegment& segment = segments_.back().contents;
    segment.commits.push_back(commit);
    segment.size_bytes += encode_commit_record(commit).size();
  }
}

void CommitHistory::flush_commits(std::function<void()> callback) {
  flush_callbacks_.push_back(std::move(callback));
  flush_step_ = get_last_step();
  if (!is_writing_) write_next_batch();
}

void CommitHistory::write_next_batch() {
  while (segments_.size() > 1 && segments_.front().synced_count == segments_.front().contents.commits.size()) {
    segments_.pop_front();
  }
  const OpenSegment& segment = segments_.front();
  const auto commits = std::span(segment.contents.commits).subspan(segment.synced_count);
  if (synced_step_ >= flush_step_ || commits.empty()) return complete_flush();

  BufferChain records;
  if (segment.synced_bytes == 0) records.push_back(encode_file_header());
  for (const CommitRecord& commit : commits) records.push_back(encode_commit_record(commit));
  is_writing_ = true;
  disk_.write(format_history_file_name(segment.contents.base_step), segment.synced_bytes, {flatten_chain(records)},
              [this, count = segment.contents.commits.size(), size_bytes = segment.contents.size_bytes,
               last_step = commits.back().step](std::error_code error) {
                is_writing_ = false;
                if (error) return complete_flush();
                segments_.front().synced_count = count;
                segments_.front().synced_bytes = size_bytes;
                synced_step_ = last_step;
                write_next_batch();
              });
}

void CommitHistory::complete_flush() {
  for (const auto& callback : std::exchange(flush_callbacks_, {})) callback();
}

void CommitHistory::read_commits(Step first_step, std::size_t max_count, ReadCallback callback) {
  const Step base_step = find_segment_base(base_steps_, first_step);
  for (const OpenSegment& segment : segments_) {
    if (segment.contents.base_step == base_step) {
      return callback(select_commits(segment.contents.commits, first_step, max_count));
    }
  }
  if (cached_segment_.base_step == base_step && !cached_segment_.commits.empty()) {
    return callback(select_commits(cached_segment_.commits, first_step, max_count));
  }
  disk_.read(format_history_file_name(base_step), 0, kMaxSegmentFileBytes,
             [=, this, callback = std::move(callback)](std::error_code /*error*/, const Buffer& contents) {
               HistorySegment segment;
               try {
                 segment = parse_history_segment(base_step, contents);
               } catch (const Error&) {
                 // The file has another format, so it is not rewritten. Readers ask another node.
                 return callback({});
               }
               std::vector<CommitRecord> commits = select_commits(segment.commits, first_step, max_count);
               if (segment.size_bytes >= kSegmentBytes) {
                 cached_segment_ = std::move(segment);
               } else if (!is_writing_ && base_step < segments_.front().contents.base_step) {
                 rewind_to(std::move(segment));
               }
               callback(std::move(commits));
             });
}

void CommitHistory::rewind_to(HistorySegment intact_prefix) {
  std::erase_if(base_steps_, [&](Step step) { return step >= intact_prefix.base_step; });
  segments_.clear();
  cached_segment_ = {};
  open_segment(std::move(intact_prefix));
  synced_step_ = get_last_step();
}

}  // namespace nudge
