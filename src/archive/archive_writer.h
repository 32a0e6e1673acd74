// The one writer of an archive's manifests and outcome, for running and for stopped clusters.
#pragma once

#include "archive/archive_source.h"
#include "archive/archive_timeouts.h"

namespace nudge {

/// After an error, `on_error` is called in place of a method's `callback`. Only one store_step runs at a time. Other
/// writers may use the same directory: none replaces an intact step.
class ArchiveWriter {
 public:
  /// The references must stay valid.
  ArchiveWriter(const ArchiveEnvironment& environment, const ArchiveTimeouts& timeouts, Disk& archive,
                ArchiveSource& source, ArchiveErrorHandler on_error)
      : environment_(environment),
        timeouts_(timeouts),
        archive_(archive),
        source_(source),
        on_error_(std::move(on_error)) {}

  /// Does not validate the directory. Only with kContents can it call `on_error`.
  void inspect_step(Step step, InspectionDepth depth, const DefectCallback& callback);
  /// Writes `step`, which is one of `kept_steps`, unless it passes an inspection of `depth` or is pruned. Fails with
  /// kForeignRun if its manifest has another run key or digest, or if the archive has a step after the committed one.
  void store_step(Step step, StepSet kept_steps, InspectionDepth depth, std::function<void(bool is_written)> callback);
  /// Records how the invocation has ended at the committed step, or that it has not, unless a later job has begun.
  /// A failure is only a warning: no step depends on it.
  void write_outcome(const RunStatus& status, const std::function<void()>& callback);
  /// As ArchiveSource::read_commits, but passes at least one commit.
  void read_commits(Step first_step, std::size_t max_count,
                    const std::function<void(std::vector<CommitRecord>)>& callback);

 private:
  /// Passes an empty manifest with a defect unless it is this run's manifest of the step.
  void load_manifest(Step step, const std::function<void(ArchiveManifest, const std::string& defect)>& callback);
  void inspect_parts(Step step, std::vector<ArchivePart> parts, InspectionDepth depth, const DefectCallback& callback);
  /// Validates the directory first: an outage may have left a whole step in the mount point.
  void inspect_current_step(InspectionDepth depth, const DefectCallback& callback);

  // The phases of a write, in order.
  void write_parts();
  void check_existing_manifest(const std::function<void(bool has_manifest)>& callback);
  void copy_earlier_commits(Step previous_step);
  void collect_commits(Step first_step);
  void check_newest_step();
  void publish_manifest();
  void replace_damaged_step();
  void write_manifest(bool is_exclusive);
  void confirm_write();

  /// True if the source is stopped, and the job that has written `outcome_file` has continued from its last step.
  [[nodiscard]] bool is_superseded_by(const Buffer& outcome_file) const;
  void delete_unpublished_parts();
  void fail_write(const ArchiveError& error);

  ArchiveEnvironment environment_;
  const ArchiveTimeouts& timeouts_;
  Disk& archive_;
  ArchiveSource& source_;
  ArchiveErrorHandler on_error_;
  /// Until then, a listing that has found no later step is not repeated.
  TimePoint listing_expiry_time_;

  // Of the current write.
  Step step_;
  StepSet kept_steps_;
  ArchiveManifest manifest_;
  bool are_parts_shared_ = false;
  std::function<void(bool)> on_stored_;
};

}  // namespace nudge
