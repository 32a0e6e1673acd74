// Which steps may start on this node, and which it has finished.
#pragma once

#include <map>

#include "collective/reducer.h"
#include "engine/checkpoint_scheduler.h"
#include "engine/engine_context.h"
#include "engine/visit_batch.h"

namespace nudge {

/// The engine treats a checkpoint as a commit.
class StepWindow {
 public:
  StepWindow(const EngineContext& context, const Reducer& reducer) : context_(context), reducer_(reducer) {}

  void on_view();
  void on_commit(Step step);
  void set_gate(Step step) { gate_step_ = step; }
  /// Neither `step` nor a later one starts any more.
  void set_failed_step(Step step) { failed_step_ = step; }
  /// No step after `last_step` starts, for the CheckpointScheduler.
  void set_suspension(std::optional<Step> last_step) { last_unsuspended_step_ = last_step; }
  [[nodiscard]] std::optional<Step> get_suspension() const { return last_unsuspended_step_; }
  /// While it is set, the node computes only up to the next stored step, which releases what it has retained.
  void set_memory_congestion(bool is_congested) { is_memory_congested_ = is_congested; }

  [[nodiscard]] Step get_committed_step() const { return committed_step_; }
  [[nodiscard]] Step get_final_step() const { return settings_.final_step; }
  [[nodiscard]] bool is_stored(Step step) const { return stored_steps_.contains(step); }
  /// The first stored step at or after `step`.
  [[nodiscard]] Step get_commit_step(Step step) const;
  /// As get_commit_step, but without the marks of this epoch. Needs no node lock.
  [[nodiscard]] Step get_scheduled_commit_step(Step step) const { return scheduled_steps_.find_next(step - 1); }
  /// The last step that the commit lag allows. The oldest uncommitted step is always allowed.
  [[nodiscard]] Step get_storage_limit() const;
  [[nodiscard]] Step get_limit() const {
    return std::min({get_storage_limit(), gate_step_, failed_step_ - 1, reducer_.find_step_limit(),
                     last_unsuspended_step_.value_or(kMaxStep)});
  }
  /// True if all stored steps before `step` are committed.
  [[nodiscard]] bool is_committed_before(Step step) const { return get_previous_commit_step(step) == committed_step_; }

  /// The oldest reduction without which a step before `oldest_live_step` cannot commit.
  [[nodiscard]] std::optional<ReductionKey> find_awaited_commit_reduction(Step oldest_live_step) const;

  /// Of this node's activations in the uncommitted steps before `end_step` that are not stored.
  [[nodiscard]] StepSummaries copy_unstored_summaries(Step end_step) const;

  void add_step_work(Step step, const StepWork& work);
  void add_remote_bytes(Step step, std::uint64_t size_bytes);
  /// For every activation that finishes a stored step. Ignores others.
  void add_reduction_keys(Step step, const std::vector<ReductionKey>& keys);
  /// The application has marked `step`, so it is a commit step. May be repeated.
  void add_marked_step(Step step) { add_stored_step(step, StoredStepKind::kMarked); }
  /// In a SafePoint. Returns false if they contradict what has run up to `last_begun_step`.
  [[nodiscard]] bool add_extra_checkpoints(const ExtraCheckpoints& checkpoints, Step last_begun_step);
  /// Tells storage of the steps of which no activation is live.
  void report_steps_before(Step oldest_live_step);

 private:
  /// This node's part in the steps that commit together.
  struct PendingCommit {
    FinishedWork unreported_work;
    StepSummaries reported_summaries;  ///< Of the steps before the stored one.
    /// Their persistent reductions, once an activation has finished the last step.
    std::optional<std::vector<ReductionKey>> reduction_keys;
    std::size_t known_result_count = 0;  ///< Of the first `reduction_keys`.
    bool is_reported = true;
  };

  void add_stored_step(Step step, StoredStepKind kind);
  [[nodiscard]] Step get_previous_commit_step(Step step) const;
  [[nodiscard]] std::optional<std::vector<ReductionResult>> find_commit_reductions(PendingCommit& commit) const;

  const EngineContext& context_;
  const Reducer& reducer_;
  RunSettings settings_;
  StoredSteps stored_steps_;
  StoredSteps scheduled_steps_;                    ///< As `stored_steps_`, without the marks of this epoch.
  std::map<Step, PendingCommit> pending_commits_;  ///< By stored step.
  Step committed_step_;
  Step gate_step_;
  Step failed_step_ = kMaxStep;
  std::optional<Step> last_unsuspended_step_;
  bool is_memory_congested_ = false;
};

}  // namespace nudge
