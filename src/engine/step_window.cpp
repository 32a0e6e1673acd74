#include "engine/step_window.h"

#include <algorithm>

#include "base/compute_window.h"

namespace nudge {

void StepWindow::on_view() {
  settings_ = context_.control.get_settings();
  scheduled_steps_ = stored_steps_ = context_.storage.get_stored_steps();
}

void StepWindow::on_commit(Step step) {
  committed_step_ = step;
  stored_steps_.drop_added_steps_through(step);
  pending_commits_.erase(pending_commits_.begin(), pending_commits_.upper_bound(step));
}

Step StepWindow::get_storage_limit() const {
  const Step next_commit_step = get_commit_step(committed_step_ + 1);
  if (context_.storage.is_congested() || is_memory_congested_) return next_commit_step;
  return next_commit_step + stored_steps_.get_interval() + kExtraWindowSteps;
}

std::optional<ReductionKey> StepWindow::find_awaited_commit_reduction(Step oldest_live_step) const {
  for (const auto& [step, commit] : pending_commits_) {
    if (step >= oldest_live_step || !commit.reduction_keys) continue;
    for (const ReductionKey key : *commit.reduction_keys) {
      if (key.step > committed_step_ && reducer_.find_result(key) == nullptr) return key;
    }
  }
  if (oldest_live_step != kMaxStep && oldest_live_step > reducer_.find_step_limit())
    return reducer_.get_oldest_open_key();
  return std::nullopt;
}

StepSummaries StepWindow::copy_unstored_summaries(Step end_step) const {
  StepSummaries summaries;
  for (const auto& [commit_step, commit] : pending_commits_) {
    for (const StepSummaries* part : {&commit.reported_summaries, &commit.unreported_work.summaries}) {
      for (const auto& [step, summary] : *part) {
        if (step < std::min(end_step, commit_step)) summaries[step].merge_summary(summary);
      }
    }
  }
  return summaries;
}

void StepWindow::add_step_work(Step step, const StepWork& work) {
  if (step <= committed_step_) return;  // An evicted node can learn of a commit that it had no part in.
  if (work.summary.is_marked()) add_marked_step(step);
  PendingCommit& commit = pending_commits_[get_commit_step(step)];
  commit.unreported_work.applied[step] += work.applied;
  commit.unreported_work.summaries[step].merge_summary(work.summary);
  commit.is_reported = false;
  if (work.output.reduction_keys) add_reduction_keys(step, *work.output.reduction_keys);
}

void StepWindow::add_remote_bytes(Step step, std::uint64_t size_bytes) {
  if (step <= committed_step_) return;
  pending_commits_[get_commit_step(step)].unreported_work.applied[step].remote_halo_bytes += size_bytes;
}

void StepWindow::add_reduction_keys(Step step, const std::vector<ReductionKey>& keys) {
  if (step <= committed_step_ || !is_stored(step)) return;
  PendingCommit& commit = pending_commits_[step];
  if (!commit.reduction_keys) commit.reduction_keys = keys;
}

bool StepWindow::add_extra_checkpoints(const ExtraCheckpoints& checkpoints, Step last_begun_step) {
  for (const auto& [step, kind] : stored_steps_.get_added_steps()) {
    if (kind == StoredStepKind::kExtraCheckpoint && step > checkpoints.base_step && !checkpoints.steps.contains(step))
      return false;
  }
  scheduled_steps_.drop_added_steps_through(committed_step_);
  for (const Step step : checkpoints.steps) {
    if (step <= committed_step_ || step >= get_final_step()) continue;
    if (step <= last_begun_step && !is_stored(step)) return false;
    scheduled_steps_.add_step(step, StoredStepKind::kExtraCheckpoint);
    add_stored_step(step, StoredStepKind::kExtraCheckpoint);
  }
  return true;
}

void StepWindow::add_stored_step(Step step, StoredStepKind kind) {
  if (step <= committed_step_) return;
  const auto divided = pending_commits_.find(get_commit_step(step));
  if (!stored_steps_.add_step(step, kind)) return;
  context_.storage.add_stored_step(step, kind);
  if (divided == pending_commits_.end() || divided->first == step) return;
  PendingCommit& later = divided->second;
  PendingCommit& commit = pending_commits_[step];
  commit.reported_summaries = take_summaries_through(later.reported_summaries, step);
  commit.unreported_work.summaries = take_summaries_through(later.unreported_work.summaries, step);
  if (commit.unreported_work.summaries.empty()) return;
  move_work_through(step, later.unreported_work.applied, commit.unreported_work.applied);
  commit.is_reported = false;
}

void StepWindow::report_steps_before(Step oldest_live_step) {
  for (auto& [step, commit] : pending_commits_) {
    if (step >= oldest_live_step) return;
    if (commit.is_reported) continue;
    // Storage reports only when the step's reductions show that every node has finished it. Earlier, the copies could
    // take CPU time from the nodes that everybody waits for. See journal/replication-timing.md.
    auto reductions = find_commit_reductions(commit);
    // Storage takes a finished step to mean that the earlier ones are finished too.
    if (commit.reduction_keys && !reductions) return;
    commit.is_reported = true;
    for (const auto& [summary_step, summary] : commit.unreported_work.summaries) {
      if (summary_step < step) commit.reported_summaries[summary_step].merge_summary(summary);
    }
    context_.storage.finish_step(step, std::exchange(commit.unreported_work, {}), std::move(reductions));
  }
}

Step StepWindow::get_previous_commit_step(Step step) const {
  // A resumed run may have started between two multiples of the interval.
  return std::max(committed_step_, stored_steps_.find_previous(step));
}

Step StepWindow::get_commit_step(Step step) const { return stored_steps_.find_next(step - 1); }

std::optional<std::vector<ReductionResult>> StepWindow::find_commit_reductions(PendingCommit& commit) const {
  if (!commit.reduction_keys) return std::nullopt;
  for (; commit.known_result_count < commit.reduction_keys->size(); ++commit.known_result_count) {
    if (!reducer_.has_result((*commit.reduction_keys)[commit.known_result_count])) return std::nullopt;
  }
  std::vector<ReductionResult> reductions;
  for (const ReductionKey key : *commit.reduction_keys) {
    const ResolvedReduction* result = reducer_.find_result(key);
    if (result == nullptr) return std::nullopt;
    reductions.push_back({key, ReductionValues(result->values)});
  }
  std::ranges::sort(reductions, {}, &ReductionResult::key);
  return reductions;
}

}  // namespace nudge
