// Which steps may start on this node, and which it has finished.
#pragma once

#include <limits>

#include "collective/reducer.h"
#include "engine/activation_table.h"
#include "engine/engine_context.h"

namespace nudge {

inline constexpr Step kMaxStep{std::numeric_limits<std::uint64_t>::max()};

/// The engine treats a checkpoint as a commit.
class StepWindow {
 public:
  StepWindow(const EngineContext& context, ActivationTable& table, const Reducer& reducer)
      : context_(context), table_(table), reducer_(reducer) {}

  void on_view();
  void on_commit(Step step) { committed_step_ = step; }
  void set_gate(Step step) { gate_step_ = step; }
  /// Neither `step` nor a later one starts any more.
  void set_failed_step(Step step) { failed_step_ = step; }

  [[nodiscard]] Step get_committed_step() const { return committed_step_; }
  [[nodiscard]] Step get_final_step() const { return settings_.final_step; }
  [[nodiscard]] bool is_stored(Step step) const { return stored_steps_.contains(step); }
  /// The first stored step at or after `step`.
  [[nodiscard]] Step get_commit_step(Step step) const;
  /// The last step that the commit lag allows. The oldest uncommitted step is always allowed.
  [[nodiscard]] Step get_storage_limit() const;
  [[nodiscard]] Step get_limit() const { return std::min({get_storage_limit(), gate_step_, failed_step_ - 1}); }
  /// True if all stored steps before `step` are committed.
  [[nodiscard]] bool is_committed_before(Step step) const { return get_previous_commit_step(step) == committed_step_; }

  /// The oldest reduction without which a step that is finished here cannot commit.
  [[nodiscard]] std::optional<ReductionKey> find_awaited_commit_reduction() const;

  void add_finished_work(const Activation& activation, const StepEnd& step_end);
  /// These two add the parts of that separately. `token` is that of a finished activation at the start of `step`.
  void add_work(Step step, const AppliedWork& work, const Token& token = {});
  void add_summaries(const StepSummaries& summaries);
  /// Tells storage of the steps up to which no activation is live. Returns the oldest live step, or kMaxStep.
  Step report_finished_steps();

 private:
  [[nodiscard]] Step get_previous_commit_step(Step step) const;
  [[nodiscard]] std::optional<std::vector<ReductionResult>> find_commit_reductions(const StepProgress& progress) const;

  const EngineContext& context_;
  ActivationTable& table_;
  const Reducer& reducer_;
  RunSettings settings_;
  StoredSteps stored_steps_;
  Step committed_step_;
  Step gate_step_;
  Step failed_step_ = kMaxStep;
};

}  // namespace nudge
