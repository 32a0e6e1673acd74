// What the workers report: their ledgers go to the router, the reducer, storage and the lender.
#include <algorithm>

#include "engine/engine.h"
#include "platform/node_lock_check.h"

namespace nudge {
namespace {

/// Light patches are in several stages at once, so peers may need the halos of an older stage long before this node
/// begins a new one. Those leave in this many parts per stage. See journal/visits.md.
constexpr std::size_t kLateFlushesPerStage = 4;

}  // namespace

void Engine::apply_ledger(WorkerState& worker) {
  take_ledger(worker);
  if (has_unreported_progress_) collect_finished_steps();
  if (std::exchange(announced_step_, context_.counters.computed_step) != context_.counters.computed_step)
    lender_->on_computed_step();
  limit_unspilled_bytes();
  core_.open_steps({window_.get_limit(), sampler_.get_step(), window_.get_final_step()});
  if (!std::exchange(has_unreported_progress_, false)) return;
  reducer_.forward_partials();
  report_progress();
}

void Engine::collect_ledgers() {
  for (WorkerState& worker : core_.get_workers().get_all()) take_ledger(worker);
}

Step Engine::collect_finished_steps() {
  while (true) {
    // A worker fills its ledger before it changes the counts, and holds its lock for both.
    const auto [oldest_step, version] = get_table().get_counts().get_progress();
    if (std::exchange(collected_version_, version) == version) return oldest_step;
    collect_ledgers();
  }
}

void Engine::take_ledger(WorkerState& worker) {
  check_node_lock();
  // Nothing that a ledger goes to may report a step as finished, since a part of the step would be missing.
  std::unique_ptr<WorkerLedger> ledger = std::move(spare_ledger_);
  NUDGE_CHECK(ledger != nullptr);
  core_.get_workers().access_worker(worker, [&] {
    ledger.swap(worker.ledger);
    core_.merge_counters(worker);
  });
  has_unreported_progress_ |= ledger->has_progress || !ledger->step_work.empty() || !ledger->partials.empty() ||
                              !ledger->large_contributions.empty();
  router_.reserve_step(core_.get_reserved_step());
  apply_outputs(*ledger);
  apply_finished_steps(*ledger);
  for (PatchRecord& record : ledger->records) context_.storage.write_record(std::move(record));

  for (const ReductionKey key : ledger->awaited_keys) awaited_key_ = std::max(awaited_key_, key);
  if (std::ranges::any_of(ledger->awaited_keys, [this](ReductionKey key) { return reducer_.has_result(key); }))
    core_.deliver_results();
  for (const ActivationReference reader : ledger->backlog_readers) {
    if (core_.take_backlog_messages(reader)) continue;
    backlog_readers_.push_back(reader);
    backlog_timer_.start_unless_pending(Duration::zero());
  }
  if (!ledger->backlog_readers.empty()) core_.set_backlog(router_.has_backlog());
  lender_->on_tasks(ledger->queued_tasks);
  unflushed_late_visit_count_ += ledger->late_visit_count;
  has_unflushed_replay_ |= ledger->has_replayed_visits;
  ledger->clear();
  spare_ledger_ = std::move(ledger);
}

void Engine::apply_outputs(WorkerLedger& ledger) {
  for (const auto& [step, reason] : ledger.failures) fail_step(step, reason);
  for (const auto& [step, work] : ledger.step_work) window_.add_step_work(step, work);
  for (const auto& [key, partial] : ledger.partials) reducer_.add_partial(partial);
  for (const auto& [contribution, token] : ledger.large_contributions) {
    reducer_.add_contribution(contribution, token);
    const std::uint64_t size_bytes = contribution.values.size() * sizeof(double);
    if (get_table().get_contribution_bytes(contribution.key.round) != size_bytes)
      core_.get_table().set_contribution_bytes(core_.enter_safe_point(), contribution.key.round, size_bytes);
  }
  for (MessageGroup& group : ledger.message_groups) {
    window_.add_remote_bytes(group.step, group.payload_bytes);
    router_.send_group(std::move(group));
  }
  for (PatchMessage& message : ledger.messages) router_.receive_message(std::move(message));
  for (auto& [step, load, successor] : ledger.samples) {
    if (step == sampler_.get_step()) sampler_.add_activation(load, {&successor, 1});
  }
}

void Engine::wake_workers(WorkerState& worker, std::size_t own_job_count) {
  if (worker.new_job_count <= own_job_count) return;
  const std::size_t new_job_count = std::exchange(worker.new_job_count, own_job_count) - own_job_count;
  const std::size_t idle_count = core_.get_idle_worker_count();
  if (idle_count == 0) return;
  const std::size_t queued_count = core_.count_queued_jobs();
  for (auto count = std::min({new_job_count, idle_count, queued_count - std::min(queued_count, own_job_count)});
       count > 0; --count)
    context_.platform.executor.wake_worker();
}

void Engine::flush_messages(WorkerState& worker, bool is_packing) {
  check_node_lock();
  const bool has_idle_worker = core_.get_idle_worker_count() > 0;
  router_.set_idle(has_idle_worker);
  router_.set_open_reduction(reducer_.has_open_contributions());
  router_.begin_stage(core_.get_newest_stage());
  worker.owes_flush = is_packing;
  if (is_packing) return;
  // In a replay, the node's own patches wait in its newest step, and only the inherited ones run.
  const std::size_t visit_count = has_unflushed_replay_
                                      ? get_table().get_counts().count_live_before(core_.get_newest_stage().step)
                                      : get_table().get_live().size();
  if (!has_idle_worker && kLateFlushesPerStage * unflushed_late_visit_count_ < visit_count) return router_.flush();
  unflushed_late_visit_count_ = 0;
  has_unflushed_replay_ = false;
  router_.flush_all();
}

}  // namespace nudge
