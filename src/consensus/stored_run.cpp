#include "consensus/stored_run.h"

#include <algorithm>

#include "consensus/disk_label.h"
#include "consensus/history_segment.h"
#include "consensus/log_file.h"
#include "consensus/record_file.h"

namespace nudge {

std::optional<ReplicatedState> read_stored_state(Disk& disk) {
  std::optional<ReplicatedState> state = read_log_file(disk);
  if (!state) return std::nullopt;
  // A node that is not a voter rewrites its log file only when something other than the commits changes.
  const std::vector<Step> base_steps = list_history_segments(disk);
  std::vector<CommitRecord> commits;
  for (auto base = base_steps.rbegin(); base != base_steps.rend() && commits.size() <= kMaxReductionLag; ++base) {
    const HistorySegment segment = read_history_segment(disk, *base);
    if (!commits.empty() && segment.get_last_step() != commits.front().previous_step) break;
    const auto count = static_cast<std::ptrdiff_t>(std::min(segment.commits.size(), kMaxReductionLag + 1));
    commits.insert(commits.begin(), segment.commits.end() - count, segment.commits.end());
  }
  if (!commits.empty() && commits.back().step > state->committed_step) {
    state->committed_step = commits.back().step;
    state->recent_commits = std::move(commits);
  }
  return state;
}

std::optional<StoredRun> read_stored_run(Disk& disk) {
  const std::optional<ReplicatedState> state = read_stored_state(disk);
  if (!state) return std::nullopt;
  const std::vector<Step> base_steps = list_history_segments(disk);
  const Step history_step = base_steps.empty() ? Step{} : read_history_segment(disk, base_steps.back()).get_last_step();
  return StoredRun{.run_id = state->run_id,
                   .disk = read_disk_label(disk).value_or(DiskLabel{}).id,
                   .identity = state->identity,
                   .settings = state->settings,
                   .variables = state->variables,
                   .committed_step = state->committed_step,
                   .is_finished = state->outcome == Outcome::kFinished,
                   .is_failed = state->outcome == Outcome::kFailed,
                   .reason = state->outcome_reason,
                   .servers = state->configuration,
                   .position = state->position,
                   .acknowledged_step = std::min(history_step, state->committed_step)};
}

const StoredRun& select_latest_run(const std::vector<StoredRun>& runs) {
  const Step acknowledged_step = std::ranges::max_element(runs, {}, &StoredRun::acknowledged_step)->acknowledged_step;
  return *std::ranges::max_element(runs, {}, [&](const StoredRun& run) {
    return rank_stored_log(run.committed_step, run.position, acknowledged_step);
  });
}

std::vector<CommitRecord> read_stored_commits(Disk& disk, Step first_step, std::size_t max_count) {
  const HistorySegment segment = read_history_segment(disk, find_segment_base(list_history_segments(disk), first_step));
  std::vector<CommitRecord> commits = select_commits(segment.commits, first_step, max_count);
  if (!commits.empty()) return commits;
  const std::optional<ReplicatedState> state = read_log_file(disk);
  return state ? select_commits(state->recent_commits, first_step, max_count) : commits;
}

std::vector<std::string> find_corrupt_control_files(Disk& disk) {
  std::vector<std::string> names{kLabelFileName, kControlLogFileName};
  for (const Step base_step : list_history_segments(disk)) names.push_back(format_history_file_name(base_step));
  std::erase_if(names, [&](const std::string& name) { return !read_record_file(disk, name).is_corrupt; });
  return names;
}

}  // namespace nudge
