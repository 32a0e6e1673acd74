// Aggregates up the tree which records are on 3 disks, and proposes the commits from its root.
#pragma once

#include <map>

#include "collective/tree_aggregator.h"
#include "storage/context.h"
#include "storage/messages.h"
#include "storage/record_tally.h"
#include "storage/step_validator.h"
#include "storage/storage.h"

namespace nudge {

/// All that a subtree has stored of a step so far. It replaces the subtree's previous report.
struct StepReport {
  Step step;
  RecordTally tally;
  AppliedWork applied;
  StepSummaries summaries;
  std::optional<std::vector<ReductionKey>> reduction_keys;  ///< The root has the results, or will receive them.
  /// The fewest failure domains that hold one of the records. Zero if one is in the RecordQuarantine.
  std::uint32_t domain_count = kReplicaCount;
  NUDGE_FIELDS(step, tally, applied, summaries, reduction_keys, domain_count)

  void merge_result(const StepReport& other);
};

class CommitReporter {
 public:
  /// `on_proposal` is called on the root, with the whole cluster's report. See StorageCallbacks for the others.
  CommitReporter(StorageContext& context, ReductionFinder find_reduction, OwnerFinder find_owner,
                 std::function<void(const StepReport&)> on_proposal,
                 std::function<void(CommitRecord, bool)> on_recomputed_step);

  void on_view();
  /// Also after a checkpoint.
  void on_commit();
  void on_checkpoint(const CommitRecord& checkpoint) { logged_checkpoint_ = checkpoint; }
  /// On the root.
  void propose_complete_steps();

  void count_record(const PatchRecord& record);
  /// See Storage::finish_step.
  void finish_step(Step step, FinishedWork work, std::optional<std::vector<ReductionResult>> reductions);
  /// `step` has become a commit step. Until now, it was part of the commit of `later_step`, which may equal it.
  void split_commit(Step step, Step later_step);
  /// The records of `step` have left the RecordQuarantine.
  void repeat_report(Step step) { local_steps_[step].is_reported = false; }
  /// Reports the finished steps that have changed since their last report. See RecordWriter::count_synced_domains.
  void report_synced_steps(const std::function<std::optional<std::uint32_t>(Step)>& count_synced_domains);

 private:
  struct LocalStep {
    StepReport report;
    std::map<Step, AppliedWork> applied_work;  ///< See FinishedWork.
    bool is_finished = false;
    bool is_reported = false;
  };

  [[nodiscard]] bool accept_report(Step step, NodeId child);
  [[nodiscard]] bool is_report_complete(const StepReport& total) const;
  /// On the root.
  void validate_step(Step step);
  /// Returns false if the step has yet to be stored.
  bool pass_recomputed_step(const StepReport& total, std::vector<ReductionResult> results);
  /// Nothing if a result has not arrived yet.
  [[nodiscard]] std::optional<std::vector<ReductionResult>> find_results(const std::vector<ReductionKey>& keys) const;
  /// Logs `results` ahead of their checkpoint or commit, unless an earlier proposal is unacknowledged.
  void propose_reductions(std::span<const ReductionResult> results);
  /// Fails the run if the next commit is invalid. So the commits before it are kept.
  void report_violation();

  StorageContext& context_;
  ReductionFinder find_reduction_;
  std::function<void(const StepReport&)> on_proposal_;
  std::function<void(CommitRecord, bool)> on_recomputed_step_;
  StepValidator validator_;
  std::map<Step, LocalStep> local_steps_;
  TreeAggregator<Step, StepReport, create_traits(StorageMessage::kStepReport)> reports_;
  Step proposed_step_;
  Step quarantined_step_;      ///< The last that was passed to on_recomputed_step_ unstored, in this epoch.
  ReductionKey proposed_key_;  ///< The last of propose_reductions in this epoch.
  CommitRecord logged_checkpoint_;
  CommitRecord proposed_checkpoint_;
  Timer result_timer_{context_.platform.clock, [this] { propose_complete_steps(); }};
};

}  // namespace nudge
