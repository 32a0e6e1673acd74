// The disks of stopped nodes as the source of the archive.
#pragma once

#include "archive/contributions.h"
#include "archive/stop_record.h"
#include "archive/stopped_disks.h"
#include "consensus/stored_run.h"

namespace nudge {

struct StoppedNodes {
  std::vector<Disk*> disks;  ///< Only their blocking methods are used.
  StoredRun run;             ///< The latest of `disks`, with their prune marks and EndMarks applied.
  RunStatus status;
  /// No other process archives this stop, so a step that `disks` do not hold whole is an error.
  bool has_all_disks = false;
  /// False if the commits of `run` may end well before the run's. Only other nodes' records then name an end step.
  bool knows_last_step = true;
  /// True if the run has claimed the directory. One without an identity file is then an outage, which may end.
  std::function<bool()> is_archive_claimed;
};

class StoppedSource final : public ArchiveSource {
 public:
  /// The references must stay valid.
  StoppedSource(const ArchiveEnvironment& environment, Disk& archive, const StoppedNodes& nodes,
                ArchiveErrorHandler on_error);

  /// The log of these disks alone, with its last commits. Throws Error.
  [[nodiscard]] StopRecord create_own_record();
  /// See StopRecord::merge_record.
  void merge_record(const StopRecord& record);
  [[nodiscard]] const RunStatus& get_status() const { return record_.status; }
  /// A lower bound, from these disks alone.
  [[nodiscard]] Step get_acknowledged_step() const;
  /// All of the run's, with the last step. Throws Error.
  [[nodiscard]] StepSet list_kept_steps();
  /// True if this log ends before `step`, and no other node's record has its commit. Throws Error.
  [[nodiscard]] bool is_left_to_later_logs(Step step);
  /// The steps of which these disks have records, and of which only other nodes may know that the run has ended there.
  /// Throws Error.
  [[nodiscard]] std::set<Step> list_possible_end_steps() { return disks_.list_steps_after(get_acknowledged_step()); }
  /// Leaves these disks' records of `step` to the node that publishes it.
  void contribute_records(Step step, const std::function<void()>& callback);
  /// Before each attempt.
  void clear_read_error() { disks_.clear_read_error(); }
  [[nodiscard]] const std::string& get_read_error() const { return disks_.get_read_error(); }

  [[nodiscard]] ArchiveSourceState get_state() const override;
  void read_commits(Step first_step, std::size_t max_count,
                    const std::function<void(std::vector<CommitRecord>)>& callback) override;
  void validate_directory(const std::function<void()>& callback) override;
  /// Fails with kMissingRecords if the step is not whole on these disks, nor with the other nodes' contributions.
  void write_parts(const CommitRecord& commit, const std::function<void(StepParts)>& callback) override;
  void verify_parts(Step step, std::vector<PartExtent> parts, const DefectCallback& callback) override;
  void confirm_committed_step(const std::function<void()>& callback) override { callback(); }

 private:
  void update_retention();
  /// From these disks, or else from the other nodes' records. Throws Error.
  [[nodiscard]] std::vector<CommitRecord> find_commits(Step first_step, std::size_t max_count);
  void write_own_part(Step step, CatalogPointer catalog, const std::function<void(WrittenPart)>& callback);
  /// `loss` names what these disks lack.
  void combine_with_other_nodes(const CommitRecord& commit, const std::string& loss,
                                const std::function<void(StepParts)>& callback);

  ArchiveEnvironment environment_;
  Disk& archive_;
  const StoppedNodes& nodes_;
  ArchiveErrorHandler on_error_;
  StoppedDisks disks_;
  StopRecord record_;
  RetentionState retention_;
  Contributions contributions_;
};

}  // namespace nudge
