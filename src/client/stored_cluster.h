// A run as its data directories and archives record it, without any node.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "archive/archive_outcome.h"
#include "archive/archive_state.h"
#include "archive/offline_reader.h"
#include "consensus/stored_commit_index.h"
#include "consensus/stored_run.h"
#include "storage/retention.h"

namespace nudge {

/// Returns false to end the enumeration.
using CommitConsumer = std::function<bool(const CommitRecord&)>;

/// Bounds the load on the file server of a query that every host of a job may make.
inline constexpr std::size_t kMaxStatusPartCount = 64;

struct AbsentStep {
  Step step;
  bool is_on_nodes = false;
  bool is_pending = false;  ///< It is on the nodes, which have not archived it yet.
};

struct StoredCopyCount {
  std::optional<std::uint32_t> min_copies;  ///< At most 3.
  std::vector<std::string> warnings;
};

class StoredCluster {
 public:
  /// Looks in `directories` and their subdirectories. Throws Error if they hold different runs.
  /// With `needed_step`, it is only for reading that step and the identity: it ignores the archive's consumers, and its
  /// newest manifests while these are unreadable and later than the step.
  explicit StoredCluster(const std::vector<std::filesystem::path>& directories,
                         std::optional<Step> needed_step = std::nullopt);

  /// Makes the run end at find_confirmed_step, for a reader that delivers steps. A resume continues after the omitted
  /// commits. Has no effect if `needed_step` is among them, or if the run's archive has one of them.
  void omit_unconfirmed_commits();
  /// The last step that omit_unconfirmed_commits has omitted.
  [[nodiscard]] std::optional<Step> get_unconfirmed_step() const { return unconfirmed_step_; }
  /// If a majority of the voters have exited while the run was paused: the last step that they have acknowledged.
  [[nodiscard]] std::optional<Step> find_paused_end_step() const {
    return has_paused_end_ ? std::optional(acknowledged_step_) : std::nullopt;
  }

  [[nodiscard]] const std::vector<std::filesystem::path>& get_directories() const { return directories_; }
  [[nodiscard]] bool has_run() const { return run_.has_value(); }
  /// From the most current directory. Throws Error unless has_run.
  [[nodiscard]] const StoredRun& get_run() const;
  [[nodiscard]] RunStatus get_status() const;
  /// Of the last invocation, which the archive describes if it is ahead of the data directories.
  [[nodiscard]] Step get_final_step() const {
    return archive_end_ ? archive_end_->final_step : get_run().settings.final_step;
  }
  /// True if the archive records the end of a resume that has committed nothing.
  [[nodiscard]] bool has_ended_at_start_step() const { return archive_end_ && archive_end_->is_at_start_step; }
  /// Empty, or why the run may have later commits than these directories.
  [[nodiscard]] std::string describe_staleness() const;

  /// Passes the commits from `first_step` on. Throws Error if no directory has one of them.
  void read_commits(Step first_step, const CommitConsumer& consume_commit) const;
  /// Throws Error if `step` is not committed.
  [[nodiscard]] CommitRecord read_commit(Step step) const;
  /// Throws Error if retention dropped the committed `step`.
  void check_is_saved(Step step) const;
  /// See OfflineReader::open_step.
  [[nodiscard]] OfflineStep open_step(const CommitRecord& commit, const PatchRange& range);
  /// True if the directories are those of a single node, which may hold only a part of each step.
  [[nodiscard]] bool is_one_node() const;
  /// True if the directories are those of at most half of the newest log's voters. The others may have later commits.
  /// In the directory of a `run`, up to 2 absent voters that it has started count as lost.
  [[nodiscard]] bool lacks_voter_majority() const;
  /// Throws Error if the step is lost, or retention dropped it.
  void read_step(const CommitRecord& commit, const std::function<void(const PatchRecord&)>& consume_record,
                 const RecordSelection& selection);

  /// Of all steps saved on the nodes' disks, and of the last step if only the archive has it. Reads no chunk.
  [[nodiscard]] StoredCopyCount count_copies();
  /// Reads every copy on the nodes' disks. Nothing if the step is not saved there. Damage on the disks of drained
  /// nodes, which nothing repairs, counts only if the others lack copies.
  [[nodiscard]] std::optional<StepVerification> verify_on_nodes(const CommitRecord& commit, const Shard& shard = {});
  /// Nothing if the step is not archived.
  [[nodiscard]] std::optional<StepVerification> verify_in_archive(const CommitRecord& commit, const Shard& shard = {});
  /// The newest commit on the nodes' disks. Zero for an archive alone.
  [[nodiscard]] Step get_node_step() const { return node_step_; }
  /// Those with a manifest, including the pruned ones.
  [[nodiscard]] const std::vector<Step>& get_archived_steps() const { return archived_steps_; }
  [[nodiscard]] std::vector<Step> list_unpruned_archived_steps() const;
  [[nodiscard]] bool is_saved_on_nodes(Step step) const;
  /// True if one of the directories is an archive, with or without steps.
  [[nodiscard]] bool has_archive() const;
  /// The kept steps that have no manifest in the archive, in ascending order.
  [[nodiscard]] std::vector<AbsentStep> list_absent_steps() const;
  /// The absent steps, and those whose manifest is corrupt, or of whose first `max_part_count` parts one is missing or
  /// truncated. Reads no part. With `needs_node_copies`, only among the steps that are saved on the nodes.
  [[nodiscard]] std::set<Step> list_unarchived_steps(std::size_t max_part_count, bool needs_node_copies = false) const;
  /// Names the unarchived steps.
  [[nodiscard]] std::vector<std::string> list_archive_warnings() const;
  [[nodiscard]] std::vector<std::string> list_corrupt_control_files() const;

  /// The message of the first read that has failed, or empty. If there is one, a copy that the methods above have not
  /// counted may be intact.
  [[nodiscard]] const std::string& get_read_error() const { return *read_error_; }

 private:
  struct ArchiveEnd {
    RunStatus status;
    Step final_step;
    bool is_at_start_step = false;
  };

  struct ArchiveCandidate {
    Disk* disk;
    std::filesystem::path directory;
    std::vector<Step> steps;
  };

  [[nodiscard]] ArchiveEnd read_archive_end(const RunIdentity& identity, const Variables& variables) const;
  [[nodiscard]] StoredCopyCount count_listed_copies();
  void skip_unreadable_manifests(Step needed_step);
  /// Returns the archives among the directories, and adds the others as those of nodes.
  [[nodiscard]] std::vector<ArchiveCandidate> open_directories();
  /// An archive that was only found in a given directory yields to a given one, and to the run's --archive setting.
  void select_archive(std::vector<ArchiveCandidate> candidates);
  [[nodiscard]] OfflineReader& open_combined_reader();
  [[nodiscard]] bool is_archived(Step step) const;
  /// On the nodes' disks, at most `max_count`. An unacknowledged commit lacks no copy.
  [[nodiscard]] std::uint32_t count_commit_copies(Step step, std::uint32_t max_count);

  std::vector<std::filesystem::path> directories_;
  std::optional<Step> needed_step_;
  std::shared_ptr<std::string> read_error_ = std::make_shared<std::string>();  ///< Shared with disks_.
  std::vector<std::unique_ptr<Disk>> disks_;
  std::vector<Disk*> node_disks_;
  std::vector<std::filesystem::path> node_directories_;  ///< Parallel to node_disks_.
  Step node_step_;                                       ///< The newest commit on the nodes' disks.
  /// A later commit with fewer than 3 copies is unacknowledged, because an intact log of a voter lacks it.
  Step replicated_step_;
  Step acknowledged_step_;  ///< See find_acknowledged_step.
  bool has_paused_end_ = false;
  std::optional<Step> unconfirmed_step_;
  Disk* archive_ = nullptr;
  std::filesystem::path archive_directory_;
  std::vector<Step> archived_steps_;
  ArchiveState logged_archive_state_;  ///< From the nodes' disks.
  StepSet manifest_kept_steps_;        ///< From the archive's newest intact manifest.
  std::optional<StoredRun> run_;
  std::optional<ArchiveEnd> archive_end_;  ///< Absent unless the archive is ahead of the nodes' disks.
  std::optional<Retention> retention_;     ///< Absent if no node's disk holds the run.
  RetentionState archive_retention_;
  StepSet restored_steps_;  ///< See list_restored_steps.
  std::optional<StoredCommitCounter> commit_counter_;
  std::optional<OfflineReader> node_reader_;
  std::optional<OfflineReader> undrained_reader_;
  std::optional<OfflineReader> archive_reader_;
  std::optional<OfflineReader> combined_reader_;
};

/// For the last logged `step`, if that is not acknowledged.
[[nodiscard]] std::string describe_unconfirmed_step(Step step);

/// Throws Error unless `commit`, the first at or after `step`, is that of `step`.
void check_is_commit_of(Step step, const CommitRecord& commit);

/// Of the run in these data directories or archives, which need not exist.
[[nodiscard]] std::optional<RunIdentity> find_stored_identity(std::vector<std::filesystem::path> directories);
/// The run's --archive. Empty if it has none.
[[nodiscard]] std::filesystem::path get_archive_directory(const Variables& variables);
/// The same, if this machine has that run's archive under the same path as the nodes.
[[nodiscard]] std::optional<std::filesystem::path> find_run_archive(const Variables& variables,
                                                                    const RunIdentity& identity);
/// False if only independent runs have founded and written the archive in `directory`. Their key may equal that of the
/// run with `variables`. The archive then has the same digests, but other steps.
[[nodiscard]] bool is_campaign_archive(const std::filesystem::path& directory, const Variables& variables);

}  // namespace nudge
