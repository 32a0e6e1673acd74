#include "consensus/commit_history.h"

#include <algorithm>

#include "base/history_gap.h"
#include "consensus/record_file.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxOpenSegmentCount = 8;

}  // namespace

CommitHistory::CommitHistory(Disk& disk) : disk_(disk), closed_segments_(disk) {
  HistorySegment last_segment = read_history_segment(disk, closed_segments_.get_last_step());
  detached_commits_ = std::exchange(last_segment.detached_commits, {});
  open_segment(std::move(last_segment));
  synced_step_ = get_last_step();
}

void CommitHistory::open_segment(HistorySegment contents) {
  OpenSegment segment{.synced_count = contents.commits.size(), .synced_bytes = contents.size_bytes};
  if (contents.size_bytes == 0) contents.size_bytes = encode_file_header().size();
  segment.contents = std::move(contents);
  segments_.push_back(std::move(segment));
}

bool CommitHistory::is_backlogged() const { return segments_.size() >= kMaxOpenSegmentCount; }

void CommitHistory::append_commits(std::span<const CommitRecord> commits) {
  const auto first = std::ranges::upper_bound(commits, get_last_step(), {}, &CommitRecord::step);
  if (first != commits.end() && first->previous_step < get_last_step() && !is_history_gap(*first)) {
    truncate_commits(first->previous_step);
  }
  for (const CommitRecord& commit : std::span(first, commits.end())) {
    const Step last_step = get_last_step();
    const bool is_next = is_history_gap(commit) ? commit.previous_step <= last_step : commit.previous_step == last_step;
    if (!is_next || commit.step <= last_step || is_backlogged()) return;
    if (segments_.back().contents.size_bytes >= kHistorySegmentBytes) open_segment({.base_step = last_step});
    HistorySegment& segment = segments_.back().contents;
    // A gap is cut to the commits that this history lacks.
    segment.commits.emplace_back(commit).previous_step = last_step;
    segment.size_bytes += compute_commit_record_bytes(commit);
  }
}

void CommitHistory::truncate_commits(Step last_step) {
  if (is_writing_) return;
  detached_commits_.clear();
  while (segments_.back().contents.base_step > last_step) {
    std::optional<HistorySegment> previous;
    if (segments_.size() == 1) {
      previous = closed_segments_.take_last_segment();
      if (!previous) return;
    }
    disk_.remove(format_history_file_name(segments_.back().contents.base_step), [](std::error_code /*error*/) {});
    segments_.pop_back();
    if (previous) open_segment(std::move(*previous));
    synced_step_ = std::min(synced_step_, get_last_step());
  }
  OpenSegment& segment = segments_.back();
  std::erase_if(segment.contents.commits, [&](const CommitRecord& commit) { return commit.step > last_step; });
  segment.contents.size_bytes = get_size_bytes(encode_history_records(segment.contents.commits, true));
  if (segment.synced_count <= segment.contents.commits.size()) return;
  segment.synced_count = segment.contents.commits.size();
  segment.needs_rewrite = true;
  synced_step_ = get_last_step();
}

void CommitHistory::append_detached_commits(Step committed_step) {
  const auto end = std::ranges::upper_bound(detached_commits_, committed_step, {}, &CommitRecord::step);
  append_commits({detached_commits_.begin(), end});
  if (!detached_commits_.empty() && detached_commits_.back().step <= get_last_step()) detached_commits_.clear();
}

void CommitHistory::flush_commits(std::function<void()> callback) {
  flush_callbacks_.push_back(std::move(callback));
  flush_step_ = get_last_step();
  if (!is_writing_) write_next_batch();
}

void CommitHistory::write_next_batch() {
  while (segments_.size() > 1 && !segments_.front().needs_rewrite &&
         segments_.front().synced_count == segments_.front().contents.commits.size()) {
    segments_.pop_front();
    closed_segments_.append_segment(segments_.front().contents.base_step);
  }
  const OpenSegment& segment = segments_.front();
  const HistorySegment& contents = segment.contents;
  const auto commits = std::span(contents.commits).subspan(segment.synced_count);
  if (!segment.needs_rewrite && (synced_step_ >= flush_step_ || commits.empty())) return complete_flush();

  is_writing_ = true;
  const auto on_written = [this, count = contents.commits.size(), size_bytes = contents.size_bytes,
                           last_step = contents.get_last_step(),
                           is_rewrite = segment.needs_rewrite](std::error_code error) {
    is_writing_ = false;
    if (error) return complete_flush();
    if (is_rewrite) segments_.front().needs_rewrite = false;
    segments_.front().synced_count = count;
    segments_.front().synced_bytes = size_bytes;
    synced_step_ = last_step;
    write_next_batch();
  };
  const std::string name = format_history_file_name(contents.base_step);
  if (segment.needs_rewrite) return disk_.replace(name, encode_history_records(contents.commits, true), on_written);
  disk_.write(name, segment.synced_bytes, encode_history_records(commits, segment.synced_bytes == 0), on_written);
}

void CommitHistory::complete_flush() {
  for (const auto& callback : std::exchange(flush_callbacks_, {})) callback();
}

void CommitHistory::read_commits(Step first_step, std::size_t max_count, ReadCallback callback) {
  first_step = std::max(first_step, Step{1});
  if (first_step <= closed_segments_.get_last_step()) {
    return closed_segments_.read_commits(first_step, max_count, std::move(callback));
  }
  for (const OpenSegment& segment : segments_) {
    if (first_step <= segment.contents.get_last_step()) {
      return callback(select_commits(segment.contents.commits, first_step, max_count));
    }
  }
  callback(select_commits(detached_commits_, first_step, max_count));
}

void CommitHistory::check_segment(Step base_step, const std::function<void(bool)>& callback) {
  if (base_step < closed_segments_.get_last_step()) return closed_segments_.check_segment(base_step, callback);
  if (synced_step_ <= base_step) return callback(true);
  load_history_segment(disk_, base_step, [=, this, expected_step = synced_step_](const LoadedSegment& loaded) {
    OpenSegment& segment = segments_.front();
    if (loaded.status == LoadStatus::kRetry || segment.contents.base_step != base_step) return callback(false);
    if (loaded.segment.get_last_step() < expected_step && !std::exchange(segment.needs_rewrite, true)) {
      ++damage_count_;
      flush_commits([] {});
    }
    callback(true);
  });
}

std::vector<CommitRange> CommitHistory::list_damaged_ranges() const {
  std::vector<CommitRange> ranges = closed_segments_.list_missing_ranges();
  const OpenSegment& segment = segments_.front();
  if (segment.needs_rewrite) ranges.push_back({segment.contents.base_step, synced_step_});
  return ranges;
}

}  // namespace nudge
