#include "membership/archive_import.h"

#include <algorithm>

#include "consensus/run_origin.h"

namespace nudge {
namespace {

std::optional<ArchivedRun> open_archive_or_origin(const ControlOptions& options, const ReplicatedState& state) {
  std::optional<ArchivedRun> archive = options.open_archive ? options.open_archive() : std::nullopt;
  const bool may_have_origin = state.committed_step == Step{} || kOriginVariable.is_set(state.variables);
  if (!archive && may_have_origin && options.open_origin) return options.open_origin(state.variables);
  return archive;
}

}  // namespace

void check_archive_is_not_ahead(Step committed_step, Step archived_step) {
  if (archived_step <= committed_step) return;
  throw_error(
      "the data directories end at step {}, but the --archive directory has step {}. Give a new --data-dir to resume "
      "from there",
      committed_step, archived_step);
}

ReplicatedState ArchiveImporter::create_first_state() {
  imported_archive_.reset();
  ReplicatedState state{.run_id = {platform_.process.generate_random() | 1U}, .identity = options_.run_identity};
  const std::optional<ArchivedRun> archive = open_archive_or_origin(options_, state);
  if (archive) import_archive(*archive, state);
  return state;
}

/// After a read error, check_start_sources still compares the steps that the nodes have listed at their start.
void ArchiveImporter::reconcile_with_archive(ReplicatedState& state) {
  imported_archive_.reset();
  // On a stale disk, this node has opened an archive that the run no longer uses.
  const SettingMap stored = read_stored_settings(state.settings, state.variables);
  const SettingsRequest& request = options_.settings_request;
  if (!request.named.contains(kArchiveSetting) && stored.contains(kArchiveSetting) &&
      stored.at(kArchiveSetting) != get_setting(request.assumed, kArchiveSetting)) {
    return;
  }
  std::optional<ArchivedRun> archive;
  try {
    if (options_.open_archive) archive = options_.open_archive();
  } catch (const Error& error) {
    platform_.process.log(LogLevel::kWarning, fmt::format("resuming without the archive: {}", error.what()));
  }
  if (!archive || archive->identity != options_.run_identity || archive->base_step <= state.committed_step) return;
  if (state.committed_step > Step{}) check_archive_is_not_ahead(state.committed_step, archive->base_step);
  import_archive(*archive, state);
}

void ArchiveImporter::import_archive(const ArchivedRun& archive, ReplicatedState& state) {
  if (archive.identity != options_.run_identity) {
    throw_error("the archive holds a different run: {}. {}",
                describe_identity_difference(archive.identity, options_.run_identity), kContinuationAdvice);
  }
  if (!archive.resume_error.empty()) throw Error(archive.resume_error);
  state.committed_step = archive.base_step;
  state.variables = archive.variables;
  Step step = archive.base_step - std::min(archive.base_step.value, kMaxReductionLag + 1);
  while (step < archive.base_step) {
    const std::vector<CommitRecord> commits = archive.read_commits(step + 1);
    if (commits.empty() || commits.back().step <= step) throw_error("the archive lacks the commit after step {}", step);
    std::copy_if(commits.begin(), commits.end(), std::back_inserter(state.recent_commits),
                 [&](const CommitRecord& commit) { return commit.step <= archive.base_step; });
    step = commits.back().step;
  }
  imported_archive_ = archive;
}

void ArchiveImporter::import_history() {
  if (const std::optional<ArchivedRun> archive = std::exchange(imported_archive_, std::nullopt))
    copy_archived_commits(*archive);
}

void ArchiveImporter::complete_history(const ReplicatedState& state) {
  if (is_copying_) return;
  blocked_step_ = history_.get_last_step();
  try {
    std::optional<ArchivedRun> archive = open_archive_or_origin(options_, state);
    // An unmounted archive looks empty.
    if (archive || !options_.open_archive) blocked_step_.reset();
    if (!archive || !describe_identity_difference(archive->identity, options_.run_identity).empty()) return;
    archive->base_step = std::min(archive->base_step, state.committed_step);
    copy_archived_commits(*archive);
  } catch (const Error& error) {
    platform_.process.log(LogLevel::kWarning, fmt::format("can't complete the commit history: {}", error.what()));
  }
}

/// In the background. The other nodes copy the history from this one.
void ArchiveImporter::copy_archived_commits(const ArchivedRun& archive) {
  const Step step = history_.get_last_step();
  is_copying_ = step < archive.base_step;
  if (!is_copying_) return;
  try {
    std::vector<CommitRecord> commits = archive.read_commits(step + 1);
    std::erase_if(commits, [&](const CommitRecord& commit) { return commit.step > archive.base_step; });
    history_.append_commits(commits);
  } catch (const Error& error) {
    platform_.process.log(LogLevel::kWarning,
                          fmt::format("can't read the archived commit after step {}: {}", step, error.what()));
  }
  const Duration delay = history_.get_last_step() > step ? Duration::zero() : options_.timeouts.archive_retry_interval;
  history_.flush_commits([this, archive, delay] {
    platform_.clock.start_timer(delay, [this, archive] { copy_archived_commits(archive); });
  });
}

}  // namespace nudge
