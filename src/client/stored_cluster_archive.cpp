// The methods of StoredCluster that find the archive, and tell which steps it has and lacks.
#include <algorithm>
#include <ranges>

#include "archive/archive_format.h"
#include "archive/prune_files.h"
#include "client/stored_cluster.h"
#include "consensus/directory_stamp.h"

namespace nudge {

void StoredCluster::select_archive(std::vector<ArchiveCandidate> candidates) {
  const auto is_given = [this](const ArchiveCandidate& candidate) {
    return std::ranges::any_of(directories_, [&](const auto& path) { return canonical(path) == candidate.directory; });
  };
  const bool has_given_archive = std::ranges::any_of(candidates, is_given);
  // The directory may have been copied or moved together with its archive, so only the last component is compared.
  const std::filesystem::path stored_path = run_ ? get_archive_directory(run_->variables) : "";
  const auto is_stored = [&](const ArchiveCandidate& candidate) {
    return candidate.directory.filename() == stored_path.filename();
  };
  const bool has_stored_candidate = std::ranges::any_of(candidates, is_stored);
  const auto is_copied = [](Disk* disk) {
    return read_log_provenance(*disk, read_stored_log(*disk)) == Provenance::kCopied;
  };
  const auto is_stored_path_owned = [&] {
    return find_run_archive(run_->variables, run_->identity) && is_campaign_archive(stored_path, run_->variables);
  };
  // A backup may contain its archive under any name, and must not depend on the original's.
  const auto is_superseded = [&](const ArchiveCandidate& candidate) {
    std::error_code error;
    return candidate.steps.back() < logged_archive_state_.stored_step && !stored_path.empty() &&
           exists(stored_path / kArchiveIdentityName, error) && !equivalent(stored_path, candidate.directory, error) &&
           std::ranges::none_of(node_disks_, is_copied) && is_stored_path_owned();
  };
  std::erase_if(candidates, [&](const ArchiveCandidate& candidate) {
    if (has_given_archive) return !is_given(candidate);
    return (has_stored_candidate && !is_stored(candidate)) || is_superseded(candidate);
  });
  if (candidates.empty()) return;
  if (candidates.size() > 1)
    throw_error("{} is a second archive: give one at a time", candidates.back().directory.string());
  archive_ = candidates.front().disk;
  archive_directory_ = candidates.front().directory;
  archived_steps_ = std::move(candidates.front().steps);
}

void StoredCluster::skip_unreadable_manifests(Step needed_step) {
  for (; archived_steps_.size() > 1 && archived_steps_.rbegin()[1] >= needed_step; archived_steps_.pop_back()) {
    try {
      if (read_manifest_if_intact(*archive_, archived_steps_.back())) return;
    } catch (const Error&) {
      read_error_->clear();
    }
  }
}

StoredCluster::ArchiveEnd StoredCluster::read_archive_end(const RunIdentity& identity,
                                                          const Variables& variables) const {
  const Step step = archived_steps_.back();
  const auto [outcome, origin] = read_outcome_file(*archive_, identity).value_or(OutcomeFile{});
  if (outcome.committed_step == step) {
    return {{outcome.is_failed ? RunState::kFailed : RunState::kFinished, outcome.reason, step},
            outcome.final_step,
            origin.start_step == step};
  }
  // The newest manifest is then that of a former invocation.
  const bool has_later_start = outcome.committed_step == Step{} && origin.start_step >= step;
  const std::optional<Step> final_step = has_later_start ? outcome.final_step : find_archived_final_step(variables);
  if (!final_step) {
    return {{RunState::kFinished, "this archive of an earlier version records neither the outcome nor the final step",
             step},
            step};
  }
  if (step >= *final_step) return {{RunState::kFinished, "", step}, *final_step};
  return {
      {RunState::kPaused, "the archive records no end of the run, which may be running or may have been killed", step},
      *final_step};
}

bool StoredCluster::has_archive() const {
  return archive_ != nullptr || std::ranges::any_of(node_directories_, [](const std::filesystem::path& directory) {
           return std::filesystem::exists(directory / kArchiveIdentityName);
         });
}

bool StoredCluster::is_archived(Step step) const {
  if (!std::ranges::binary_search(archived_steps_, step)) return false;
  if (step == archived_steps_.back()) return !is_deleted_by_prune(*archive_, step);
  return !archive_retention_.is_pruned(step) || restored_steps_.contains(step);
}

std::vector<Step> StoredCluster::list_unpruned_archived_steps() const {
  std::vector<Step> steps = archived_steps_;
  std::erase_if(steps, [this](Step step) { return !is_archived(step); });
  return steps;
}

std::vector<AbsentStep> StoredCluster::list_absent_steps() const {
  const RetentionState retention = parse_retention_state(get_run().variables);
  StepSet logged_steps = logged_archive_state_.kept_steps;
  // The retention state is logged separately, and release 0.1 logged nothing else.
  if (logged_steps.get_last_step() < logged_archive_state_.stored_step) {
    read_commits(logged_steps.get_last_step() + 1, [&](const CommitRecord& commit) {
      if (retention.is_kept(commit.step)) logged_steps.append_step(commit.step);
      return commit.step < logged_archive_state_.stored_step;
    });
  }
  std::vector<Step> kept_steps;
  std::ranges::set_union(logged_steps.list_steps(), manifest_kept_steps_.list_steps(), std::back_inserter(kept_steps));
  std::vector<AbsentStep> absent_steps;
  for (const Step step : kept_steps) {
    if (is_archived(step) || retention.is_pruned(step)) continue;
    const bool is_on_nodes = is_saved_on_nodes(step);
    absent_steps.push_back({step, is_on_nodes, is_on_nodes && step > logged_archive_state_.stored_step});
  }
  return absent_steps;
}

std::set<Step> StoredCluster::list_unarchived_steps(std::size_t max_part_count, bool needs_node_copies) const {
  std::set<Step> steps;
  for (const AbsentStep& absent : list_absent_steps()) {
    if (absent.is_on_nodes || !needs_node_copies) steps.insert(absent.step);
  }
  const auto is_complete = [this](const ArchivePart& part) {
    const std::filesystem::path path = archive_directory_ / part.file_name;
    std::error_code error;
    const std::uint64_t size_bytes = file_size(path, error);
    if (error && !proves_absence(error)) throw_error("cannot read the size of {}: {}", path.string(), error.message());
    return !error && size_bytes >= part.get_size_bytes();
  };
  for (const Step step : archived_steps_) {
    if (!is_archived(step) || (needs_node_copies && !is_saved_on_nodes(step))) continue;
    const std::optional<ArchiveManifest> manifest = read_manifest_if_intact(*archive_, step);
    if (!manifest || !std::ranges::all_of(manifest->parts | std::views::take(max_part_count), is_complete))
      steps.insert(step);
  }
  return steps;
}

std::vector<std::string> StoredCluster::list_archive_warnings() const {
  // An unmounted archive is an empty directory.
  const auto is_empty = [](const std::filesystem::path& directory) { return std::filesystem::is_empty(directory); };
  if (!has_archive() && std::ranges::none_of(directories_, is_empty)) {
    return nudge::list_archive_warnings(logged_archive_state_);
  }
  std::set<Step> steps;
  try {
    steps = list_unarchived_steps(kMaxStatusPartCount);
  } catch (const Error& error) {
    return {fmt::format("the archive cannot be checked: {}", error.what())};
  }
  ArchiveState state;
  StepSet steps_on_nodes;
  for (const Step step : steps) (is_saved_on_nodes(step) ? steps_on_nodes : state.lost_steps).append_step(step);
  if (!steps_on_nodes.is_empty()) {
    state.failures.push_back(fmt::format("the archive lacks the kept {}, which a resume copies from the nodes' disks",
                                         steps_on_nodes.format_steps()));
  }
  return nudge::list_archive_warnings(state);
}

}  // namespace nudge
