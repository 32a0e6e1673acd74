#include "storage/pruner.h"

#include <algorithm>

#include "membership/voter_plan.h"
#include "storage/segment_compaction.h"

namespace nudge {
namespace {

/// Passes repeat at doubling intervals, for the segments that were in use or corrupt, or that repair has brought since.
constexpr Duration kMinPassInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxPassInterval = std::chrono::minutes(5);
/// A corrupt copy waits this long for repair, which is impossible once the other holders have compacted theirs.
constexpr Duration kSalvageDelay = std::chrono::minutes(1);
/// Two ticks of the control plane. A node that is not a voter writes a changed state on the next one.
constexpr Duration kStateSaveDelay = std::chrono::seconds(1);
/// The coordinator ignores a rule until recovery of the epoch is complete.
constexpr Duration kMarkRetryInterval = std::chrono::milliseconds(200);
/// If repair brings a segment back this often, one of its holders can't compact it, for example because its disk is
/// full.
constexpr int kMaxRequestedCompactionCount = 3;

}  // namespace

Pruner::Pruner(StorageContext& context, ReplicaStore& store, StepCatalog::CorruptionHandler on_failure,
               std::function<void()> on_replacement)
    : context_(context),
      store_(store),
      on_failure_(std::move(on_failure)),
      on_replacement_(std::move(on_replacement)),
      marks_(read_prune_marks(context.platform.disk)),
      requests_(read_prune_marks(context.platform.disk, kPruneRequestPrefix)),
      pass_timer_(context.platform.clock, [this] { begin_pass(); }),
      mark_timer_(context.platform.clock, [this] { on_view(); }) {
  context.messenger.subscribe<DeleteCompactedSegment>(
      [this](NodeId, const DeleteCompactedSegment& order) { delete_compacted_segment(order); });
}

void Pruner::submit_requests() {
  for (const PruneMark& request : std::exchange(requests_, {})) {
    const Variables& variables = context_.control.get_variables();
    const std::string key = format_prune_variable(request.rule).first;
    const bool is_logged = variables.contains(key);
    if (!is_logged && can_adopt_request(request, context_.control.get_run_tag().run_id, variables)) {
      // A recovery reads the newest step, unless that is the final one.
      const RunStatus status = context_.control.get_status();
      if (status.state == RunState::kRunning && status.committed_step < context_.control.get_settings().final_step)
        context_.control.forward_command({.kind = ClientCommand::Kind::kPrune, .name = key});
      requests_.push_back(request);
      mark_timer_.start(kMarkRetryInterval);
      continue;
    }
    const std::string name = format_prune_request_name(request.rule);
    if (!is_logged) {
      context_.log(LogLevel::kWarning, "discarding {}: it is from a copy, or would delete a step that the run needs",
                   name);
    }
    context_.platform.disk.remove(name, [](std::error_code) {});
  }
}

void Pruner::on_view() {
  submit_requests();
  for (const PruneMark& mark : std::exchange(marks_, {})) {
    const Variables& variables = context_.control.get_variables();
    const std::string key = format_prune_variable(mark.rule).first;
    if (variables.contains(key)) continue;
    if (can_adopt_mark(mark, context_.control.get_run_tag().run_id, variables)) {
      context_.control.forward_command({.kind = ClientCommand::Kind::kPrune, .name = key});
      marks_.push_back(mark);
      mark_timer_.start(kMarkRetryInterval);
      continue;
    }
    const std::string name = format_prune_file_name(mark.rule);
    context_.log(LogLevel::kWarning, "discarding {}: this directory was pruned, but the run was not", name);
    context_.platform.disk.remove(name, [](std::error_code) {});
  }
}

void Pruner::update_retention() {
  context_.retention = {context_.control.get_settings(), context_.control.get_variables(), context_.committed_step};
  update_deletion_limit();

  const std::size_t rule_count = context_.retention.get_logged_state().prune_rules.size();
  if (std::exchange(rule_count_, rule_count) == rule_count) return;
  requested_compaction_counts_.clear();
  pass_interval_ = kMinPassInterval;
  if (!is_in_pass_) pass_timer_.start(pass_interval_);
}

bool Pruner::request_compaction(const SegmentId& id) {
  const SegmentIndex* segment = store_.find_segment(id);
  if (rule_count_ == 0 || segment == nullptr || first_failure_times_.contains(id) ||
      !store_.is_fully_indexed(*segment) || !needs_compaction(*segment) || !can_compact(*segment)) {
    return false;
  }
  if (requested_compaction_counts_[id] >= kMaxRequestedCompactionCount) return false;
  pass_interval_ = kMinPassInterval;
  if (!is_in_pass_) pass_timer_.start(Duration::zero());
  return true;
}

std::optional<SegmentId> Pruner::find_blocked_output(const SegmentIndex& segment) const {
  if (rule_count_ == 0 || !needs_compaction(segment) || has_output_space(segment) || !is_replaceable(segment) ||
      !store_.is_fully_indexed(segment)) {
    return std::nullopt;
  }
  return compute_compacted_id(segment, context_.retention.get_logged_state());
}

void Pruner::delete_compacted_segment(const DeleteCompactedSegment& order) {
  const SegmentIndex* segment = store_.find_segment(order.segment);
  // The segment may have gained batches since the audit round.
  if (segment != nullptr && compute_compacted_id(*segment, context_.retention.get_logged_state()) == order.output)
    store_.remove_compacted_source(*segment);
}

/// Without the voters' logs, `recover` continues from the step that the other nodes have on their disks. It is behind
/// the dropped steps until they have saved the state that drops them.
void Pruner::update_deletion_limit() {
  const RetentionState& retention = context_.retention.get_logged_state();
  const Step step = std::max(context_.committed_step, retention.horizon + 1);
  if (context_.view->get_size() <= kTargetVoterCount || context_.has_run_ended()) {
    return store_.raise_deletion_limit(step);
  }
  if (std::exchange(scheduled_retention_, retention) == retention) return;
  context_.platform.clock.start_timer(kStateSaveDelay, [this, step] {
    store_.raise_deletion_limit(step);
    store_.delete_dropped_segments();
  });
}

void Pruner::begin_pass() {
  is_in_pass_ = true;
  for (const auto& [id, segment] : store_.get_segments()) {
    if (needs_compaction(segment)) pending_segments_.push_back(id);
  }
  compact_next_segment();
}

void Pruner::compact_next_segment() {
  const RetentionState& retention = context_.retention.get_logged_state();
  while (!pending_segments_.empty()) {
    const SegmentIndex* segment = store_.find_segment(pending_segments_.back());
    pending_segments_.pop_back();
    if (segment == nullptr || !needs_compaction(*segment) || !can_compact(*segment)) continue;
    const auto failure = first_failure_times_.find(segment->get_id());
    const bool is_salvage =
        failure != first_failure_times_.end() && context_.platform.clock.get_time() > failure->second + kSalvageDelay;
    const std::uint64_t nonce = is_salvage ? context_.platform.process.generate_random() | 1U : 0;
    const SegmentId compacted_id = compute_compacted_id(*segment, retention, nonce);
    store_.set_compaction_output(compacted_id);
    return compact_segment(context_.platform.disk, *segment, retention, nonce,
                           std::bind_front(&Pruner::finish_compaction, this, *segment, compacted_id));
  }
  is_in_pass_ = false;
  if (std::exchange(has_replaced_segment_, false)) on_replacement_();
  pass_timer_.start(std::exchange(pass_interval_, std::min(2 * pass_interval_, kMaxPassInterval)));
}

void Pruner::finish_compaction(const SegmentIndex& source, const SegmentId& compacted_id,
                               const std::optional<SegmentIndex>& compacted) {
  store_.set_compaction_output(std::nullopt);
  if (compacted && store_.replace_segment(source, *compacted)) {
    has_replaced_segment_ = true;
    first_failure_times_.erase(source.get_id());
    if (requested_compaction_counts_.contains(source.get_id())) ++requested_compaction_counts_[source.get_id()];
  } else {
    store_.remove_unindexed_file(compacted_id);
  }
  if (!compacted && store_.find_segment(source.get_id()) != nullptr &&
      first_failure_times_.emplace(source.get_id(), context_.platform.clock.get_time()).second) {
    context_.log(LogLevel::kWarning, "cannot compact {} yet: a read or a write failed", source.get_file_name());
    on_failure_(source.get_id());
  }
  compact_next_segment();
}

bool Pruner::needs_compaction(const SegmentIndex& segment) const {
  const RetentionState& retention = context_.retention.get_logged_state();
  return count_pruned_bytes(segment, retention) > 0 && has_saved_step(segment, retention);
}

bool Pruner::can_compact(const SegmentIndex& segment) const {
  return is_replaceable(segment) && has_output_space(segment);
}

bool Pruner::is_replaceable(const SegmentIndex& segment) const {
  // A writer's next records refer to the chunks of its newest ones by their offsets.
  const bool is_in_use = context_.find_member(segment.get_id().writer) != nullptr &&
                         std::ranges::max(segment.get_batches(), {}, &BatchLocation::step).step >=
                             std::min(context_.committed_step, context_.durable_step);
  const bool has_recent_drop = std::ranges::any_of(segment.get_batches(), [&](const BatchLocation& batch) {
    return batch.step >= store_.get_deletion_limit() && context_.retention.get_logged_state().is_dropped(batch.step);
  });
  return !is_in_use && !has_recent_drop && !store_.has_recomputation_base(segment);
}

bool Pruner::has_output_space(const SegmentIndex& segment) const {
  const std::uint64_t kept_bytes = segment.get_batches().back().get_end_offset() -
                                   count_pruned_bytes(segment, context_.retention.get_logged_state());
  return kept_bytes + kBatchTargetBytes < context_.platform.disk.get_free_bytes();
}

}  // namespace nudge
