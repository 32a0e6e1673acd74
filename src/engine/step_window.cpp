#include "engine/step_window.h"

#include <algorithm>

namespace nudge {
namespace {

/// How far computation may run beyond the next two commits. It hides the commit latency of short steps, and bounds the
/// retained messages and the work that a failure can cost.
constexpr std::uint64_t kExtraWindowSteps = 6;

}  // namespace

void StepWindow::on_view() {
  settings_ = context_.control.get_settings();
  stored_steps_ = context_.storage.get_stored_steps();
}

Step StepWindow::get_storage_limit() const {
  const Step next_commit_step = get_commit_step(committed_step_ + 1);
  if (context_.storage.is_congested()) return next_commit_step;
  return next_commit_step + stored_steps_.get_interval() + kExtraWindowSteps;
}

std::optional<ReductionKey> StepWindow::find_awaited_commit_reduction() const {
  for (const auto& [step, progress] : table_.get_step_progress()) {
    if (progress.live_count > 0) break;
    for (const ReductionKey key : progress.commit_reductions) {
      if (key.step > committed_step_ && reducer_.find_result(key) == nullptr) return key;
    }
  }
  return std::nullopt;
}

void StepWindow::add_finished_work(const Activation& activation, const StepEnd& step_end) {
  const Step step = activation.id.step;
  if (step <= committed_step_) return;  // An evicted node can learn of a commit that it had no part in.
  StepProgress& progress = table_.get_progress(get_commit_step(step));
  progress.unreported_work += {activation.work, activation.token};
  activation.execution.add_to_summary(activation.token, step_end, progress.unreported_work.summaries[step]);
  Token output_token = step_end.continues ? activation.execution.get_state().get_token() : Token{};
  for (const PatchState& child : step_end.spawned) output_token += child.get_token();
  // The input tokens of each step of the commit sum to the same as the output tokens of its last step.
  const std::uint64_t step_count = is_stored(step) ? step.value - get_previous_commit_step(step).value : 0;
  for (std::uint64_t count = 0; count < step_count; ++count) progress.unreported_work.token_balance -= output_token;
  progress.is_storage_notified = false;
}

void StepWindow::add_work(Step step, const AppliedWork& work, const Token& token) {
  if (step > committed_step_) table_.get_progress(get_commit_step(step)).unreported_work += {work, token};
}

void StepWindow::add_summaries(const StepSummaries& summaries) {
  for (const auto& [step, summary] : summaries) {
    if (step <= committed_step_) continue;
    table_.get_progress(get_commit_step(step)).unreported_work.summaries[step].merge_summary(summary);
  }
}

Step StepWindow::report_finished_steps() {
  bool is_withholding = false;  // Storage takes a finished step to mean that the earlier ones are finished too.
  for (auto& [step, progress] : table_.get_step_progress()) {
    if (progress.live_count > 0) return step;
    // Storage reports only when the step's reductions show that every node has finished it. Earlier, the copies could
    // take CPU time from the nodes that everybody waits for. See journal/replication-timing.md.
    if (!is_withholding && step > committed_step_ && is_stored(step) && !progress.is_storage_notified) {
      auto reductions = find_commit_reductions(progress);
      progress.is_storage_notified = reductions.has_value() || !progress.has_finished_activation;
      is_withholding = !progress.is_storage_notified;
      if (progress.is_storage_notified) {
        context_.storage.finish_step(step, std::exchange(progress.unreported_work, {}), std::move(reductions));
      }
    }
  }
  return kMaxStep;
}

Step StepWindow::get_previous_commit_step(Step step) const {
  // A resumed run may have started between two multiples of the interval.
  return std::max(committed_step_, stored_steps_.find_previous(step));
}

Step StepWindow::get_commit_step(Step step) const { return stored_steps_.find_next(step - 1); }

std::optional<std::vector<ReductionResult>> StepWindow::find_commit_reductions(const StepProgress& progress) const {
  if (!progress.has_finished_activation) return std::nullopt;
  std::vector<ReductionResult> reductions;
  for (const ReductionKey key : progress.commit_reductions) {
    const ResolvedReduction* result = reducer_.find_result(key);
    if (result == nullptr) return std::nullopt;
    const auto values = view_as<double>(result->values.get_bytes());
    reductions.push_back({key, {values.begin(), values.end()}});
  }
  std::ranges::sort(reductions, {}, &ReductionResult::key);
  return reductions;
}

}  // namespace nudge
