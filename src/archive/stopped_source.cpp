#include "archive/stopped_source.h"

#include <algorithm>

#include "archive/archive_files.h"
#include "archive/archive_owner.h"
#include "consensus/history_segment.h"

namespace nudge {
namespace {

constexpr std::size_t kStoppedCommitsPerRead = 4096;
/// In a stop record. A node that is further behind holds no record of the last step.
constexpr std::uint64_t kMaxSharedCommitCount = 1024;
/// Exceeds the window within which the nodes compute after the last acknowledged commit.
constexpr std::uint64_t kMaxUnacknowledgedCommitCount = 16;

/// The step that is `count` commits before `step`, or zero.
Step subtract_commits(Step step, std::uint64_t count, const RunSettings& settings) {
  return {step.value / settings.commit_interval > count ? step.value - count * settings.commit_interval : 0};
}

/// Returns nothing after passing an Error of `function` to `on_error`.
template <typename Function>
std::optional<std::invoke_result_t<Function>> call_or_report(const Function& function,
                                                             const ArchiveErrorHandler& on_error) {
  try {
    return function();
  } catch (const Error& error) {
    on_error({error.what()});
    return std::nullopt;
  }
}

}  // namespace

StoppedSource::StoppedSource(const ArchiveEnvironment& environment, Disk& archive, const StoppedNodes& nodes,
                             ArchiveErrorHandler on_error)
    : environment_(environment),
      archive_(archive),
      nodes_(nodes),
      on_error_(std::move(on_error)),
      disks_(nodes.disks),
      record_{nodes.run.position, nodes.status, nodes.run.settings, nodes.run.variables},
      contributions_(archive, *this, std::bind_front(&StoppedSource::write_own_part, this), on_error_) {
  record_.status.committed_step = nodes.run.committed_step;
  update_retention();
}

void StoppedSource::update_retention() {
  const Step last_step = record_.status.committed_step;
  if (nodes_.knows_last_step) keep_end_steps({last_step}, last_step, record_.variables);
  retention_ = Retention(record_.settings, record_.variables, last_step).get_target_state();
}

StopRecord StoppedSource::create_own_record() {
  const StoredRun& run = nodes_.run;
  StopRecord record{run.position, {nodes_.status.state, "", run.committed_step}, run.settings, run.variables};
  // The reason of a pause differs between the nodes.
  if (record.status.state != RunState::kPaused) record.status.reason = nodes_.status.reason;
  Step step = std::max(subtract_commits(run.committed_step, kMaxSharedCommitCount, run.settings),
                       parse_archive_state(run.variables).stored_step);
  while (step < run.committed_step) {
    std::vector<CommitRecord> commits = disks_.read_commits(step + 1, kStoppedCommitsPerRead);
    step = commits.empty() ? step + run.settings.commit_interval : commits.back().step;
    if (commits.empty()) record.commits.clear();
    std::ranges::move(commits, std::back_inserter(record.commits));
  }
  return record;
}

void StoppedSource::merge_record(const StopRecord& record) {
  record_.merge_record(record);
  update_retention();
}

ArchiveSourceState StoppedSource::get_state() const {
  return {nodes_.run.identity,         record_.variables, retention_,         record_.status.committed_step,
          record_.settings.final_step, nodes_.run.run_id, /*is_stopped=*/true};
}

std::vector<CommitRecord> StoppedSource::find_commits(Step first_step, std::size_t max_count) {
  std::vector<CommitRecord> commits = select_commits(record_.commits, first_step, max_count);
  return commits.empty() ? disks_.read_commits(first_step, max_count) : commits;
}

void StoppedSource::read_commits(Step first_step, std::size_t max_count,
                                 const std::function<void(std::vector<CommitRecord>)>& callback) {
  const auto log_error = [this](const ArchiveError& error) { environment_.log_warning(error.message); };
  auto commits = call_or_report([&] { return find_commits(first_step, max_count); }, log_error);
  callback(std::move(commits).value_or(std::vector<CommitRecord>{}));
}

StepSet StoppedSource::list_kept_steps() {
  StepSet steps = parse_archive_state(record_.variables).kept_steps;
  steps.erase_after(retention_.archived);
  for (Step step = steps.get_last_step() + 1; step <= record_.status.committed_step; ++step.value) {
    if (!retention_.is_kept(step)) continue;
    // --commit-interval may have skipped it. If the commit is unknown, the write of the step reports that.
    const std::vector<CommitRecord> commits = find_commits(step, 1);
    if (commits.empty() || commits.front().step == step) steps.append_step(step);
  }
  return steps;
}

bool StoppedSource::is_left_to_later_logs(Step step) {
  return step > nodes_.run.committed_step && find_commits(step, 1).empty();
}

Step StoppedSource::get_acknowledged_step() const {
  const StoredRun& run = nodes_.run;
  // The commit history lags after a crash.
  return std::max(run.acknowledged_step,
                  subtract_commits(run.committed_step, kMaxUnacknowledgedCommitCount, run.settings));
}

void StoppedSource::validate_directory(const std::function<void()>& callback) {
  archive_.read(kArchiveIdentityName, 0, kMaxManifestBytes, [=, this](std::error_code error, const Buffer& file) {
    // Only a cluster with a quorum can claim a directory.
    const bool is_unclaimed = error == std::errc::no_such_file_or_directory && !nodes_.is_archive_claimed();
    if (error) {
      return on_error_({describe_read_error(kArchiveIdentityName, error),
                        is_unclaimed ? ArchiveError::Kind::kForeignRun : ArchiveError::Kind::kUnavailable});
    }
    const RunKey key = create_run_key(nodes_.run.identity, record_.variables);
    const std::optional<ArchiveManifest> owner = decode_manifest_if_intact(file);
    const std::optional<std::string> difference = call_or_report(
        [&] {
          return owner && find_manifest_key(*owner) ? describe_owner_difference(*owner, key)
                                                    : describe_owner_difference(archive_, key);
        },
        on_error_);
    if (!difference) return;
    difference->empty() ? callback()
                        : on_error_({describe_foreign_archive(*difference), ArchiveError::Kind::kForeignRun});
  });
}

void StoppedSource::write_own_part(Step step, CatalogPointer catalog,
                                   const std::function<void(WrittenPart)>& callback) {
  const SegmentId segment{NodeId{nodes_.run.disk.value}, environment_.generate_random()};
  write_part({environment_.clock, archive_, step}, segment, std::move(catalog), [this, callback](WrittenPart written) {
    written.error.empty() ? callback(std::move(written)) : on_error_({written.error});
  });
}

void StoppedSource::write_parts(const CommitRecord& commit, const std::function<void(StepParts)>& callback) {
  const std::optional<CatalogPointer> catalog =
      call_or_report([&] { return disks_.load_step(commit.step); }, on_error_);
  if (!catalog) return;
  if (!tally_records(**catalog).matches_commit(commit)) {
    return combine_with_other_nodes(commit, describe_loss(commit, list_summaries((*catalog)->list_records()), {}),
                                    callback);
  }
  write_own_part(commit.step, *catalog, [=, this](const WrittenPart& written) {
    if (written.tally.matches_commit(commit)) return callback({{written.part}});
    delete_parts(archive_, {written.part});
    combine_with_other_nodes(commit, describe_missing_count(commit, written.tally.record_count), callback);
  });
}

void StoppedSource::combine_with_other_nodes(const CommitRecord& commit, const std::string& loss,
                                             const std::function<void(StepParts)>& callback) {
  const auto report_loss = [this, loss] {
    const std::string& read_error = disks_.get_read_error();
    on_error_(read_error.empty() ? ArchiveError{loss, ArchiveError::Kind::kMissingRecords} : ArchiveError{read_error});
  };
  if (nodes_.has_all_disks) return report_loss();
  contribute_records(commit.step, [=, this] {
    contributions_.collect_parts(
        commit, [=](std::optional<StepParts> parts) { parts ? callback(std::move(*parts)) : report_loss(); });
  });
}

void StoppedSource::contribute_records(Step step, const std::function<void()>& callback) {
  if (auto segments = call_or_report([&] { return disks_.load_segments(step, nodes_.run.disk); }, on_error_))
    contributions_.add_segments(step, std::move(*segments), callback);
}

void StoppedSource::verify_parts(Step step, std::vector<PartExtent> parts, const DefectCallback& callback) {
  nudge::verify_parts({environment_.clock, archive_, step}, std::move(parts), callback);
}

}  // namespace nudge
