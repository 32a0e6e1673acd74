#include "recovery/fallback_policy.h"

#include "recovery/initial_data_check.h"
#include "recovery/recomputation.h"

namespace nudge {
namespace {

/// Sorts before the sources of the other pauses for lost records, so that its reason is shown.
constexpr const char* kFallbackPauseSource = "fallback";

}  // namespace

void FallbackPolicy::StepInventory::merge_result(const StepInventory& other) {
  std::vector<RecordSummary> merged;
  std::ranges::set_union(records, other.records, std::back_inserter(merged), {}, &RecordSummary::patch,
                         &RecordSummary::patch);
  records = std::move(merged);
}

FallbackPolicy::FallbackPolicy(const EngineContext& context, const TreePosition& tree, const RecoveryTimeouts& timeouts,
                               Lister list_records)
    : context_(context),
      timeouts_(timeouts),
      inventory_request_(context.messenger, tree,
                         [list_records = std::move(list_records)](Step step, const auto& callback) {
                           list_records(step, [callback](std::vector<RecordSummary> records) {
                             std::ranges::sort(records, {}, &RecordSummary::patch);
                             callback({std::move(records)});
                           });
                         }),
      lookup_(context.platform.clock, context.control, CommitLookup::Direction::kBackward,
              timeouts.read_retry_interval),
      delay_timer_(context.platform.clock, [this] { begin_search(); }) {}

void FallbackPolicy::on_view() {
  cancel_search();
  const std::optional<Recomputation>& recomputation = context_.control.get_recovery_point().recomputation;
  plan_ = {.unreadable_steps = recomputation ? recomputation->unreadable_steps : std::vector<Step>()};
}

void FallbackPolicy::cancel_search() {
  delay_timer_.cancel();
  lookup_.cancel_lookup();
  is_searching_ = has_reported_loss_ = false;
}

void FallbackPolicy::report_loss(Step base_step, bool is_unreadable) {
  if (is_unreadable && !this->is_unreadable(base_step)) plan_.unreadable_steps.push_back(base_step);
  if (std::exchange(has_reported_loss_, true)) return;
  const TimePoint now = context_.platform.clock.get_time();
  if (!loss_ || loss_->first != base_step) loss_ = {base_step, now};
  delay_timer_.start(std::max(loss_->second + timeouts_.recomputation_delay - now, Duration::zero()));
}

void FallbackPolicy::on_recovery_complete() {
  const Epoch epoch = context_.messenger.get_epoch();
  const bool has_searched = is_searching_;
  loss_.reset();
  cancel_search();
  // The search may still have a request under way.
  if (has_searched) return context_.control.report_pause(epoch, kFallbackPauseSource, {});
  const std::optional<Recomputation>& recomputation = context_.control.get_recovery_point().recomputation;
  if (!recomputation || is_unreadable(recomputation->get_target_step())) return;
  is_searching_ = true;
  lookup_.find_commit(recomputation->get_target_step(), [this](const CommitRecord& commit) {
    check_records(commit, [this](bool is_complete) {
      // Its last step may also be complete because the recomputation is.
      const Step verified_step = context_.control.get_recovery_point().checkpoint.step;
      const auto& unfinished = context_.control.get_recovery_point().recomputation;
      if (is_complete && unfinished &&
          context_.storage.get_stored_steps().find_next(verified_step) < unfinished->get_target_step())
        propose_rewind({});
    });
  });
}

std::string FallbackPolicy::describe_fallback() const {
  return fmt::format("After {:g} s, it computes the step again from an older one.",
                     to_seconds(timeouts_.recomputation_delay));
}

void FallbackPolicy::begin_search() {
  is_searching_ = true;
  retention_ = parse_retention_state(context_.control.get_variables());
  archive_ = parse_archive_state(context_.control.get_variables());
  const Step target_step = context_.control.get_status().committed_step;
  // The pause for an origin names its remedy.
  if (target_step == retention_.origin_step) return;
  context_.control.report_pause(
      context_.messenger.get_epoch(), kFallbackPauseSource,
      fmt::format("records of step {} are lost. The nodes search for the newest complete step, to compute step {} "
                  "again from it.",
                  loss_->first, target_step));
  lookup_.find_commit(target_step, std::bind_front(&FallbackPolicy::try_source, this));
}

void FallbackPolicy::try_source(const CommitRecord& commit) {
  if (is_unreadable(commit.step) || commit.step == loss_->first) return continue_before(commit);
  check_records(commit, [this, commit](bool is_complete) {
    if (!is_complete) return continue_before(commit);
    plan_.commits.empty() ? propose_rewind({}) : complete_source(commit, commit.previous_step);
  });
}

void FallbackPolicy::continue_before(const CommitRecord& commit) {
  if (commit.step == retention_.origin_step) {
    return context_.control.report_pause(
        context_.messenger.get_epoch(), kFallbackPauseSource,
        fmt::format("records of step {} are lost, and no older step is complete on the reachable nodes, in the archive "
                    "or in the source of --from. The run continues when a node with the records joins, or when it is "
                    "resumed with a --from that has step {}.",
                    loss_->first, commit.step));
  }
  const std::uint64_t interval = commit.step.value - commit.previous_step.value;
  if (plan_.commits.empty() || plan_.commits.back().interval != interval)
    plan_.commits.push_back({commit.step, interval});
  if (commit.previous_step == Step{}) return propose_rewind({});
  const bool is_stored = !list_source_steps(commit.step, {&commit, 1}, retention_, archive_).empty();
  lookup_.find_commit(
      commit.previous_step,
      std::bind_front(is_stored ? &FallbackPolicy::try_source : &FallbackPolicy::continue_before, this));
}

void FallbackPolicy::check_records(const CommitRecord& commit, std::function<void(bool)> callback) {
  inventory_request_.send_request(
      commit.step, [this, digest = commit.digest, callback = std::move(callback)](const StepInventory& inventory) {
        Token token_sum;
        Hash128 hash_sum;
        for (const RecordSummary& record : inventory.records) {
          token_sum += record.token;
          hash_sum += record.hash;
        }
        if (is_searching_) callback(token_sum == kTotalToken && hash_sum == digest);
      });
}

void FallbackPolicy::complete_source(CommitRecord source, Step step) {
  if (step == Step{} || step + kMaxReductionLag <= source.step)
    return propose_rewind(add_awaited_reductions(source, source.reductions));
  lookup_.find_commit(step, [this, source = std::move(source)](const CommitRecord& commit) mutable {
    source.reductions.insert(source.reductions.begin(), commit.reductions.begin(), commit.reductions.end());
    complete_source(std::move(source), commit.previous_step);
  });
}

void FallbackPolicy::propose_rewind(CommitRecord source) {
  const auto error = find_initial_data_error(context_.application, source.step, context_.control.get_variables());
  if (error && !plan_.commits.empty()) {
    return context_.control.report_pause(
        context_.messenger.get_epoch(), kFallbackPauseSource,
        fmt::format("records are lost, and computing them again from step {} needs the imported file: {}. The run "
                    "continues when a node with the records joins, or when it is resumed with that file.",
                    source.step, *error));
  }
  RecoveryPoint point{std::move(source)};
  if (!plan_.commits.empty()) {
    point.recomputation = plan_;
    point.recomputation->source_step = point.checkpoint.step;
    std::ranges::reverse(point.recomputation->commits);
  }
  context_.control.propose_rewind(context_.messenger.get_epoch(), std::move(point));
}

}  // namespace nudge
