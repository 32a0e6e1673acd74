// Completes the archive from the disks of nodes that have exited. Needs no quorum and no network.
#pragma once

#include <deque>

#include "archive/archive_writer.h"
#include "archive/stopped_source.h"
#include "storage/timeout_disk.h"

namespace nudge {

struct StoppedArchiveResult {
  StepSet written_steps;  ///< Those that this process has published.
  /// Nothing if the archive has all kept steps, or all that these disks hold of those that the other nodes complete.
  std::optional<ArchiveError> error;
  bool has_unreadable_disk = false;  ///< In the last attempt.
};

struct StoppedArchiverOptions {
  ArchiveTimeouts timeouts;
  std::optional<TimePoint> time_limit;  ///< See TimeoutDisk::set_deadline.
  /// Called after each attempt that has failed with ArchiveError::Kind::kUnavailable.
  std::function<bool(const std::string& error)> should_retry;
};

/// Gives the ArchiveWriter the jobs that the Archiver of a running cluster would: the consumers, the kept steps and the
/// outcome. Each attempt runs all of them, so that one failure does not block the others.
class StoppedArchiver {
 public:
  /// The references must stay valid.
  StoppedArchiver(const ArchiveEnvironment& environment, Disk& archive, StoppedNodes nodes,
                  StoppedArchiverOptions options);

  /// Once. `callback` never runs inside the call.
  void start(std::function<void(const StoppedArchiveResult&)> callback);

 private:
  struct Job {
    std::function<void()> run;  ///< Calls finish_job or fail_job, or throws Error.
    Step step;                  ///< Zero unless it stores that step.
    /// It only serves steps that other nodes may publish, so a failure that outlasts the retries is only a warning.
    bool is_speculative = false;
    bool is_precondition = false;  ///< Its failure ends the attempt.
  };
  struct Attempt {
    std::deque<Job> jobs;  ///< The first one is running.
    std::optional<ArchiveError> error;
    std::string speculative_error;
    std::string own_record_name;
    bool has_incomplete_step = false;
    bool has_new_record = false;
  };

  void begin_attempt();
  void run_next_job();
  void finish_job();
  void fail_job(const ArchiveError& error);
  void finish_attempt();

  // The jobs.
  void write_own_record();
  void read_new_records();
  void plan_jobs();
  void write_consumers();
  void store_step(Step step);
  void contribute_possible_end_steps(Step archived_step);
  void write_outcome();

  void add_jobs();
  /// For the possible end steps after `archived_step`, unless no other node can publish one.
  void add_contribution_job(Step archived_step);
  [[nodiscard]] bool needs_archive() const;
  /// True if no other node archives, or if those that do can find the stop record of this one.
  [[nodiscard]] bool is_announced() const;
  /// True if the cluster has completed the archive, and its nodes may have written later positions than the log has.
  [[nodiscard]] bool has_cluster_completed() const;

  ArchiveEnvironment environment_;
  StoppedNodes nodes_;
  StoppedArchiverOptions options_;
  TimeoutDisk archive_;
  StoppedSource source_;
  ArchiveWriter writer_;
  Attempt attempt_;
  StepSet kept_steps_;
  std::set<Step> written_steps_;
  std::set<std::string> merged_names_;  ///< Of the stop records.
  std::function<void(const StoppedArchiveResult&)> on_finished_;
  Timer job_timer_;
  Timer attempt_timer_;
};

}  // namespace nudge
