// Keeps the archive complete from the tree root, and tells retention which steps the nodes may delete.
#pragma once

#include <set>

#include "archive/archive_validator.h"
#include "archive/archive_writer.h"
#include "archive/cluster_source.h"
#include "archive/consumer_archiver.h"

namespace nudge {

/// Set once the root has given up, so that the nodes exit without the archive. The next invocation erases it.
inline constexpr Variable<VariableFlag> kArchiveFailureVariable{"storage/archive_failed"};

/// The error of a run whose audit after the final step has reached the time limit.
[[nodiscard]] std::string describe_final_audit_timeout();

/// Runs one job at a time. It relies on nothing that an earlier job has seen in the archive: a step is *released* for
/// deletion only by a job that has just read all of it back, once nothing else keeps it on the nodes.
/// A failed job is repeated while the run goes on. Once the run has ended, failures beyond a deadline fail it.
class Archiver {
 public:
  /// `on_retention_change` is called when amend_retention has a new result.
  Archiver(StorageContext& context, const ReplicaStore& store, const ArchiveTimeouts& timeouts,
           std::function<void()> on_retention_change);

  void on_view();
  /// After a commit or a status change.
  void start_next_job();
  /// Adds to the state that the root logs: the released steps, the step that --archive-interval keeps, and the step at
  /// which this invocation has ended.
  void amend_retention(RetentionState& state);
  /// Once the run has ended, failed jobs are repeated at least until `deadline`.
  void set_retry_deadline(TimePoint deadline) { retry_deadline_ = deadline; }
  /// Overrides the minimum times and counts of those repetitions, and ends the audit after the final step.
  void set_time_limit(TimePoint time_limit) { time_limit_ = time_limit; }
  /// On any member, after the end of the run: true if the archive no longer needs this node.
  [[nodiscard]] bool is_settled() const;
  /// On the root: says which committed steps exist only in the data directories. Nothing if there are none.
  [[nodiscard]] std::optional<std::string> describe_unarchived_work() const;

 private:
  static constexpr std::uint64_t kAuditedStepsPerProbe = 16;

  /// What the root knows within one epoch.
  struct Progress {
    bool is_busy = false;
    bool is_probe_due = true;
    bool is_audit_due = false;  ///< Once per probe, the audit precedes a backlog of writes.
    TimePoint next_audit_time;  ///< An earlier probe starts no audit.
    bool awaits_retry = false;
    bool has_recorded_start = false;
    Step scanned_step;   ///< ArchiveState::kept_steps is complete up to it.
    Step released_step;  ///< What RetentionState::archived may advance to.
    /// What RetentionState::unreleased_steps must be.
    std::set<std::uint64_t> unreleased_steps;
    std::set<Step> unchecked_steps;  ///< Kept, and on the nodes. The archive may lack them.
    /// When the `unchecked_steps` up to each key were selected.
    std::map<Step, TimePoint> selection_times;
    /// Steps whose records the members lack, with the error. They are tried again after the next probe.
    std::map<Step, std::string> incomplete_steps;
    Step timed_step;         ///< The last one that --archive-interval has kept. No job starts until that is logged.
    Step logged_timed_step;  ///< The same, once it is logged.
    Step current_step;       ///< Of the last store_step.
    Step damaged_step;       ///< The last one whose release has found a defect.
    bool is_release_suspended = false;  ///< Until the next probe, so that a faulty archive causes no busy loop.
    std::set<Step> lost_steps;
    Step audited_step;                   ///< The audit continues below it, and wraps around.
    std::uint64_t audit_step_count = 0;  ///< Steps to audit before the next probe.
    std::string error;                   ///< Of the last failed job, until there is progress.
    std::uint32_t failure_count = 0;     ///< Since the last progress, or the end of the run.
    std::optional<TimePoint> end_time;
    Step resume_step;                     ///< The newest one that has been stored or checked since `end_time`.
    std::uint32_t final_audit_count = 0;  ///< Of those that have found a lost step.
    std::optional<TimePoint> final_audit_start_time;
    bool is_final_audit = false;  ///< After the final step, one audit covers every part of every kept step.
  };

  // The jobs.
  void select_kept_steps();
  void probe_directory();
  /// Replaces the outcome of the former invocation.
  void record_start();
  /// Writes the step unless the archive holds it.
  void store_step(Step step);
  void release_step(Step step);
  void audit_steps();
  void start_final_audit();
  /// No other job reads the final step back if it was released before this invocation.
  void verify_final_step(const std::function<void()>& callback);
  void finish_final_audit();
  void complete_archive();

  /// Returns true while the log lacks a step that --archive-interval keeps.
  [[nodiscard]] bool keep_step_by_time();
  /// True if a kept step awaits the archive, and would await it longer behind another one.
  [[nodiscard]] bool has_backlog() const;
  /// The oldest step that is due for its release, or zero.
  [[nodiscard]] Step select_released_step() const;
  [[nodiscard]] Step select_unchecked_step() const;
  /// Takes back the release of the steps that a recomputation stores again, because the archive has failed as a source.
  void revoke_recomputed_releases();
  /// For a `step` whose records the nodes lack. If its recomputation was abandoned, releases it again and returns true.
  [[nodiscard]] bool restore_release(Step step);
  /// Schedules a check of each step that is exempt from its release.
  void check_unreleased_steps();
  [[nodiscard]] bool is_released(Step step) const;
  [[nodiscard]] bool is_resumed() const;
  void note_end_of_run();
  void audit_step(Step step, const std::function<void(bool is_present)>& callback);
  void apply_audit(const std::map<Step, bool>& is_present_by_step);
  void schedule_probe(Duration max_delay);
  void clear_error();
  void finish_job();
  void fail_job(const ArchiveError& error);
  void abandon_archive(const std::string& reason);
  void publish_state();
  /// Validates the directory first: an outage may have left a whole step in the mount point.
  void inspect_step(Step step, InspectionDepth depth, const DefectCallback& callback);
  void validate_directory(const std::function<void()>& callback);
  [[nodiscard]] bool is_kept(Step step) const;
  /// Zero if there is none, or all are pruned.
  [[nodiscard]] Step find_newest_released_step() const;
  [[nodiscard]] bool has_final_audit_timed_out() const;
  [[nodiscard]] bool has_overdue_step() const;
  [[nodiscard]] std::vector<std::string> list_failures() const;

  StorageContext& context_;
  ArchiveTimeouts timeouts_;
  std::function<void()> on_retention_change_;
  ArchiveState state_;
  ArchiveState published_state_;
  Progress progress_;
  ArchiveMounts mounts_;
  ArchiveValidator validator_;
  ClusterSource source_;
  ArchiveWriter writer_;
  ConsumerArchiver consumers_{context_, timeouts_, mounts_};
  /// The invocation has nothing to compute, so it exists to repair the copies, and those in the archive too.
  bool is_repair_invocation_ = false;
  Epoch first_epoch_;  ///< Of this incarnation.
  /// When this node last knew the newest step to be kept. Nothing if that was before its start, for an unknown time.
  std::optional<TimePoint> last_keep_time_;
  TimePoint retry_deadline_;
  TimePoint time_limit_ = TimePoint::max();
  std::vector<std::string> logged_prefixes_;  ///< Of the warnings that were logged at `warning_time_`.
  TimePoint warning_time_;
  Timer probe_timer_;
};

}  // namespace nudge
