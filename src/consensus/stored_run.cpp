#include "consensus/stored_run.h"

#include <algorithm>

#include "consensus/disk_label.h"
#include "consensus/history_segment.h"
#include "consensus/log_file.h"
#include "consensus/record_file.h"

namespace nudge {
namespace {

/// The last commits of the history: kMaxReductionLag + 1 or more, if it has as many.
std::vector<CommitRecord> read_last_commits(Disk& disk) {
  const std::vector<Step> base_steps = list_history_segments(disk);
  std::vector<CommitRecord> commits;
  for (auto base = base_steps.rbegin(); base != base_steps.rend() && commits.size() <= kMaxReductionLag; ++base) {
    const HistorySegment segment = read_history_segment(disk, *base);
    if (!commits.empty() && segment.get_last_step() != commits.front().previous_step) break;
    const auto count = static_cast<std::ptrdiff_t>(std::min(segment.commits.size(), kMaxReductionLag + 1));
    commits.insert(commits.begin(), segment.commits.end() - count, segment.commits.end());
  }
  return commits;
}

/// Includes the files that are missing before the last.
std::vector<std::string> find_damaged_history_files(Disk& disk) {
  const std::vector<Step> base_steps = list_history_segments(disk);
  std::vector<std::string> names;
  if (base_steps.empty()) return names;
  if (base_steps.front() != Step{}) names.push_back(format_history_file_name({}));
  for (std::size_t index = 0; index + 1 < base_steps.size(); ++index) {
    const HistorySegment segment = read_history_segment(disk, base_steps[index]);
    if (segment.get_last_step() >= base_steps[index + 1]) continue;
    const bool is_full = segment.size_bytes >= kHistorySegmentBytes;
    names.push_back(format_history_file_name(is_full ? segment.get_last_step() : segment.base_step));
  }
  const std::string last_name = format_history_file_name(base_steps.back());
  if (read_record_file(disk, last_name).is_corrupt ||
      !read_history_segment(disk, base_steps.back()).detached_commits.empty()) {
    names.push_back(last_name);
  }
  return names;
}

}  // namespace

StoredLog read_stored_log(Disk& disk) {
  // The history is read first, so that the log of a running voter is not older.
  std::vector<CommitRecord> commits = read_last_commits(disk);
  LogFileContents file = read_log_file(disk);
  StoredLog log{std::move(file.state), commits.empty() ? Step{} : commits.back().step, file.is_intact};
  if (!log.state || log.acknowledged_step <= log.state->committed_step) return log;
  // A node that is not a voter rewrites its log file only when something other than the commits changes.
  log.state->committed_step = log.acknowledged_step;
  log.state->recent_commits = std::move(commits);
  // A voter syncs each commit before it is acknowledged, so its log is older than the rest of its directory.
  const DiskId id = read_disk_label(disk).value_or(DiskLabel{}).id;
  log.is_outdated = std::ranges::any_of(log.state->configuration,
                                        [&](const Server& server) { return server.is_voter && server.disk == id; });
  log.is_intact &= !log.is_outdated;
  return log;
}

std::optional<StoredRun> read_stored_run(Disk& disk) {
  const StoredLog log = read_stored_log(disk);
  const std::optional<ReplicatedState>& state = log.state;
  if (!state) return std::nullopt;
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
                   .acknowledged_step = log.acknowledged_step,
                   .lineage = state->lineage,
                   .is_log_outdated = log.is_outdated,
                   .is_log_intact = log.is_intact,
                   .recomputed_step = state->recovery_point.recomputation
                                          ? std::optional(state->recovery_point.checkpoint.step)
                                          : std::nullopt};
}

const StoredRun& select_latest_run(const std::vector<StoredRun>& runs) {
  std::vector<const StoredRun*> logs(runs.size());
  std::ranges::transform(runs, logs.begin(), [](const StoredRun& run) { return &run; });
  return select_latest_log(logs);
}

std::vector<CommitRecord> read_stored_commits(Disk& disk, Step first_step, std::size_t max_count) {
  const HistorySegment segment = read_history_segment(disk, find_segment_base(list_history_segments(disk), first_step));
  std::vector<CommitRecord> commits = select_commits(segment.commits, first_step, max_count);
  if (commits.empty()) commits = select_commits(segment.detached_commits, first_step, max_count);
  if (!commits.empty()) return commits;
  const std::optional<ReplicatedState> state = read_log_file(disk).state;
  return state ? select_commits(state->recent_commits, first_step, max_count) : commits;
}

std::vector<std::string> find_corrupt_control_files(Disk& disk) {
  std::vector<std::string> names{kLabelFileName};
  std::erase_if(names, [&](const std::string& name) { return !read_record_file(disk, name).is_corrupt; });
  std::ranges::move(find_damaged_history_files(disk), std::back_inserter(names));
  if (read_log_file(disk).is_corrupt) names.emplace_back(kControlLogFileName);
  return names;
}

}  // namespace nudge
