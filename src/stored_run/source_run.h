// Reads the step from which --from starts a new run, and converts it for the new application.
#pragma once

#include <atomic>
#include <mutex>

#include "client/deletion_detector.h"
#include "client/stored_cluster.h"
#include "invocation/options.h"
#include "recovery/origin_source.h"
#include "reference/reference.h"

namespace nudge {

/// The directory of one node shows that the step is not saved, which other nodes may be unable to tell from theirs.
struct UnsavedOriginError : Error {
  using Error::Error;
};

/// Never writes to the source. The methods block and throw Error. Only convert_record is thread-safe.
class SourceRun {
 public:
  /// Without `options.step`, selects the last step. Throws Error if the step is not saved. The directory of one node
  /// may have records of the step without its commit, since non-voters store commits late. The origin's digest is
  /// then `recorded_digest`, with which recovery compares the records of all nodes.
  explicit SourceRun(const SourceOptions& options, const std::string& recorded_digest = {});

  /// Throws Error if the directories lack the commit of the origin. read_commits and list_all_records need it.
  void check_has_commit() const { std::ignore = stored_->read_commit(origin_.step); }

  [[nodiscard]] const RunOrigin& get_origin() const { return origin_; }
  [[nodiscard]] const RunIdentity& get_identity() const { return stored_->get_run().identity; }

  /// Precedes the methods below. Throws Error if `workload` cannot continue from this state.
  void attach_workload(const Workload& workload);
  /// Passes the commits from `first_step` up to the origin, with the reductions as the new application numbers them.
  void read_commits(Step first_step, const CommitConsumer& consume_commit) const;
  /// See OriginSource::list_records.
  [[nodiscard]] std::vector<RecordSummary> list_share(std::optional<PatchRange> share);
  [[nodiscard]] bool can_list_shares() const { return !is_one_node_ || stored_->has_archive(); }
  /// Throws Error if a record of the step is missing.
  [[nodiscard]] std::vector<RecordSummary> list_all_records();
  /// `patch` has been listed.
  [[nodiscard]] PatchRecord read_record(PatchId patch);
  [[nodiscard]] PatchState convert_record(const PatchRecord& record) const;
  /// Reads and converts the whole step, and passes all commits up to it.
  [[nodiscard]] ReferenceStart load_reference_start(const std::function<void(const CommitRecord&)>& consume_commit);

 private:
  [[nodiscard]] std::vector<ListedRecord> list_range(const PatchRange& range);
  /// Opens the directories again and returns true if `prune` or retention has changed them.
  bool reopen_if_changed();
  void check_step_is_saved() const;
  /// For a source whose identity lacks kInitialPatchCountKey.
  void check_initial_token(const RecordSummary& record);
  void add_own_archive(const SourceOptions& options, Step step);
  [[nodiscard]] bool has_commit() const { return commit_.step <= stored_->get_run().committed_step; }

  std::unique_ptr<StoredCluster> stored_;
  std::vector<std::unique_ptr<StoredCluster>> former_clusters_;  ///< listed_records_ may refer to their disks.
  std::optional<DeletionDetector> deletion_detector_;            ///< From the first listing on.
  bool is_one_node_;                ///< Of the given directories, without the archive that add_own_archive adds.
  bool is_merge_accepted_ = false;  ///< By check_initial_token, which each epoch's listing repeats.
  CommitRecord commit_;
  RunOrigin origin_;
  std::shared_ptr<const Application> application_;
  Continuation continuation_;
  /// Also those of earlier epochs, whose loads may still be queued.
  std::map<PatchId, std::pair<RecordSummary, std::shared_ptr<const OfflineStep>>> listed_records_;
};

/// Opens the source and attaches `workload`. With the run's recorded `origin`, `options` may be empty, and this throws
/// Error if the source has another state.
[[nodiscard]] std::unique_ptr<SourceRun> open_origin_source(SourceOptions options,
                                                            const std::optional<RunOrigin>& origin,
                                                            const Workload& workload);

/// A node's access to the source. It opens it on first use, since a run with its own commits no longer needs it.
class NodeSource final : public OriginSource {
 public:
  /// Without `options.directories`, uses the recorded directories or else archive. Without either, offers no record.
  NodeSource(SourceOptions options, Workload workload, RunIdentity identity)
      : options_(std::move(options)), workload_(std::move(workload)), identity_(std::move(identity)) {}

  /// For ControlOptions::open_origin.
  [[nodiscard]] std::optional<ArchivedRun> open_origin(const Variables& variables);
  [[nodiscard]] std::vector<RecordSummary> list_records(const RunOrigin& origin,
                                                        const std::optional<PatchRange>& share) override;
  [[nodiscard]] bool can_list_shares() const override { return can_list_shares_; }
  [[nodiscard]] PatchState load_patch(PatchId patch) override;

 private:
  SourceOptions options_;
  Workload workload_;
  RunIdentity identity_;
  std::atomic<bool> can_list_shares_ = false;
  std::mutex mutex_;
  std::unique_ptr<SourceRun> source_;  ///< Of the workers.
};

}  // namespace nudge
