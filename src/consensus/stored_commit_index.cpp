#include "consensus/stored_commit_index.h"

#include <algorithm>

#include "consensus/disk_label.h"
#include "consensus/history_segment.h"
#include "consensus/log_file.h"

namespace nudge {

StoredCommitIndex::StoredCommitIndex(Disk& disk) : disk_(disk) {
  // The log is read first, because a running voter drops commits from it once its commit files have them.
  const std::optional<ReplicatedState> state = read_log_file(disk).state;
  if (state && !state->recent_commits.empty()) {
    log_range_ = {state->recent_commits.front().previous_step, state->committed_step};
  }
  base_steps_ = list_history_segments(disk);
}

bool StoredCommitIndex::has_commit(Step step) {
  if (log_range_.contains(step)) return true;
  const Step base_step = find_segment_base(base_steps_, step);
  if (loaded_base_step_ != base_step) {
    loaded_base_step_ = base_step;
    loaded_steps_.clear();
    const HistorySegment segment = read_history_segment(disk_, base_step);
    std::ranges::transform(segment.commits, std::back_inserter(loaded_steps_), &CommitRecord::step);
    std::ranges::transform(segment.detached_commits, std::back_inserter(loaded_steps_), &CommitRecord::step);
  }
  return std::ranges::binary_search(loaded_steps_, step);
}

StoredCommitCounter::StoredCommitCounter(const std::vector<Disk*>& disks) {
  for (Disk* disk : disks) {
    try {
      const std::optional<DiskLabel> label = read_disk_label(*disk);
      directories_.push_back({label ? std::optional(label->id) : std::nullopt, StoredCommitIndex(*disk)});
    } catch (const Error&) {
      continue;
    }
  }
}

std::uint32_t StoredCommitCounter::count_copies(Step step, std::uint32_t max_count) {
  std::vector<std::optional<DiskId>> holders;
  for (auto& [disk_id, index] : directories_) {
    if (holders.size() == max_count) break;
    if (disk_id && std::ranges::count(holders, disk_id) > 0) continue;
    try {
      if (index.has_commit(step)) holders.push_back(disk_id);
    } catch (const Error&) {
      continue;
    }
  }
  return holders.size();
}

}  // namespace nudge
