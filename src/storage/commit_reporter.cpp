#include "storage/commit_reporter.h"

namespace nudge {
namespace {

/// On slow links the children's copies end far apart, and each partial report costs every ancestor a message.
constexpr Duration kChildReportTimeout = std::chrono::milliseconds(100);
/// A new root may get a report before the results of the former epoch.
constexpr Duration kResultPollInterval = std::chrono::milliseconds(10);

CommitRecord create_commit(const StepReport& total, Step previous_step, std::vector<ReductionResult> results) {
  return {.step = total.step,
          .previous_step = previous_step,
          .digest = total.tally.digest,
          .patch_count = total.tally.record_count,
          .size_bytes = total.tally.size_bytes,
          .reductions = std::move(results),
          .work = total.applied};
}

/// `commit` then covers all steps since the previous commit. The log adds the reductions of the checkpoint.
void prepend_checkpoint(const CommitRecord& checkpoint, CommitRecord& commit) {
  NUDGE_CHECK(checkpoint.step == commit.previous_step);
  commit.previous_step = checkpoint.previous_step;
  commit.work += checkpoint.work;
}

}  // namespace

void StepReport::merge_result(const StepReport& other) {
  step = other.step;
  tally += other.tally;
  applied += other.applied;
  merge_summaries(summaries, other.summaries);
  domain_count = std::min(domain_count, other.domain_count);
  if (!reduction_keys) reduction_keys = other.reduction_keys;
}

CommitReporter::CommitReporter(StorageContext& context, ReductionFinder find_reduction, OwnerFinder find_owner,
                               std::function<void(const StepReport&)> on_proposal,
                               std::function<void(CommitRecord, bool)> on_recomputed_step)
    : context_(context),
      find_reduction_(std::move(find_reduction)),
      on_proposal_(std::move(on_proposal)),
      on_recomputed_step_(std::move(on_recomputed_step)),
      validator_(context, std::move(find_owner), [this] { propose_complete_steps(); }),
      reports_(
          context.messenger, context.tree,
          {.on_root_update = std::bind_front(&CommitReporter::validate_step, this),
           .accept_report = [this](Step step, NodeId child, const StepReport&) { return accept_report(step, child); },
           .has_large_reports = true},
          &context.platform.clock, kChildReportTimeout) {}

void CommitReporter::on_view() {
  reports_.on_view();
  validator_.on_view();
  proposed_step_ = context_.durable_step;
  proposed_checkpoint_ = logged_checkpoint_;
  quarantined_step_ = {};
  proposed_key_ = {};
  result_timer_.cancel();
  on_commit();
  for (auto& [step, local] : local_steps_) local.is_reported = false;
}

void CommitReporter::on_commit() {
  local_steps_.erase(local_steps_.begin(), local_steps_.upper_bound(context_.durable_step));
  reports_.close_rounds_if([this](Step step) { return step <= context_.durable_step; });
  validator_.on_commit();
  if (context_.is_root()) propose_complete_steps();
}

void CommitReporter::count_record(const PatchRecord& record) {
  LocalStep& local = local_steps_[record.step];
  local.report.tally.add_record(summarize_record(record));
  local.is_finished = false;
  local.is_reported = false;
}

void CommitReporter::finish_step(Step step, FinishedWork work, std::optional<std::vector<ReductionResult>> reductions) {
  if (step <= context_.durable_step) return;
  LocalStep& last = local_steps_[step];
  for (const auto& [work_step, applied] : work.applied) {
    last.applied_work[work_step] += applied;
    if (applied.task_count > 0) last.is_reported = false;
  }
  if (!work.summaries.empty()) last.is_reported = false;
  validator_.add_local_summaries(step, std::move(work.summaries));
  if (reductions && !last.report.reduction_keys) {
    std::ranges::transform(*reductions, std::back_inserter(last.report.reduction_keys.emplace()),
                           &ReductionResult::key);
    last.is_reported = false;
  }
  for (auto& [local_step, local] : local_steps_) {
    if (local_step <= step) local.is_finished = true;
  }
}

void CommitReporter::split_commit(Step step, Step later_step) {
  if (later_step != step && validator_.move_local_summaries(later_step, step)) {
    LocalStep& later = local_steps_[later_step];
    LocalStep& local = local_steps_[step];
    move_work_through(step, later.applied_work, local.applied_work);
    local.is_finished = later.is_finished;
    local.is_reported = later.is_reported = false;
  }
  if (!context_.is_root()) return;
  // Their reports may have arrived before the mark.
  for (const Step reported_step : {step, later_step}) {
    if (reports_.find_reports(reported_step) != nullptr) validate_step(reported_step);
  }
}

void CommitReporter::report_synced_steps(
    const std::function<std::optional<std::uint32_t>(Step)>& count_synced_domains) {
  for (auto& [step, local] : local_steps_) {
    if (!local.is_finished || local.is_reported) continue;
    const std::optional<std::uint32_t> domain_count = count_synced_domains(step);
    if (!domain_count) continue;
    local.report.domain_count = *domain_count;
    local.is_reported = true;
    context_.sync_callbacks.on_step(step);
    local.report.step = step;
    local.report.applied = {};
    for (const auto& [work_step, applied] : local.applied_work) local.report.applied += applied;
    local.report.summaries = validator_.create_local_report(step);
    reports_.set_own_report(step, local.report);
  }
  reports_.forward_reports();
}

bool CommitReporter::accept_report(Step step, NodeId child) {
  if (step <= context_.durable_step) return false;
  validator_.add_reporting_child(step, child);
  return true;
}

bool CommitReporter::is_report_complete(const StepReport& total) const {
  if (total.tally.token_sum != kTotalToken || !total.reduction_keys) return false;
  // While a mark has reached only some nodes, the summaries are of other steps than the root expects.
  Step step = std::max(context_.durable_step, context_.stored_steps.find_previous(total.step));
  return std::ranges::all_of(total.summaries, [&](const auto& entry) {
    step = step + 1;
    return entry.first == step && entry.second.is_complete();
  });
}

void CommitReporter::validate_step(Step step) {
  if (step <= context_.durable_step) return;
  const StepReport total = reports_.merge_reports(step);
  validator_.validate_total(step, total.summaries, is_report_complete(total));
  propose_complete_steps();
}

void CommitReporter::propose_complete_steps() {
  report_violation();
  while (proposed_step_ < context_.control.get_settings().final_step) {
    const Step step = context_.stored_steps.find_next(proposed_step_);
    if (reports_.find_reports(step) == nullptr || !validator_.is_valid(step)) return;
    const StepReport total = reports_.merge_reports(step);
    if (!is_report_complete(total)) return;
    const std::optional<std::vector<ReductionResult>> results = find_results(*total.reduction_keys);
    if (!results) return result_timer_.start_unless_pending(kResultPollInterval);
    if (context_.is_recomputing()) {
      if (step > context_.committed_step || !pass_recomputed_step(total, *results)) return;
      proposed_step_ = step;
      continue;
    }
    if (total.domain_count == 0) return;
    const bool is_checkpoint = context_.stored_steps.is_checkpoint(total.step);
    const std::span<const ReductionResult> unlogged =
        select_results_after(context_.control.get_pending_reductions(), *results);
    const std::span<const ReductionResult> entry_results = unlogged.first(count_entry_results(unlogged));
    if (is_checkpoint ? !unlogged.empty() : entry_results.size() < unlogged.size())
      return propose_reductions(entry_results);
    // Members read the checkpoint when they begin an epoch, and must all get the same one for their recovery.
    if (is_checkpoint && context_.control.get_status().state != RunState::kRunning) return;
    CommitRecord commit = create_commit(total, proposed_step_, {unlogged.begin(), unlogged.end()});
    if (proposed_step_ != Step{} && proposed_step_ == proposed_checkpoint_.step)
      prepend_checkpoint(proposed_checkpoint_, commit);
    if (is_checkpoint) {
      // The request is not ordered with other requests.
      if (proposed_step_ != context_.durable_step) return;
      context_.control.propose_checkpoint(context_.view->get_epoch(), commit);
      proposed_checkpoint_ = std::move(commit);
    } else {
      on_proposal_(total);
      context_.control.propose_commit(context_.view->get_epoch(), std::move(commit));
    }
    proposed_step_ = total.step;
  }
}

bool CommitReporter::pass_recomputed_step(const StepReport& total, std::vector<ReductionResult> results) {
  const bool is_stored = total.domain_count > 0;
  if (is_stored || std::exchange(quarantined_step_, total.step) != total.step)
    on_recomputed_step_(create_commit(total, proposed_step_, std::move(results)), is_stored);
  return is_stored;
}

std::optional<std::vector<ReductionResult>> CommitReporter::find_results(const std::vector<ReductionKey>& keys) const {
  std::vector<ReductionResult> results;
  for (const ReductionKey key : keys) {
    const Buffer* values = find_reduction_(key);
    if (values == nullptr) return std::nullopt;
    results.push_back({key, ReductionValues(*values)});
  }
  return results;
}

void CommitReporter::propose_reductions(std::span<const ReductionResult> results) {
  // The request is not ordered with others, so all earlier results must be acknowledged.
  if (proposed_step_ != context_.durable_step || results.front().key <= proposed_key_) return;
  proposed_key_ = results.back().key;
  context_.control.propose_reductions(context_.view->get_epoch(), {results.begin(), results.end()});
}

void CommitReporter::report_violation() {
  const Step next_step = context_.stored_steps.find_next(context_.durable_step);
  if (const auto violation = validator_.take_violation(next_step)) context_.control.report_failure(*violation);
}

}  // namespace nudge
