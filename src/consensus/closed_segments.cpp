#include "consensus/closed_segments.h"

#include <algorithm>

namespace nudge {
namespace {

/// Adds those of `fetched` that the file for `range` lacks to its `commits`, but does not extend a full file. Returns
/// false if there are none.
bool merge_commits(std::vector<CommitRecord>& commits, const CommitRange& range,
                   std::span<const CommitRecord> fetched) {
  const std::vector<CommitRange> missing_ranges = find_missing_ranges(commits, range);
  const Step last_step = commits.empty() ? range.previous_step : commits.back().step;
  const std::size_t former_count = commits.size();
  std::uint64_t size_bytes = get_size_bytes(encode_history_records(commits, true));
  for (const CommitRecord& commit : fetched) {
    if (commit.step > last_step && size_bytes >= kHistorySegmentBytes) break;
    const auto covers_commit = [&](const CommitRange& missing) {
      return missing.previous_step <= commit.previous_step && missing.contains(commit.step);
    };
    if (std::ranges::none_of(missing_ranges, covers_commit)) continue;
    commits.push_back(commit);
    size_bytes += compute_commit_record_bytes(commit);
  }
  std::ranges::sort(commits, {}, &CommitRecord::step);
  return commits.size() > former_count;
}

}  // namespace

ClosedSegments::ClosedSegments(Disk& disk) : disk_(disk), base_steps_(list_history_segments(disk)) {
  if (base_steps_.empty() || base_steps_.front() != Step{}) base_steps_.insert(base_steps_.begin(), Step{});
}

std::optional<HistorySegment> ClosedSegments::take_last_segment() {
  try {
    HistorySegment segment = read_history_segment(disk_, find_segment_base(base_steps_, get_last_step()));
    base_steps_.pop_back();
    missing_ranges_.erase(segment.base_step);
    cached_commits_.clear();
    return segment;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<Step> ClosedSegments::find_next_base(Step base_step) const {
  const auto next = std::ranges::upper_bound(base_steps_, base_step);
  return next == base_steps_.end() ? std::nullopt : std::optional(*next);
}

std::size_t ClosedSegments::count_segments(Step first_base_step) const {
  return base_steps_.end() - std::ranges::upper_bound(base_steps_, first_base_step);
}

std::vector<CommitRange> ClosedSegments::list_missing_ranges() const {
  std::vector<CommitRange> result;
  for (const auto& [base_step, ranges] : missing_ranges_) result.insert(result.end(), ranges.begin(), ranges.end());
  return result;
}

void ClosedSegments::set_missing_ranges(Step base_step, std::vector<CommitRange> ranges) {
  missing_ranges_.erase(base_step);
  if (!ranges.empty()) missing_ranges_.emplace(base_step, std::move(ranges));
}

void ClosedSegments::load_commits(Step base_step,
                                  const std::function<void(LoadStatus, std::vector<CommitRecord>)>& callback) {
  load_history_segment(disk_, base_step, [=, this](LoadedSegment loaded) {
    const std::optional<Step> last_step = find_next_base(base_step);
    if (loaded.status == LoadStatus::kRetry || !last_step) return callback(LoadStatus::kRetry, {});
    std::vector<CommitRecord> commits = std::move(loaded.segment.commits);
    std::ranges::move(loaded.segment.detached_commits, std::back_inserter(commits));
    std::erase_if(commits, [&](const CommitRecord& commit) { return commit.step > *last_step; });
    std::vector<CommitRange> ranges = find_missing_ranges(commits, {base_step, *last_step});
    if (!ranges.empty() && (!missing_ranges_.contains(base_step) || missing_ranges_.at(base_step) != ranges)) {
      ++damage_count_;
    }
    if (ranges.empty() && loaded.has_damaged_bytes) write_segment(base_step, commits, [](bool /*is_written*/) {});
    set_missing_ranges(base_step, std::move(ranges));
    callback(loaded.status, std::move(commits));
  });
}

void ClosedSegments::read_commits(Step first_step, std::size_t max_count, ReadCallback callback) {
  std::vector<CommitRecord> cached = select_commits(cached_commits_, first_step, max_count);
  if (!cached.empty()) return callback(std::move(cached));
  load_commits(find_segment_base(base_steps_, first_step),
               [=, this, callback = std::move(callback)](LoadStatus /*status*/, std::vector<CommitRecord> commits) {
                 cached_commits_ = std::move(commits);
                 callback(select_commits(cached_commits_, first_step, max_count));
               });
}

void ClosedSegments::check_segment(Step base_step, const std::function<void(bool)>& callback) {
  load_commits(base_step, [callback](LoadStatus status, const std::vector<CommitRecord>& /*commits*/) {
    callback(status != LoadStatus::kRetry);
  });
}

void ClosedSegments::repair_segment(const std::vector<CommitRecord>& commits,
                                    const std::function<void(bool)>& callback) {
  const auto has_first_commit = [&](const CommitRange& range) { return range.contains(commits.front().step); };
  if (is_repairing_ || commits.empty() || std::ranges::none_of(list_missing_ranges(), has_first_commit)) {
    return callback(false);
  }
  is_repairing_ = true;
  const auto finish_repair = [this, callback](bool is_written) {
    is_repairing_ = false;
    callback(is_written);
  };
  const Step base_step = find_segment_base(base_steps_, commits.front().step);
  load_commits(base_step, [=, this](LoadStatus status, std::vector<CommitRecord> stored) {
    if (status == LoadStatus::kRetry) return finish_repair(false);
    CommitRange range{base_step, find_next_base(base_step).value_or(base_step)};
    if (!merge_commits(stored, range, commits)) {
      // The file is full, so its successor is missing.
      if (stored.empty()) return finish_repair(false);
      range.previous_step = stored.back().step;
      stored.clear();
      if (!merge_commits(stored, range, commits)) return finish_repair(false);
    }
    // An unreadable file may still hold any of its commits, so only a whole copy replaces it.
    if (status == LoadStatus::kUnreadable && !find_missing_ranges(stored, range).empty()) return finish_repair(false);
    write_segment(range.previous_step, stored, finish_repair);
  });
}

void ClosedSegments::write_segment(Step base_step, const std::vector<CommitRecord>& commits,
                                   const std::function<void(bool)>& callback) {
  const auto on_written = [=, this](std::error_code error) {
    const std::optional<Step> last_step = find_next_base(base_step);
    if (error || !last_step) return callback(false);
    if (!std::ranges::binary_search(base_steps_, base_step)) {
      const Step previous_base_step = find_segment_base(base_steps_, base_step);
      std::vector<CommitRange> ranges = missing_ranges_[previous_base_step];
      std::erase_if(ranges, [&](const CommitRange& range) { return range.previous_step >= base_step; });
      set_missing_ranges(previous_base_step, std::move(ranges));
      base_steps_.insert(std::ranges::upper_bound(base_steps_, base_step), base_step);
      // Damaged bytes are replaced only in a file that lacks no commit, as the predecessor may be now.
      check_segment(previous_base_step, [](bool /*is_checked*/) {});
    }
    set_missing_ranges(base_step, find_missing_ranges(commits, {base_step, *last_step}));
    callback(true);
  };
  disk_.replace(format_history_file_name(base_step), encode_history_records(commits, true), on_written);
}

}  // namespace nudge
