#include "recovery/fallback_policy.h"

#include "base/history_gap.h"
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
  has_unreadable_record |= other.has_unreadable_record;
  if (archive_read_error.empty()) archive_read_error = other.archive_read_error;
}

bool FallbackPolicy::StepInventory::has_digest(const Hash128& digest) const {
  Token token_sum;
  Hash128 hash_sum;
  for (const RecordSummary& record : records) {
    token_sum += record.token;
    hash_sum += record.hash;
  }
  return token_sum == kTotalToken && hash_sum == digest && !has_unreadable_record;
}

FallbackPolicy::FallbackPolicy(const EngineContext& context, const TreePosition& tree, const RecoveryTimeouts& timeouts,
                               Lister list_records)
    : context_(context),
      timeouts_(timeouts),
      list_records_(std::move(list_records)),
      inventory_request_(context.messenger, tree, std::bind_front(&FallbackPolicy::create_inventory, this)),
      lookup_(context.platform.clock, context.control, CommitLookup::Direction::kBackward,
              timeouts.read_retry_interval),
      delay_timer_(context.platform.clock, [this] { begin_search(); }) {}

void FallbackPolicy::on_view() {
  cancel_search();
  has_open_request_ = false;
  const std::optional<Recomputation>& recomputation = context_.control.get_recovery_point().recomputation;
  plan_ = {.unreadable_steps = recomputation ? recomputation->unreadable_steps : std::vector<Step>()};
}

void FallbackPolicy::cancel_search() {
  delay_timer_.cancel();
  retry_timer_.cancel();
  lookup_.cancel_lookup();
  is_searching_ = has_reported_loss_ = false;
}

void FallbackPolicy::report_loss(Step base_step, bool is_unreadable) {
  if (is_unreadable && std::ranges::count(plan_.unreadable_steps, base_step) == 0)
    plan_.unreadable_steps.push_back(base_step);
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
  if (!recomputation) return;
  is_searching_ = true;
  plan_.commits.clear();
  lookup_.find_commit(recomputation->get_target_step(), [this](const CommitRecord& commit) {
    check_records(commit, [this](bool is_complete, const std::string& /*read_error*/) {
      // Its last step may also be complete because the recomputation is.
      const Step verified_step = context_.control.get_recovery_point().checkpoint.step;
      const auto& unfinished = context_.control.get_recovery_point().recomputation;
      if (is_complete && unfinished &&
          context_.storage.get_stored_steps().find_next(verified_step) < unfinished->get_target_step())
        propose_rewind({});
    });
  });
}

void FallbackPolicy::on_durable_step(Step step) {
  if (!loss_ || step <= loss_->first) return;
  loss_.reset();
  if (is_searching_) context_.control.report_pause(context_.messenger.get_epoch(), kFallbackPauseSource, {});
  cancel_search();
}

std::string FallbackPolicy::describe_fallback() const {
  return fmt::format("After {:g} s, it computes the step again from an older one.",
                     to_seconds(timeouts_.recomputation_delay));
}

void FallbackPolicy::create_inventory(const InventoryRequest& request, const InventoryCallback& callback) {
  std::ignore = context_.storage.take_archive_read_error();
  list_records_(request.step, [=, this](std::vector<RecordSummary> records) {
    std::ranges::sort(records, {}, &RecordSummary::patch);
    const auto inventory = std::make_shared<StepInventory>(StepInventory{std::move(records)});
    read_records(request.step, inventory, request.reads_records ? 0 : inventory->records.size(), [=, this] {
      inventory->archive_read_error = context_.storage.take_archive_read_error();
      callback(std::move(*inventory));
    });
  });
}

void FallbackPolicy::read_records(Step step, const std::shared_ptr<StepInventory>& inventory, std::size_t index,
                                  const std::function<void()>& callback) {
  if (index == inventory->records.size() || inventory->has_unreadable_record) return callback();
  context_.storage.read_record(step, inventory->records[index].patch,
                               [=, this, epoch = context_.messenger.get_epoch()](const auto& record) {
                                 if (context_.messenger.get_epoch() != epoch) return;
                                 inventory->has_unreadable_record = !record;
                                 read_records(step, inventory, index + 1, callback);
                               });
}

void FallbackPolicy::begin_search() {
  if (has_open_request_) return delay_timer_.start(timeouts_.read_retry_interval);
  plan_.commits.clear();
  is_searching_ = true;
  retention_ = parse_retention_state(context_.control.get_variables());
  archive_ = parse_archive_state(context_.control.get_variables());
  // The audit may have seen an empty mount point, or the steps may have been restored since.
  archive_.lost_steps = {};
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
  check_records(commit, [this, commit](bool is_complete, const std::string& read_error) {
    if (is_complete) return plan_.commits.empty() ? propose_rewind({}) : complete_source(commit, commit.previous_step);
    if (read_error.empty() || (commit.step > retention_.horizon && !archive_.kept_steps.contains(commit.step)))
      return continue_before(commit);
    pause_and_retry(
        fmt::format("records of step {} are missing, and the run needs the archived step {}: {}. It continues "
                    "when the archive is readable. If that step is lost for good, delete the named file.",
                    loss_->first, commit.step, read_error),
        [this, commit] { try_source(commit); });
  });
}

void FallbackPolicy::continue_before(const CommitRecord& commit) {
  if (commit.step > retention_.origin_step) return visit_commit(commit.previous_step, commit.step);
  pause_and_retry(
      fmt::format("records of step {} are lost, and no older step is complete on the reachable nodes, in the archive "
                  "or in the source of --from. The run continues when a node with the records joins, or when it is "
                  "resumed with a --from that has step {}.",
                  loss_->first, retention_.origin_step),
      [this, commit] { commit.step == retention_.origin_step ? try_source(commit) : void(); });
}

void FallbackPolicy::visit_commit(Step step, Step later_step) {
  if (step == Step{} && retention_.origin_step == Step{}) {
    add_planned_commit(later_step, step);
    return propose_rewind({});
  }
  if (step < retention_.origin_step) return continue_before({step});
  lookup_.find_commit(step, [this, later_step](const CommitRecord& commit) {
    // The steps of a gap have no digests, so they are computed like those between two commits.
    if (is_history_gap(commit)) return visit_commit(commit.previous_step, later_step);
    add_planned_commit(later_step, commit.step);
    const RecoveryPoint& point = context_.control.get_recovery_point();
    const CommitRecord successor{later_step, commit.step};
    const bool is_stored =
        !list_source_steps(later_step, {&successor, 1}, retention_, archive_).empty() ||
        (point.recomputation && commit.step == point.recomputation->find_verified_step(point.checkpoint.step));
    is_stored ? try_source(commit) : continue_before(commit);
  });
}

void FallbackPolicy::add_planned_commit(Step step, Step previous_step) {
  const std::uint64_t interval = step.value - previous_step.value;
  if (plan_.commits.empty() || plan_.commits.back().interval != interval) plan_.commits.push_back({step, interval});
}

void FallbackPolicy::check_records(const CommitRecord& commit, CheckCallback callback, bool reads_records) {
  has_open_request_ = true;
  inventory_request_.send_request(
      {commit.step, reads_records}, [=, this, callback = std::move(callback)](const StepInventory& inventory) {
        has_open_request_ = false;
        if (!is_searching_) return;
        const bool is_complete = inventory.has_digest(commit.digest);
        // A corrupt chunk is part of every step in which it has not changed, and no listing shows it.
        if (is_complete && !reads_records && !plan_.unreadable_steps.empty() && commit.step != retention_.origin_step)
          return check_records(commit, callback, true);
        callback(is_complete, inventory.archive_read_error);
      });
}

void FallbackPolicy::complete_source(CommitRecord source, Step step) {
  if (step == Step{} || step + kMaxReductionLag <= source.step)
    return propose_rewind(add_awaited_reductions(source, source.reductions));
  lookup_.find_commit(step, [this, source = std::move(source)](const CommitRecord& commit) mutable {
    // Later steps may await the reductions of the gap.
    if (is_history_gap(commit)) return continue_before(source);
    source.reductions.insert(source.reductions.begin(), commit.reductions.begin(), commit.reductions.end());
    complete_source(std::move(source), commit.previous_step);
  });
}

void FallbackPolicy::pause_and_retry(const std::string& reason, std::function<void()> retry) {
  context_.control.report_pause(context_.messenger.get_epoch(), kFallbackPauseSource, reason);
  retry_ = std::move(retry);
  retry_timer_.start(timeouts_.relisting_interval);
}

void FallbackPolicy::propose_rewind(CommitRecord source) {
  if (context_.platform.archive == nullptr && context_.control.get_status().state == RunState::kFinished) return;
  const auto error = find_initial_data_error(context_.application, source.step, context_.control.get_variables());
  if (error && !plan_.commits.empty()) {
    return pause_and_retry(
        fmt::format("records are lost, and computing them again from step {} needs the imported file: {}. The run "
                    "continues when a node with the records joins, or when that file is restored.",
                    source.step, *error),
        [this, source] { propose_rewind(source); });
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
