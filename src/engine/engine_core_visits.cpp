// Activations going to workers for a visit, and coming back.
#include <algorithm>

#include "engine/engine_core.h"

namespace nudge {
namespace {

/// Hashing or packing this much takes some tens of microseconds. Larger patches are better spread over the workers.
constexpr std::uint64_t kMaxShortBatchBytes = 256 << 10;
/// Less work is not worth another worker's wake-up.
constexpr Duration kMinComputeTime = VisitBatch::kComputeTime / 4;
/// A new patch with many stages, as in a solver, runs inline once it has run this many tasks and is light.
constexpr std::uint64_t kClassifiedTaskCount = 32;

}  // namespace

void EngineCore::queue_visit(WorkerState& worker, Activation& activation, bool is_interrupted) {
  // The end of the current visit looks for new inputs.
  if (activation.phase == Activation::Phase::kVisited) return;
  const std::uint8_t list_index = is_interrupted ? VisitQueue::kInterruptedList : VisitQueue::select_list(activation);
  if (list_index == activation.list_index) return;
  if (activation.list_index == Activation::kNotQueued) {
    ++worker.new_job_count;
    if (!activation.runs_inline) activation.queued_interior_time = get_interior_time();
  }
  queues_.lock_queue(activation.worker_index)->visits.push_visit(activation, list_index);
}

bool EngineCore::has_short_visits(const WorkerState& worker) const {
  return queues_.has_work(worker.index, WorkerQueues::kStartVisit) ||
         queues_.find_queue(worker.index, WorkerQueues::kReleased | WorkerQueues::kShortVisit);
}

bool EngineCore::assign_short_visits(WorkerState& worker, VisitBatch& batch) {
  if (queues_.has_work(worker.index, WorkerQueues::kReleased)) resume_activations(worker, worker.index);
  while (true) {
    const auto index = queues_.find_queue(worker.index, WorkerQueues::kReleased | WorkerQueues::kShortVisit);
    const bool has_short_visit = index && queues_.has_work(*index, WorkerQueues::kShortVisit);
    if (has_short_visit && assign_visits(worker, batch, *index, VisitKind::kShort)) return true;
    if (queues_.has_work(worker.index, WorkerQueues::kStartVisit) &&
        assign_visits(worker, batch, worker.index, VisitKind::kStart))
      return true;
    if (!index) return false;
    // The owner of the queue was woken for its released activations, unless it is in a long task.
    if (!has_short_visit && queues_.has_work(worker.index, WorkerQueues::kComputeVisit)) return false;
    if (!has_short_visit) resume_activations(worker, *index);
  }
}

bool EngineCore::assign_compute_visits(WorkerState& worker, VisitBatch& batch) {
  std::optional<std::size_t> index = worker.index;
  for (; index; index = queues_.find_longest_visit_queue(worker.index)) {
    if (queues_.has_work(*index, WorkerQueues::kStartVisit) && assign_visits(worker, batch, *index, VisitKind::kStart))
      return true;
    if (queues_.has_work(*index, WorkerQueues::kComputeVisit) &&
        assign_visits(worker, batch, *index, VisitKind::kCompute))
      return true;
  }
  return false;
}

bool EngineCore::assign_visits(WorkerState& worker, VisitBatch& batch, std::size_t queue_index, VisitKind kind) {
  std::vector<Activation*>& activations = worker.popped_visits;
  activations.clear();
  {
    // Neither `size_bytes` nor `visit_time` of an activation changes while it is queued.
    const auto queue = queues_.lock_queue(queue_index);
    const std::size_t queued_count = queue->visits.count_visits(kind);
    const std::size_t taker_count = std::min(
        worker_count_, idle_worker_count_.load(std::memory_order_relaxed) + (queue_index == worker.index ? 1 : 2));
    const std::size_t worker_share = (queued_count + taker_count - 1) / taker_count;
    std::uint64_t size_bytes = 0;
    Duration expected_time{};
    const auto has_capacity = [&] {
      if (kind != VisitKind::kCompute) return size_bytes < kMaxShortBatchBytes;
      return expected_time < (activations.size() < worker_share ? VisitBatch::kComputeTime : kMinComputeTime);
    };
    while (activations.size() < std::min(queued_count, VisitBatch::kMaxVisitCount) && has_capacity()) {
      const Activation& activation = *activations.emplace_back(queue->visits.pop_visit(kind));
      size_bytes += activation.size_bytes;
      expected_time += activation.visit_time;
    }
  }
  if (activations.empty()) return false;
  batch.begin_batch(kind == VisitKind::kCompute);
  for (Activation* activation : activations) {
    const std::lock_guard guard(activation->lock);
    assign_visit(batch, *activation);
  }
  return true;
}

void EngineCore::assign_visit(VisitBatch& batch, Activation& activation) {
  activation.phase = Activation::Phase::kVisited;
  activation.list_index = Activation::kNotQueued;
  Visit& visit = batch.add_visit(activation);
  activation.mailbox.take_messages(visit.messages);
  if (!activation.runs_inline) {
    visit.finished_tasks.swap(activation.finished_tasks);
    activation.measurements.merge_measurements(std::exchange(activation.finished_measurements, {}));
  }
  for (const ReductionKey key : activation.awaited_keys) {
    if (batch.find_reduction(key) != nullptr) continue;
    if (const ResolvedReduction* result = results_.find_result(key)) batch.add_reduction(*result);
  }
  const Step step = activation.id.step;
  Step max_step = step;
  if (activation.runs_inline && !activation.needs_ready_queue) {
    // A visit finishes up to two steps, and begins the next.
    constexpr std::uint64_t kMaxNewStepsPerVisit = 3;
    max_step = std::max(step, std::min({activation.last_step, limits_.open_step,
                                        limits_.sampled_step >= step ? limits_.sampled_step : kMaxStep,
                                        computed_step_.load(std::memory_order_relaxed) + kMaxNewStepsPerVisit}));
  }
  const auto limit = queries_.find_visit_limit(step, max_step);
  raise_value(reserved_step_, limit.last_step);
  visit.last_step = limit.last_step;
  visit.record_context = limit.record_context;
  visit.is_last_step_stored = limit.is_last_step_stored;
}

void EngineCore::finish_visits(WorkerState& worker, VisitBatch& batch) {
  VisitBatch::Results& results = batch.get_results();
  for (const KernelTimes::Entry& entry : results.kernel_times.get_entries()) {
    worker.counters.kernel_times.add_tasks(entry);
    worker.ledger->queued_tasks.inline_cpu_time += entry.cpu_time;
  }
  worker.counters.reexecuted_task_count += results.reexecuted_task_count;
  worker.ledger->add_step_work(results.step_work);
  const auto replayed_count = std::ranges::count_if(batch.get_visits(), [](const Visit& visit) {
    return visit.first_stage.step <= visit.activation->last_repeated_step;
  });
  worker.ledger->has_replayed_visits |= replayed_count > 0;
  if (!batch.may_compute()) worker.ledger->late_visit_count += replayed_count;
  if (batch.may_compute()) {
    worker.newest_light_step = results.newest_stage.step;
    const StagePosition newest_stage = get_newest_stage();
    worker.ledger->late_visit_count += std::ranges::count_if(
        batch.get_visits(), [newest_stage](const Visit& visit) { return visit.first_stage < newest_stage; });
    begin_node_stage(worker, results.newest_stage);
  }

  for (const SentMessage& sent : results.messages) sent.sender->is_on_border = false;
  send_messages(worker, results.messages);
  for (Visit& visit : batch.get_visits()) {
    const std::lock_guard guard(visit.activation->lock);
    finish_visit(worker, visit);
  }
  end_bookkeeping(worker);
}

void EngineCore::finish_visit(WorkerState& worker, Visit& visit) {
  Activation& activation = *visit.activation;
  if (!apply_continued_steps(worker, visit))
    visit.error = describe_duplicate_id({activation.id.patch, activation.id.step + 1});
  if (std::optional<std::string> error = std::exchange(visit.error, std::nullopt)) {
    // The activation stays unfinished, so its step cannot commit.
    worker.ledger->failures.push_back({activation.id.step, std::move(*error)});
    return visit.messages.clear();
  }
  if (visit.finished_step || !activation.execution.has_stage()) {
    activation.mailbox.begin_wait({}, visit.messages);
    erase_all(activation.awaited_keys);
    if (visit.finished_step) return finish_step(worker, visit);
    // The batch had reached its limit of output bytes.
    activation.phase = Activation::Phase::kQueued;
    return queue_visit(worker, activation);
  }

  activation.phase = Activation::Phase::kInStage;
  activation.port_count = static_cast<std::uint32_t>(activation.execution.get_graph().get_receives().size());
  activation.mailbox.begin_wait(visit.message_wait, visit.messages);
  activation.max_port_count = std::max(activation.max_port_count, activation.port_count);
  activation.searched_port_count = 0;
  if (has_backlog_.load(std::memory_order_relaxed))
    worker.ledger->backlog_readers.push_back({&activation, activation.serial});
  bool has_new_input = await_reductions(worker, visit) || activation.mailbox.is_wait_over();
  if (activation.is_unclassified && visit.has_begun_stage &&
      activation.measurements.work.task_count >= kClassifiedTaskCount && activation.measurements.is_light()) {
    classify_activation(activation);
    worker.cost_model.finish_step(activation.cost);
    erase_all(activation.tasks);
  }
  if (activation.runs_inline) {
    if (visit.cpu_time > Duration{}) activation.visit_time = visit.cpu_time;
    if (!visit.compute_tasks.empty()) return queue_visit(worker, activation, true);
  } else {
    if (visit.has_begun_stage) classify_tasks(worker, activation);
    std::ranges::sort(visit.compute_tasks);
    for (const TaskIndex task : visit.compute_tasks)
      queue_new_task(worker, activation, task, activation.queued_interior_time);
    has_new_input |= !activation.finished_tasks.empty();
  }
  if (has_new_input) queue_visit(worker, activation);
}

void EngineCore::finish_step(WorkerState& worker, Visit& visit) {
  Activation& activation = *visit.activation;
  FinishedStep& finished = *visit.finished_step;
  WorkerLedger& ledger = *worker.ledger;
  if (!activation.runs_inline) worker.cost_model.finish_step(activation.cost);
  update_load(worker, activation, activation.measurements.work.task_cpu_time);
  const auto [patch, step] = activation.id;
  if (!finished.end.continues || !finished.end.spawned.empty() || finished.end.mark == StepMark::kEnd ||
      step >= std::min(activation.last_step, limits_.final_step) || is_remote(worker, {patch, step + 1})) {
    ledger.finished_steps.emplace_back(&activation, std::move(finished));
    return;
  }
  Hash128 record_hash;
  if (!finished.records.empty()) {
    ledger.step_work[step].output.add_activation(activation);
    finished.set_chunk_generation(activation, visit.record_context->get_chunk_generation());
    activation.load.add_record(finished.records.back());
    activation.uncommitted_reductions.clear();
    record_hash = finished.records.back().hash;
    ledger.add_record(std::move(finished.records.back()));
  }
  if (step == limits_.sampled_step)
    ledger.samples.push_back({step, activation.load, activation.create_sample(activation.execution.get_state())});
  advance_activation(worker, activation, record_hash);
}

bool EngineCore::apply_continued_steps(WorkerState& worker, Visit& visit) {
  Activation& activation = *visit.activation;
  auto contribution = visit.contributions.begin();
  for (auto task_time = visit.continued_step_times.begin();; ++task_time) {
    for (; contribution != visit.contributions.end() && contribution->key.step == activation.id.step; ++contribution) {
      add_contribution(worker, activation, *contribution);
    }
    if (task_time == visit.continued_step_times.end()) return true;
    if (activation.id.step == activation.last_step) return false;
    update_load(worker, activation, *task_time);
    table_.advance_step(activation, activation.token, {}, worker.count_changes);
    update_worker_index(activation);
  }
}

}  // namespace nudge
