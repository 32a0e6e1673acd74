#include "client/stored_cluster.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "archive/archive_owner.h"
#include "archive/consumer_positions.h"
#include "archive/prune_files.h"
#include "base/history_gap.h"
#include "client/deletion_detector.h"
#include "client/endpoint_file.h"
#include "client/protocol.h"
#include "consensus/confirmed_step.h"
#include "consensus/directory_key.h"
#include "consensus/directory_stamp.h"
#include "consensus/disk_label.h"
#include "consensus/log_file.h"
#include "consensus/marked_steps.h"
#include "consensus/prune_marks.h"
#include "consensus/stored_settings.h"
#include "platform/blocking_call.h"
#include "platform/linux_disk.h"
#include "platform/process_tuning.h"
#include "repair/auditor.h"

namespace nudge {
namespace {

constexpr Duration kArchiveLookupTimeout = std::chrono::seconds(5);

OfflineReader& open_reader(std::optional<OfflineReader>& reader, const std::vector<Disk*>& disks) {
  return reader ? *reader : reader.emplace(disks, count_allowed_cores());
}

/// Its segment files are not copies on nodes.
bool is_archive_part_directory(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory.parent_path() / kArchiveIdentityName) &&
         directory.filename().string().starts_with(kManifestPrefix);
}

bool is_drained_directory(const std::filesystem::path& directory) { return exists(directory / kDrainedFileName); }

/// The last step of any commit file, if `runs` has an intact log of each voter of `latest`. Otherwise its last commit.
Step find_last_replicated_step(const std::vector<StoredRun>& runs, const StoredRun& latest) {
  const bool has_all_voter_logs = std::ranges::all_of(latest.servers, [&](const Server& server) {
    return !server.is_voter || std::ranges::any_of(runs, [&](const StoredRun& run) {
      return run.disk == server.disk && run.is_log_intact;
    });
  });
  if (!has_all_voter_logs) return latest.committed_step;
  return find_acknowledged_step(runs);
}

/// The last step in the --archive of `run`. Zero if this machine cannot read it.
Step find_last_archived_step(const StoredRun& run) {
  try {
    return call_with_timeout("the archive", kArchiveLookupTimeout, [run] {
      const std::optional<std::filesystem::path> directory = find_run_archive(run.variables, run.identity);
      if (!directory || !is_campaign_archive(*directory, run.variables)) return Step{};
      const std::vector<Step> steps = list_archived_steps(*open_directory_read_only(*directory));
      return steps.empty() ? Step{} : steps.back();
    });
  } catch (const Error&) {
    return {};
  }
}

/// The runs on `disks`. A log that may be from a backup, or may have lost its last entry, does not count as intact.
std::vector<StoredRun> read_original_runs(const std::vector<Disk*>& disks) {
  std::vector<StoredRun> runs;
  for (Disk* disk : disks) {
    std::optional<StoredRun> run = read_stored_run(*disk);
    if (!run) continue;
    run->is_log_intact &= read_log_provenance(*disk, read_stored_log(*disk)) == Provenance::kOriginal &&
                          !read_log_file(*disk).has_unreadable_tail;
    runs.push_back(std::move(*run));
  }
  return runs;
}

/// True if one of `disks`, which hold `runs`, has lost records of `commit`, which were synced on 3 disks before it was
/// logged. That disk may have been rolled back, together with its log.
bool has_lost_records(const std::vector<Disk*>& disks, const std::vector<StoredRun>& runs, const StoredRun& latest,
                      const CommitRecord& commit) {
  const std::size_t absent_count = std::ranges::count_if(latest.servers, [&](const Server& server) {
    return server.is_voter && std::ranges::count(runs, server.disk, &StoredRun::disk) == 0;
  });
  return OfflineReader(disks, 1).count_listed_copies(commit) + absent_count < kReplicaCount;
}

struct LatestRun {
  StoredRun run;
  Step replicated_step;
  Step acknowledged_step;
  bool has_paused_end;
};

/// `directories` has the path of each of `disks`. Throws Error if they hold different runs.
std::optional<LatestRun> read_latest_run(const std::vector<Disk*>& disks,
                                         const std::vector<std::filesystem::path>& directories) {
  std::vector<StoredRun> runs;
  std::vector<std::vector<PruneMark>> marks_by_directory;
  EndMarks end_marks;
  std::set<DiskId> ended_disks;
  for (std::size_t index = 0; index < disks.size(); ++index) {
    std::optional<StoredRun> run = read_stored_run(*disks[index]);
    if (!run) continue;
    if (!runs.empty() && runs.front().run_id != run->run_id) {
      throw_error("{} belongs to another run than the other data directories", directories[index].string());
    }
    runs.push_back(std::move(*run));
    marks_by_directory.push_back(read_prune_marks(*disks[index]));
    EndMarks marks = read_end_marks(*disks[index]);
    if (marks.contains(runs.back().committed_step)) ended_disks.insert(runs.back().disk);
    end_marks.merge(marks);
  }
  if (runs.empty()) return std::nullopt;
  const RunKey key = create_run_key(runs.front().identity, runs.front().variables);
  for (std::size_t index = 0; index < disks.size(); ++index) {
    const std::string difference = describe_foreign_data(*disks[index], key);
    if (difference.empty()) continue;
    throw_error("{} holds segments or commits of another run: {}", directories[index].string(), difference);
  }
  StoredRun latest = select_latest_run(runs);
  apply_prune_marks(marks_by_directory, latest);
  keep_end_steps(end_marks, latest.committed_step, latest.variables);
  const std::size_t ended_count = std::ranges::count_if(
      latest.servers, [&](const Server& server) { return server.is_voter && ended_disks.contains(server.disk); });
  return LatestRun{latest, find_last_replicated_step(runs, latest), find_acknowledged_step(runs),
                   2 * ended_count > count_voters(latest.servers)};
}

bool has_outdated_outcome(const StoredRun& run) {
  return run.is_log_outdated && run.committed_step != run.settings.final_step;
}

}  // namespace

StoredCluster::StoredCluster(const std::vector<std::filesystem::path>& directories, std::optional<Step> needed_step)
    : directories_(directories), needed_step_(needed_step) {
  std::vector<ArchiveCandidate> archives = open_directories();
  if (std::optional<LatestRun> latest = read_latest_run(node_disks_, node_directories_)) {
    run_ = std::move(latest->run);
    replicated_step_ = latest->replicated_step;
    acknowledged_step_ = latest->acknowledged_step;
    has_paused_end_ = latest->has_paused_end;
    node_step_ = run_->committed_step;
    retention_.emplace(run_->settings, run_->variables, node_step_);
    logged_archive_state_ = parse_archive_state(run_->variables);
  }
  select_archive(std::move(archives));
  if (archive_ == nullptr) return;
  if (needed_step) skip_unreadable_manifests(*needed_step);
  const Step archived_step = archived_steps_.back();
  const RunIdentity identity = read_archive_identity(*archive_, archived_step);
  const Variables variables = read_archived_variables(*archive_, archived_steps_);
  manifest_kept_steps_ = parse_archive_state(variables).kept_steps;
  if (run_) {
    const std::string difference =
        describe_owner_difference(*archive_, create_run_key(run_->identity, run_->variables));
    if (!difference.empty()) throw_error("the archive is of another run than the data directories: {}", difference);
  } else {
    run_ = {
        .identity = identity, .settings = {.final_step = archived_step}, .variables = variables, .is_finished = true};
  }
  // The manifest of a pruned step stays for its digests.
  archive_retention_ = parse_retention_state(variables);
  restored_steps_ = list_restored_steps(*archive_, archive_retention_);
  // The log of an earlier version lacks the marks of former jobs.
  add_marked_steps(archive_retention_.marked_steps.list_steps(), run_->variables);
  add_prune_variables(*archive_, run_->variables);
  if (!needed_step)
    add_unknown_consumers(read_consumer_positions(*archive_, run_->identity, archived_step), run_->variables);
  // A later invocation may have continued from the archive in other data directories.
  if (archived_step > node_step_) archive_end_ = read_archive_end(identity, variables);
  run_->committed_step = std::max(run_->committed_step, archived_step);
}

void StoredCluster::omit_unconfirmed_commits() {
  if (!run_ || acknowledged_step_ >= node_step_ || is_archived(node_step_) || archive_end_) return;
  const std::vector<StoredRun> runs = read_original_runs(node_disks_);
  const Step step = std::max(acknowledged_step_, find_confirmed_step(runs, *run_));
  if (step >= node_step_ || needed_step_ > step) return;
  // The archive is a further copy of its commits.
  if (find_last_archived_step(*run_) > step || (archive_ != nullptr && archived_steps_.back() > step)) return;
  const Retention retention(run_->settings, run_->variables, step);
  // The log drops a step only after a later one was acknowledged.
  if (step > retention.get_logged_state().origin_step && !retention.is_saved(step)) return;
  // An acknowledged commit is in the log of every voter, so with 5 it is still in 3 after the rollback of 2 disks.
  const bool has_few_voters = count_voters(run_->servers) < kMinNodeCount + 2;
  if (has_few_voters && has_lost_records(node_disks_, runs, *run_, read_commit(node_step_))) return;
  retention_ = retention;
  unconfirmed_step_ = std::exchange(node_step_, step);
  run_->committed_step = step;
}

std::vector<StoredCluster::ArchiveCandidate> StoredCluster::open_directories() {
  const auto record_error = [read_error = read_error_](const std::string& message) {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    if (read_error->empty()) *read_error = message;
  };
  std::vector<ArchiveCandidate> candidates;
  for (const std::filesystem::path& directory : expand_directories(directories_)) {
    if (is_archive_part_directory(directory)) continue;
    Disk& disk = *disks_.emplace_back(open_directory_read_only(directory, record_error));
    if (std::vector<Step> steps = list_archived_steps(disk); !steps.empty()) {
      candidates.push_back({&disk, directory, std::move(steps)});
    } else {
      node_disks_.push_back(&disk);
      node_directories_.push_back(directory);
    }
  }
  return candidates;
}

const StoredRun& StoredCluster::get_run() const {
  if (!run_ && has_archive()) throw_error("the archive in {} has no step yet", directories_.front().string());
  if (!run_) throw_error("{} holds no run and no archive", directories_.front().string());
  return *run_;
}

RunStatus StoredCluster::get_status() const {
  const StoredRun& run = get_run();
  if (archive_end_) return archive_end_->status;
  if (has_outdated_outcome(run)) return {RunState::kPaused, describe_staleness(), run.committed_step};
  if (run.is_failed) return {RunState::kFailed, run.reason, run.committed_step};
  if (run.is_finished || (run.committed_step >= run.settings.final_step && !run.recomputed_step)) {
    return {RunState::kFinished, run.reason, run.committed_step, {}, {}, run.recomputed_step};
  }
  if (lacks_voter_majority()) return {RunState::kPaused, describe_staleness(), run.committed_step};
  return {.state = RunState::kPaused,
          .reason = "no node is running or answers. The run continues when its nodes are started again.",
          .committed_step = run.committed_step,
          .recomputed_step = run.recomputed_step};
}

std::string StoredCluster::describe_staleness() const {
  const Step step = get_run().committed_step;
  const bool is_outdated = !archive_end_ && has_outdated_outcome(get_run());
  // A removed voter may store later commits before its removal. A majority of the voters includes a later log.
  if (is_outdated && !lacks_voter_majority()) {
    return fmt::format(
        "the commit files reach step {}, but control.log is older, and so may be the settings. It is damaged, or a "
        "backup was unpacked over newer files. To return to a backup, unpack it into empty directories",
        step);
  }
  if (!is_outdated && step >= get_final_step()) return "";
  if (archive_end_) return has_ended(archive_end_->status.state) ? "" : archive_end_->status.reason;
  if (!lacks_voter_majority()) return "";
  return fmt::format(
      "the given directories end at step {} and may be stale, as they lack a majority of the run's voters. The run may "
      "have continued on other nodes: use --connect, or add their directories",
      step);
}

void StoredCluster::read_commits(Step first_step, const CommitConsumer& consume_commit) const {
  Step next_step = first_step;
  bool is_reading = true;
  const auto consume_if_next = [&](CommitRecord& commit) {
    if (!is_reading || commit.previous_step >= next_step || commit.step < next_step) return;
    if (commit.step > get_run().committed_step) return;
    // A job that has resumed from the archive may have committed other steps than the nodes.
    trim_commit(commit, node_step_);
    if (next_step > first_step) trim_commit(commit, next_step - 1);
    next_step = commit.step + 1;
    is_reading = consume_commit(commit);
  };
  while (is_reading && next_step <= get_run().committed_step) {
    const Step step_before_round = next_step;
    for (auto disk = node_disks_.begin(); disk != node_disks_.end() && next_step == step_before_round; ++disk) {
      std::vector<CommitRecord> commits = read_stored_commits(**disk, next_step, kMaxCommitsPerReply);
      if (archive_ != nullptr) commits = split_at_archived_steps(*archive_, archived_steps_, std::move(commits));
      std::ranges::for_each(commits, consume_if_next);
    }
    if (next_step == step_before_round && archive_ != nullptr && next_step <= archived_steps_.back()) {
      std::ranges::for_each(read_archived_commits(*archive_, archived_steps_, next_step), consume_if_next);
    }
    if (next_step == step_before_round) throw_error("no directory has an intact commit record of step {}", next_step);
  }
}

CommitRecord StoredCluster::read_commit(Step step) const {
  if (step > get_run().committed_step) {
    throw_error(
        "step {} is not committed in the given directories, which end at step {}. "
        "If the run has others, they may have later steps",
        step, get_run().committed_step);
  }
  CommitRecord result;
  read_commits(step, [&](const CommitRecord& commit) {
    result = commit;
    return false;
  });
  check_is_commit_of(step, result);
  return result;
}

void StoredCluster::check_is_saved(Step step) const {
  if (is_saved_on_nodes(step) || is_archived(step)) return;
  const std::vector<AbsentStep> absent_steps = has_archive() ? list_absent_steps() : std::vector<AbsentStep>{};
  if (std::ranges::count(absent_steps, step, &AbsentStep::step) > 0) {
    throw_error("the kept step {} is lost: the archive lacks {}", step, format_manifest_name(step));
  }
  if (retention_ && step <= node_step_) throw Error(retention_->explain_drop(step).value_or("the step is not saved"));
  throw_error("step {} was dropped by retention: the archive has only its digest", step);
}

OfflineReader& StoredCluster::open_combined_reader() {
  std::vector<Disk*> disks = node_disks_;
  if (archive_ != nullptr) disks.push_back(archive_);
  return open_reader(combined_reader_, disks);
}

OfflineStep StoredCluster::open_step(const CommitRecord& commit, const PatchRange& range) {
  return open_combined_reader().open_step(commit, range);
}

bool StoredCluster::is_one_node() const {
  const auto has_label = [](const std::filesystem::path& directory) { return exists(directory / kLabelFileName); };
  return archive_ == nullptr && std::ranges::count_if(node_directories_, has_label) == 1;
}

void StoredCluster::read_step(const CommitRecord& commit, const std::function<void(const PatchRecord&)>& consume_record,
                              const RecordSelection& selection) {
  check_is_saved(commit.step);
  std::optional<PatchId> last_patch;
  bool is_consuming = false;
  const auto consume_new_record = [&](const PatchRecord& record) {
    if (last_patch && record.patch <= *last_patch) return;
    last_patch = record.patch;
    is_consuming = true;
    consume_record(record);
    is_consuming = false;
  };
  std::optional<DeletionDetector> detector;
  for (std::unique_ptr<StoredCluster> current;;) {
    StoredCluster& source = current ? *current : *this;
    try {
      return source.open_combined_reader().read_step(commit, consume_new_record, selection);
    } catch (const Error& error) {
      if (is_consuming) throw;
      // The step may have been dropped during the read, or its segments compacted.
      if (detector && !detector->needs_reread()) {
        if (source.get_read_error().empty()) throw;
        throw_error("{}. That proves no loss, because a read failed: {}", error.what(), source.get_read_error());
      }
      if (!detector) detector.emplace(directories_);
      current = std::make_unique<StoredCluster>(directories_, needed_step_);
      if (!current->has_run() || commit.step > current->get_run().committed_step) throw;
      current->check_is_saved(commit.step);
    }
  }
}

std::uint32_t StoredCluster::count_commit_copies(Step step, std::uint32_t max_count) {
  if (!commit_counter_) commit_counter_.emplace(node_disks_);
  const std::uint32_t copy_count = commit_counter_->count_copies(step, max_count);
  return copy_count > 0 && step > replicated_step_ ? max_count : copy_count;
}

StoredCopyCount StoredCluster::count_copies() {
  DeletionDetector detector(directories_);
  StoredCopyCount count = count_listed_copies();
  while (count.min_copies < kReplicaCount && detector.needs_reread())
    count = StoredCluster(directories_).count_listed_copies();
  return count;
}

StoredCopyCount StoredCluster::count_listed_copies() {
  const Step last_step = get_run().committed_step;
  if (last_step == parse_retention_state(get_run().variables).origin_step) return {};
  Step first_step{1};
  while (first_step < last_step && !is_saved_on_nodes(first_step)) first_step = first_step + 1;
  StoredCopyCount count{kReplicaCount};
  std::uint32_t commit_copy_count = kReplicaCount;
  Step least_copied_step;
  const bool has_steps_on_nodes = is_saved_on_nodes(first_step);
  const auto count_step = [&](const CommitRecord& commit) {
    if (has_steps_on_nodes && commit.step <= node_step_) {
      const std::uint32_t copy_count = count_commit_copies(commit.step, commit_copy_count);
      if (std::exchange(commit_copy_count, copy_count) != copy_count) least_copied_step = commit.step;
    }
    const bool is_on_nodes = is_saved_on_nodes(commit.step);
    if (!is_on_nodes && commit.step != last_step) return true;
    OfflineReader& reader = is_on_nodes || archive_ == nullptr ? open_reader(node_reader_, node_disks_)
                                                               : open_reader(archive_reader_, {archive_});
    const std::uint32_t copy_count = reader.count_listed_copies(commit);
    if (copy_count >= count.min_copies) return true;
    count.min_copies = copy_count;
    if (is_on_nodes) {
      count.warnings = {fmt::format("some records of step {} are in {} of the given directories. {}", commit.step,
                                    copy_count,
                                    copy_count == 0 ? "`nudge verify` names them" : "A resume restores 3 copies")};
    }
    return copy_count > 0;
  };
  try {
    read_commits(first_step, count_step);
  } catch (const Error& error) {
    return {std::nullopt, {fmt::format("the copies cannot be counted: {}", error.what())}};
  }
  if ((commit_copy_count < kReplicaCount || count.min_copies < kReplicaCount) && !read_error_->empty())
    return {std::nullopt, {"the copies cannot be counted: " + *read_error_}};
  if (commit_copy_count < count.min_copies) {
    return {commit_copy_count,
            {fmt::format("the commit record of step {} is in {} of the given directories. A resume restores 3 copies",
                         least_copied_step, commit_copy_count)}};
  }
  // The listings do not show the corrupt chunks that the nodes had found.
  if (count.min_copies == kReplicaCount && is_repair_unfinished(get_run().variables)) {
    return {std::nullopt,
            {"the nodes stopped during a repair. A resume completes it, and `nudge verify` counts the copies"}};
  }
  return count;
}

std::optional<StepVerification> StoredCluster::verify_on_nodes(const CommitRecord& commit, const Shard& shard) {
  if (!is_saved_on_nodes(commit.step)) return std::nullopt;
  StepVerification result = open_reader(node_reader_, node_disks_).verify_step(commit, shard);
  if (result.corrupt_copy_count > 0 && std::ranges::any_of(node_directories_, is_drained_directory)) {
    std::vector<Disk*> disks;
    for (std::size_t index = 0; index < node_disks_.size(); ++index) {
      if (!is_drained_directory(node_directories_[index])) disks.push_back(node_disks_[index]);
    }
    const StepVerification undrained = open_reader(undrained_reader_, disks).verify_step(commit, shard);
    if (undrained.min_copies >= kReplicaCount) result = undrained;
  }
  result.min_copies = count_commit_copies(commit.step, result.min_copies);
  if (result.min_copies == 0 && result.loss.empty()) result.loss = "only the archive has its commit record";
  return result;
}

std::optional<StepVerification> StoredCluster::verify_in_archive(const CommitRecord& commit, const Shard& shard) {
  if (!is_archived(commit.step)) return std::nullopt;
  try {
    static_cast<void>(read_manifest(*archive_, commit.step));
  } catch (const Error& error) {
    return StepVerification{.loss = error.what()};
  }
  return open_reader(archive_reader_, {archive_}).verify_step(commit, shard);
}

bool StoredCluster::lacks_voter_majority() const {
  if (!run_) return false;
  std::set<DiskId> absent_disks;
  for (const Server& server : run_->servers) {
    if (server.is_voter) absent_disks.insert(server.disk);
  }
  const std::size_t voter_count = absent_disks.size();
  for (Disk* disk : node_disks_) {
    if (const std::optional<StoredRun> run = read_stored_run(*disk)) absent_disks.erase(run->disk);
  }
  // The directory of a `run` lists its nodes. An absent disk of one of those is lost, not elsewhere.
  const auto is_elsewhere = [&](const Server& server) {
    return absent_disks.contains(server.disk) && std::ranges::none_of(directories_, [&](const auto& directory) {
             return std::ranges::count(read_local_node_addresses(directory), server.address) > 0;
           });
  };
  if (absent_disks.size() < kReplicaCount && std::ranges::none_of(run_->servers, is_elsewhere)) return false;
  return voter_count > 0 && 2 * absent_disks.size() >= voter_count;
}

std::vector<std::string> StoredCluster::list_corrupt_control_files() const {
  std::vector<std::string> paths;
  for (std::size_t index = 0; index < node_disks_.size(); ++index) {
    if (node_disks_.size() > kReplicaCount && is_drained_directory(node_directories_[index])) continue;
    for (const std::string& name : find_corrupt_control_files(*node_disks_[index])) {
      paths.push_back(node_directories_[index] / name);
    }
  }
  return paths;
}

bool StoredCluster::is_saved_on_nodes(Step step) const {
  return retention_ && step <= node_step_ && retention_->is_saved(step);
}

std::string describe_unconfirmed_step(Step step) {
  return fmt::format("a resume continues from step {}, whose commit may be on fewer than {} disks until then", step,
                     kMinNodeCount);
}

void check_is_commit_of(Step step, const CommitRecord& commit) {
  if (is_history_gap(commit)) throw Error(describe_history_gap(commit));
  if (commit.step == step) return;
  throw_error("step {} was not stored because of --commit-interval: the nearest committed steps are {} and {}", step,
              commit.previous_step, commit.step);
}

std::filesystem::path get_archive_directory(const Variables& variables) {
  return get_setting(read_stored_settings({}, variables), kArchiveSetting);
}

std::optional<std::filesystem::path> find_run_archive(const Variables& variables, const RunIdentity& identity) {
  std::filesystem::path directory = get_archive_directory(variables);
  if (directory.empty()) return std::nullopt;
  std::error_code error;
  const bool has_identity = std::filesystem::exists(directory / kArchiveIdentityName, error);
  if (error) throw_error("cannot read the run's archive {}: {}", directory.string(), error.message());
  if (!has_identity) return std::nullopt;
  const RunKey key = create_run_key(identity, variables);
  if (!describe_owner_difference(*open_directory_read_only(directory), key).empty()) return std::nullopt;
  return directory;
}

bool is_campaign_archive(const std::filesystem::path& directory, const Variables& variables) {
  const std::unique_ptr<Disk> archive = open_directory_read_only(directory);
  const auto is_of_campaign = [&](const ArchiveManifest& manifest) {
    return !RunTag{.campaign_id = find_campaign_id(manifest.variables)}.conflicts_with(
        {.campaign_id = find_campaign_id(variables)});
  };
  const std::optional<ArchiveManifest> owner = find_owner_manifest(*archive);
  if (!owner || is_of_campaign(*owner)) return true;
  const std::vector<Step> steps = list_archived_steps(*archive);
  return std::ranges::any_of(steps.rbegin(), steps.rend(), [&](Step step) {
    const std::optional<ArchiveManifest> manifest = read_manifest_if_intact(*archive, step);
    return manifest && is_of_campaign(*manifest);
  });
}

std::optional<RunIdentity> find_stored_identity(std::vector<std::filesystem::path> directories) {
  std::erase_if(directories, [](const std::filesystem::path& path) { return !std::filesystem::is_directory(path); });
  const StoredCluster stored(directories);
  return stored.has_run() ? std::optional(stored.get_run().identity) : std::nullopt;
}

}  // namespace nudge
