#include "stored_run/offline_archiver.h"

#include <random>
#include <thread>

#include "archive/archive_outcome.h"
#include "archive/archive_owner.h"
#include "archive/archive_parts.h"
#include "client/endpoint_file.h"
#include "client/protocol.h"
#include "client/stored_cluster.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "storage/record_compressor.h"
#include "storage/record_tally.h"

namespace nudge {
namespace {

/// Follows the name of a part. The file is a manifest with only that part.
constexpr const char* kContributionExtension = ".contribution";
/// In a contribution whose commits continue those of the contribution to an earlier step.
constexpr const char* kPartialHistoryVariable = "has_partial_history";
/// A node takes itself for the last contributor after this long, so that not every node reads all contributions.
constexpr Duration kContributionQuietTime = std::chrono::seconds(1);

CatalogPointer load_catalog_blocking(Disk& disk, Step step, std::vector<SegmentFile> files) {
  CatalogPointer result;
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(
          step, std::move(files), create_blocking_read_function(disk), [](const SegmentId&) {}, /*keeps_frames=*/true),
      [&](CatalogPointer catalog) { result = std::move(catalog); });
  return result;
}

void throw_if_foreign(const std::string& difference) {
  if (!difference.empty()) throw PermanentArchiveError(describe_foreign_archive(difference));
}

/// The segments of the nodes in one directory.
class NodeSegments {
 public:
  NodeSegments(const std::filesystem::path& data_directory, const std::function<void()>& report_progress) {
    for (const std::filesystem::path& directory : expand_directories({data_directory})) {
      auto& [disk, segments] = disks_.emplace_back(open_directory_read_only(directory), std::vector<SegmentIndex>{});
      for (const FileInfo& file : disk->list_files()) {
        if (!is_segment_name(file.name)) continue;
        report_progress();
        if (std::optional<SegmentIndex> index = scan_segment(*disk, file)) segments.push_back(std::move(*index));
      }
    }
  }

  [[nodiscard]] bool has_records(Step step) const {
    return std::ranges::any_of(disks_, [&](const auto& disk) {
      return std::ranges::any_of(
          disk.second, [&](const SegmentIndex& segment) { return select_step_batches(segment, step, {}).has_value(); });
    });
  }

  /// Passes the intact records of `step`, each patch once.
  void read_records(Step step, const std::function<void(PatchRecord)>& consume_record) const {
    std::set<PatchId> patches;
    for (const auto& [disk, segments] : disks_) {
      std::vector<SegmentFile> files;
      for (const SegmentIndex& segment : segments) {
        if (auto file = select_step_batches(segment, step, {})) files.push_back(std::move(*file));
      }
      const CatalogPointer catalog = load_catalog_blocking(*disk, step, std::move(files));
      for (const ListedRecord& listed : catalog->list_records()) {
        if (patches.contains(listed.summary.patch)) continue;
        catalog->read_record(listed.summary.patch, [&](std::optional<PatchRecord> record) {
          if (record && patches.insert(record->patch).second) consume_record(std::move(*record));
        });
      }
    }
  }

 private:
  std::vector<std::pair<std::unique_ptr<Disk>, std::vector<SegmentIndex>>> disks_;
};

class OfflineArchiver {
 public:
  OfflineArchiver(const std::filesystem::path& data_directory, const std::filesystem::path& archive_directory,
                  std::function<void()> report_progress)
      : report_progress_(std::move(report_progress)),
        data_directory_(data_directory),
        directory_(archive_directory),
        stored_({data_directory}),
        archive_(open_directory_read_only(archive_directory)),
        writer_(archive_directory, FileAccess::kShared) {}

  /// The newest comes first, as the next invocation resumes from it. The others follow oldest first, so that their
  /// manifests repeat few commits. Throws the first Error after trying all steps.
  void write_missing_steps(bool allows_contributions) {
    if (!stored_.has_run()) return;
    throw_if_foreign(describe_owner_difference(*archive_, get_run_key()));
    const std::vector<Step> archived_steps = list_archived_steps(*archive_);
    if (!archived_steps.empty() && has_run_left_disks(archived_steps.back())) return;
    std::optional<std::string> first_error;
    bool is_permanent = true;
    std::vector<Step> steps = list_missing_steps();
    bool has_written_step = false;
    for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
      try {
        write_step(create_manifest(*step), allows_contributions);
        if (!std::exchange(has_written_step, true)) std::reverse(std::next(step), steps.rend());
        combine_contributions(stored_.get_run().committed_step);
      } catch (const std::runtime_error& error) {
        if (!first_error) first_error = fmt::format("cannot archive step {}: {}", *step, error.what());
        is_permanent &= dynamic_cast<const PermanentArchiveError*>(&error) != nullptr;
      }
    }
    if (first_error && is_permanent) throw PermanentArchiveError(*first_error);
    if (first_error) throw Error(*first_error);
  }

  /// Records `status` as the outcome, if it is an end at the archive's newest step. A failure is only a warning.
  void write_outcome(const RunStatus& status) {
    if (!stored_.has_run() || !has_ended(status.state)) return;
    const StoredRun& run = stored_.get_run();
    const std::vector<Step> steps = list_archived_steps(*archive_);
    if (steps.empty() || steps.back() != run.committed_step) return;
    const ArchiveOutcome outcome{run.committed_step, run.settings.final_step, status.state == RunState::kFailed,
                                 status.reason};
    if (read_archive_outcome(*archive_, run.identity, steps.back()) == outcome) return;
    const std::error_code error = capture_error(
        [&] { writer_.replace_file(kArchiveOutcomeName, encode_archive_outcome(run.identity, outcome)); });
    if (error)
      print_to_stderr("warning: cannot write {}: {}\n", (directory_ / kArchiveOutcomeName).string(), error.message());
  }

  [[nodiscard]] RunStatus get_stored_status() const { return stored_.has_run() ? stored_.get_status() : RunStatus{}; }

  /// Publishes the whole steps from `first_step` on to which this node was the last to contribute.
  void combine_contributions(Step first_step = {}) {
    if (!has_contributed_) return;
    do {
      if (contribution_counts_.lower_bound(first_step) != contribution_counts_.end())
        std::this_thread::sleep_for(kContributionQuietTime);
    } while (join_other_contributions(first_step));
    for (auto entry = contribution_counts_.lower_bound(first_step); entry != contribution_counts_.end();
         entry = contribution_counts_.erase(entry)) {
      const auto [step, contribution_count] = *entry;
      const std::vector<std::string> names = list_contributions(format_step_directory_name(step));
      if (names.size() != contribution_count) continue;
      ArchiveManifest manifest = read_contribution(names.front());
      manifest.parts.clear();
      for (const std::string& name : names) manifest.parts.push_back(read_contribution(name).parts.at(0));
      if (find_loss(manifest).empty()) publish_manifest(manifest);
    }
  }

  [[nodiscard]] StepSet get_published_steps() const { return StepSet(published_steps_); }

 private:
  [[nodiscard]] RunKey get_run_key() const {
    return create_run_key(stored_.get_run().identity, stored_.get_run().variables);
  }

  /// False if `archived_step` is later only because other nodes of the same stop have learned of more commits.
  [[nodiscard]] bool has_run_left_disks(Step archived_step) {
    if (archived_step <= stored_.get_run().committed_step) return false;
    const std::string name = format_step_directory_name(archived_step);
    std::vector<std::string> contributions;
    capture_error([&] { contributions = list_contributions(name); });
    return contributions.empty() || !index_segments().has_records(archived_step);
  }

  [[nodiscard]] const NodeSegments& index_segments() {
    return segments_ ? *segments_ : segments_.emplace(data_directory_, report_progress_);
  }

  /// An empty mount point lacks the identity file. So does a directory that the run has not claimed, which only a
  /// cluster with a quorum can do.
  void check_identity_exists() const {
    try {
      static_cast<void>(archive_->read_blocking(kArchiveIdentityName, 0, 1));
    } catch (const Error& error) {
      const Variables& variables = stored_.get_run().variables;
      std::error_code ignored_error;
      if (parse_archive_state(variables).is_claimed &&
          weakly_canonical(get_archive_directory(variables) / kArchiveIdentityName, ignored_error) ==
              weakly_canonical(absolute(directory_) / kArchiveIdentityName, ignored_error))
        throw;
      throw PermanentArchiveError(error.what());
    }
  }

  /// Throws Error if the manifest that `replacement` would replace cannot be read, or has another run key or digest.
  void check_existing_manifest(const ArchiveManifest& replacement) const {
    const std::string name = format_manifest_name(replacement.commits.back().step);
    Buffer file;
    const std::error_code error =
        capture_error([&] { file = read_file_range(directory_ / name, 0, kMaxManifestBytes); });
    if (error && error != std::errc::no_such_file_or_directory)
      throw_error("cannot read {}: {}", name, error.message());
    throw_if_foreign(describe_replacement_conflict(file, replacement));
  }

  /// True if `manifest` has the run's key, and the run's digest if these disks have the commit.
  [[nodiscard]] bool is_of_run(const ArchiveManifest& manifest) const {
    if (manifest.commits.empty() || !describe_owner_difference(manifest, get_run_key()).empty()) return false;
    return describe_digest_difference(manifest.commits.back(), read_next_commit(manifest.commits.back().step)).empty();
  }

  /// Also completes kept_steps_.
  [[nodiscard]] std::vector<Step> list_missing_steps() {
    const StoredRun& run = stored_.get_run();
    const RetentionState retention = Retention(run.settings, run.variables, run.committed_step).get_target_state();
    kept_steps_ = parse_archive_state(run.variables).kept_steps;
    std::vector<Step> steps;
    for (Step step = retention.archived + 1; step <= run.committed_step; ++step.value) {
      const bool is_kept =
          retention.is_periodic(step) || retention.end_steps.contains(step.value) || step == run.committed_step;
      if (!is_kept || retention.is_pruned(step)) continue;
      const bool is_missing = !is_in_archive(step);
      if (is_missing && read_next_commit(step).step != step) continue;
      kept_steps_.append_step(step);
      if (is_missing) steps.push_back(step);
    }
    return steps;
  }

  /// The first at or after `step`, or an empty record.
  [[nodiscard]] CommitRecord read_next_commit(Step step) const {
    CommitRecord next_commit;
    stored_.read_commits(step, [&](const CommitRecord& commit) {
      next_commit = commit;
      return false;
    });
    return next_commit;
  }

  [[nodiscard]] std::optional<ArchiveManifest> find_manifest(Step step) const {
    report_progress_();
    try {
      return read_manifest(*archive_, step);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  [[nodiscard]] bool is_in_archive(Step step) const {
    const std::optional<ArchiveManifest> manifest = find_manifest(step);
    return manifest && is_of_run(*manifest) && std::ranges::none_of(manifest->parts, [this](const ArchivePart& part) {
             return read_or_return_empty(*archive_, part.file_name, part.get_size_bytes() - 1, 1).empty();
           });
  }

  /// Without parts.
  [[nodiscard]] ArchiveManifest create_manifest(Step step) const {
    StepSet kept_steps = kept_steps_;
    kept_steps.erase_after(step);
    ArchiveManifest manifest{.run_identity = stored_.get_run().identity,
                             .variables = select_archived_variables(stored_.get_run().variables, kept_steps,
                                                                    stored_.get_run().settings.final_step)};
    Step previous_step = step;
    while (manifest.commits.empty() && previous_step != Step{}) {
      previous_step = kept_steps.find_floor(previous_step - 1);
      if (contribution_counts_.contains(previous_step)) {
        manifest.variables[kPartialHistoryVariable] = "true";
        break;
      }
      if (const auto previous = find_manifest(previous_step))
        manifest.commits = select_repeated_commits(*previous, kept_steps);
    }
    stored_.read_commits(previous_step + 1, [&](const CommitRecord& commit) {
      manifest.commits.push_back(commit);
      return commit.step < step;
    });
    return manifest;
  }

  void write_step(ArchiveManifest manifest, bool allows_contribution) {
    check_identity_exists();
    check_existing_manifest(manifest);
    const Step step = manifest.commits.back().step;
    std::random_device random;
    const SegmentId segment{NodeId{stored_.get_run().disk.value},
                            std::uniform_int_distribution<std::uint64_t>()(random)};
    try {
      manifest.parts = {write_part(step, segment)};
      publish_part(manifest, allows_contribution);
    } catch (const std::runtime_error&) {
      capture_error([&] { remove_unreferenced_part(step, format_part_name(step, segment)); });
      throw;
    }
  }

  /// A manifest or contribution may be in place although its write has reported an error.
  void remove_unreferenced_part(Step step, const std::string& name) {
    if (exists(directory_ / format_manifest_name(step)) || exists(directory_ / (name + kContributionExtension))) return;
    writer_.remove_file(name);
  }

  /// Writes `manifest`, which has one part, as the step's manifest or as a contribution.
  void publish_part(const ArchiveManifest& manifest, bool allows_contribution) {
    const Step step = manifest.commits.back().step;
    const std::string loss = find_loss(manifest);
    if (loss.empty()) return publish_manifest(manifest);
    const ArchivePart& part = manifest.parts.front();
    if (!allows_contribution) {
      writer_.remove_file(part.file_name);
      throw PermanentArchiveError(loss);
    }
    if (part.batches.empty()) return;
    writer_.replace_file(part.file_name + kContributionExtension, encode_manifest(manifest));
    has_contributed_ = true;
    contribution_counts_[step] = list_contributions(format_step_directory_name(step)).size();
  }

  /// The file is synced and read back. It is not created if these disks have no record of `step`.
  [[nodiscard]] ArchivePart write_part(Step step, const SegmentId& segment) {
    written_steps_.insert(step);
    ArchivePart part{format_part_name(step, segment), segment, {}, kAllPatches};
    std::vector<BatchLocation> batches;
    if (const std::error_code error = capture_error([&] { batches = write_batches(step, part); })) {
      capture_error([&] { writer_.remove_file(part.file_name); });
      throw_error("cannot write {}: {}", part.file_name, error.message());
    }
    SequentialReader reader;
    for (const BatchLocation& batch : batches) {
      report_progress_();
      const Buffer bytes =
          reader.read_range(directory_ / part.file_name, batch.offset, batch.get_end_offset() - batch.offset);
      if (!is_batch_intact(segment, batch, bytes)) throw_error("{} is corrupt when read back", part.file_name);
      if (batch.record_count > 0) part.batches.push_back(batch);
    }
    return part;
  }

  [[nodiscard]] std::vector<BatchLocation> write_batches(Step step, const ArchivePart& part) {
    SegmentEncoder encoder(part.segment, {});
    RecordCompressor compressor([](BlockId) { return BlockLayout{}; });
    compressor.set_stored_byte_seconds(1 / kPartWriteBytesPerSecond);
    std::vector<BatchLocation> batches;
    std::vector<PatchRecord> records;
    std::uint64_t size_bytes = 0;
    const auto flush_records = [&] {
      for (const EncodedBatch& batch : encoder.encode_records(std::exchange(records, {}))) {
        writer_.write_file(part.file_name, batch.location.offset, batch.bytes);
        batches.push_back(batch.location);
        report_progress_();
      }
      size_bytes = 0;
    };
    index_segments().read_records(step, [&](PatchRecord record) {
      compressor.compress_record(record);
      size_bytes += summarize_record(records.emplace_back(std::move(record))).size_bytes;
      if (size_bytes >= kBatchTargetBytes) flush_records();
    });
    flush_records();
    if (!batches.empty()) writer_.sync_file(part.file_name);
    return batches;
  }

  /// Empty if the parts of `manifest` are its whole step.
  [[nodiscard]] std::string find_loss(const ArchiveManifest& manifest) const {
    const CommitRecord& commit = manifest.commits.back();
    const auto records =
        load_catalog_blocking(*archive_, commit.step, select_parts(manifest, kAllPatches))->list_records();
    RecordTally tally;
    for (const ListedRecord& record : records) tally.add_record(record);
    return tally.matches_commit(commit) ? "" : describe_loss(commit, list_summaries(records), {});
  }

  /// Adds the commits of the earlier steps that are still unpublished, and those to repeat from the manifest before
  /// them.
  void complete_history(ArchiveManifest& manifest) const {
    for (bool is_partial = manifest.variables.erase(kPartialHistoryVariable) > 0; is_partial;) {
      const Step step = manifest.commits.front().previous_step;
      std::optional<ArchiveManifest> previous = find_manifest(step);
      if (previous) {
        previous->commits = select_repeated_commits(*previous, parse_archive_state(manifest.variables).kept_steps);
      } else {
        const std::vector<std::string> names = list_contributions(format_step_directory_name(step));
        if (names.empty()) throw_error("the contributions to step {} are missing", step);
        previous = read_contribution(names.front());
      }
      is_partial = previous->variables.contains(kPartialHistoryVariable);
      manifest.commits.insert(manifest.commits.begin(), previous->commits.begin(), previous->commits.end());
    }
  }

  void publish_manifest(ArchiveManifest manifest) {
    complete_history(manifest);
    report_progress_();
    const Step step = manifest.commits.back().step;
    const std::string name = format_manifest_name(step);
    const BufferChain file = encode_manifest(manifest);
    try {
      writer_.replace_file(name, file, /*is_exclusive=*/true);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::file_exists) throw;
      check_existing_manifest(manifest);
      if (!is_in_archive(step)) writer_.replace_file(name, file);
    }
    published_steps_.insert(step);
  }

  /// Nodes without a quorum may know different last steps. Returns true if another node's step was new to this one.
  bool join_other_contributions(Step first_step) {
    const std::size_t former_count = written_steps_.size();
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      const std::optional<Step> step = parse_step_directory_name(entry.path().filename());
      if (!step || *step < first_step || written_steps_.contains(*step) ||
          exists(directory_ / format_manifest_name(*step)))
        continue;
      const std::vector<std::string> names = list_contributions(entry.path().filename());
      if (names.empty()) continue;
      ArchiveManifest manifest = read_contribution(names.front());
      if (is_of_run(manifest)) write_step(std::move(manifest), true);
    }
    return written_steps_.size() > former_count;
  }

  [[nodiscard]] std::vector<std::string> list_contributions(const std::filesystem::path& step_directory) const {
    report_progress_();
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ / step_directory)) {
      if (entry.path().extension() == kContributionExtension) names.push_back(step_directory / entry.path().filename());
    }
    return names;
  }

  [[nodiscard]] ArchiveManifest read_contribution(const std::string& name) const {
    report_progress_();
    return decode_manifest(name, archive_->read_blocking(name, 0, kMaxManifestBytes));
  }

  std::function<void()> report_progress_;
  std::filesystem::path data_directory_;
  std::filesystem::path directory_;
  StoredCluster stored_;
  std::optional<NodeSegments> segments_;  ///< Indexed when the first step is written.
  std::unique_ptr<Disk> archive_;
  DirectoryWriter writer_;
  StepSet kept_steps_;
  std::set<Step> written_steps_;
  std::set<Step> published_steps_;
  std::map<Step, std::size_t> contribution_counts_;  ///< Of all nodes, just after this node's own. Until combined.
  bool has_contributed_ = false;
};

}  // namespace

void archive_remaining_steps(const std::filesystem::path& data_directory,
                             const std::filesystem::path& archive_directory, const RunStatus& status,
                             const std::function<void()>& report_progress) {
  OfflineArchiver archiver(data_directory, archive_directory, report_progress);
  archiver.write_missing_steps(false);
  archiver.write_outcome(status);
}

StepSet contribute_remaining_steps(const std::filesystem::path& data_directory,
                                   const std::filesystem::path& archive_directory,
                                   const std::function<void()>& report_progress) {
  OfflineArchiver archiver(data_directory, archive_directory, report_progress);
  // The failure of one step must not keep the others from being published.
  std::exception_ptr failure;
  try {
    archiver.write_missing_steps(true);
  } catch (const Error&) {
    failure = std::current_exception();
  }
  const std::error_code error = capture_error([&] { archiver.combine_contributions(); });
  if (failure) std::rethrow_exception(failure);
  if (error) throw_error("cannot combine the nodes' parts: {}", error.message());
  archiver.write_outcome(archiver.get_stored_status());
  return archiver.get_published_steps();
}

}  // namespace nudge
