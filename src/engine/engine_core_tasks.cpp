// The compute tasks that pass through the ready queue.
#include <algorithm>

#include "engine/engine_core.h"
#include "engine/job_batch.h"

namespace nudge {
namespace {

/// A batch takes at most this fraction of a queue. The rest can still be stolen, or be overtaken by more urgent work.
constexpr std::size_t kMinBatchesPerQueue = 4;

}  // namespace

void EngineCore::classify_tasks(WorkerState& worker, Activation& activation) {
  const StageGraph& graph = activation.execution.get_graph();
  auto& tasks = activation.tasks;
  tasks.resize(graph.get_tasks().size());
  worker.task_identities.clear();
  worker.compute_tasks.clear();
  for (TaskIndex task = 0; task < tasks.size(); ++task) {
    const StageGraph::Task& spec = graph.get_tasks()[task];
    tasks[task] = {};
    if (spec.kind != TaskKind::kCompute) continue;
    tasks[task] = {.compute_index = static_cast<std::uint32_t>(worker.compute_tasks.size()), .is_compute = true};
    worker.task_identities.push_back({spec.kernel, spec.argument});
    worker.compute_tasks.push_back(task);
  }
  worker.cost_model.begin_stage(activation.cost, worker.task_identities,
                                table_.count_loan_bytes(activation, worker.compute_tasks));
  if (worker.compute_tasks.empty()) return;
  // One worker finishes its stage at the same time in any order.
  if (worker_count_ > 1) estimate_chains(worker, activation);

  bool is_on_border = false;
  for (const StageGraph::Port& port : graph.get_sends()) {
    if (tasks[port.task].unblocks_remote_send || activation.execution.is_task_done(port.task)) continue;
    if (port.peer == activation.id.patch || !is_remote(worker, {port.peer, activation.id.step})) continue;
    is_on_border = tasks[port.task].unblocks_remote_send = true;
  }
  for (auto task = static_cast<TaskIndex>(tasks.size()); is_on_border && task-- > 0;) {
    graph.visit_successors(
        task, [&](TaskIndex successor) { tasks[task].unblocks_remote_send |= tasks[successor].unblocks_remote_send; });
  }
}

void EngineCore::estimate_chains(WorkerState& worker, Activation& activation) {
  const float stage_seconds = activation.cost.stage_seconds;
  worker.stage_seconds_change += static_cast<double>(stage_seconds) - activation.stage_seconds;
  activation.stage_seconds = stage_seconds;
  auto& tasks = activation.tasks;
  for (auto task = static_cast<TaskIndex>(tasks.size()); task-- > 0;) {
    activation.execution.get_graph().visit_successors(task, [&](TaskIndex index) {
      const Activation::TaskState& successor = tasks[index];
      const float seconds =
          successor.is_compute ? worker.cost_model.estimate_stage_task_seconds(activation.cost, successor.compute_index)
                               : 0;
      tasks[task].successor_seconds = std::max(tasks[task].successor_seconds, seconds + successor.successor_seconds);
    });
  }
}

TaskPriority EngineCore::get_priority(const Activation& activation, TaskIndex task) const {
  const bool is_urgent = has_priorities_ && activation.tasks[task].unblocks_remote_send;
  return (is_urgent ? 0 : kInteriorPriority) | get_stage_key(activation);
}

std::uint32_t EngineCore::get_task_order(const WorkerState& worker, const Activation& activation, TaskIndex task,
                                         float seconds) const {
  if (!has_priorities_) return 0;
  const Activation::TaskState& state = activation.tasks[task];
  const float chain_seconds = seconds + state.successor_seconds;
  // A shorter chain could keep a worker from the probes, which find the unpredicted ones. See journal/long-chains.md.
  const double stage_seconds = table_.get_stage_seconds() + worker.stage_seconds_change;
  return worker_count_ > 1 && chain_seconds > stage_seconds / static_cast<double>(worker_count_)
             ? CostModel::get_long_chain_order(chain_seconds)
             : worker.cost_model.get_task_order(activation.id.patch, activation.cost, state.compute_index);
}

void EngineCore::queue_new_task(WorkerState& worker, Activation& activation, TaskIndex task,
                                Duration ready_interior_time) {
  activation.tasks[task].ready_interior_time = ready_interior_time;
  queue_task(worker, activation, task);
  QueuedTaskTotals& totals = worker.ledger->queued_tasks;
  totals.newest_ready_step = std::max(totals.newest_ready_step, activation.id.step);
  const double seconds = activation.tasks[task].estimated_seconds;
  const auto [base_seconds, seconds_per_byte] = worker.loan_threshold;
  if (seconds > base_seconds + seconds_per_byte * activation.get_task_bytes(task)) totals.lendable_seconds += seconds;
}

void EngineCore::queue_task(WorkerState& worker, Activation& activation, TaskIndex task) {
  const float seconds =
      worker.cost_model.estimate_stage_task_seconds(activation.cost, activation.tasks[task].compute_index);
  const TaskRank rank{get_priority(activation, task), get_task_order(worker, activation, task, seconds)};
  ++worker.new_job_count;
  queues_.lock_queue(activation.worker_index)->tasks.push_compute_task(activation, task, rank, seconds);
}

bool EngineCore::has_task_before_visits(const WorkerState& worker) const {
  const std::optional<WorkerQueues::NextTask> next = queues_.find_next_task();
  return next && next->rank.priority < (kInteriorPriority | make_stage_key(worker.newest_light_step, 0));
}

void EngineCore::pop_tasks(WorkerState& worker, float max_task_seconds, std::vector<ReadyWork>& batch) {
  while (const std::optional<WorkerQueues::NextTask> next = queues_.find_next_task(worker.index)) {
    const auto queue = queues_.lock_queue(next->queue_index);
    ReadyQueue& tasks = queue->tasks;
    if (tasks.get_task_count() == 0) continue;
    if (tasks.get_next_seconds() > max_task_seconds) return;
    const std::size_t max_count =
        worker.cost_model.has_recent_overrun() ? 1 : tasks.get_task_count() / kMinBatchesPerQueue;
    return tasks.pop_compute_tasks(std::min(max_count, JobBatch::kMaxItemCount),
                                   static_cast<float>(to_seconds(JobBatch::kMaxComputeTime)), batch);
  }
}

void EngineCore::start_task(WorkerState& worker, const ReadyWork& work, const std::function<void()>& on_start) {
  Activation& activation = *work.activation;
  const std::lock_guard guard(activation.lock);
  Activation::TaskState& state = activation.tasks[work.task];
  state.queue_entry = 0;
  if (on_start) on_start();
  ++activation.running_task_count;
  if (state.unblocks_remote_send)
    worker.counters.halo_task_wait.add_sample(get_interior_time() - state.ready_interior_time);
  begin_node_stage(worker, {activation.id.step, activation.execution.get_stage_info().stage_index});
}

void EngineCore::cancel_task(WorkerState& worker, const ReadyWork& work) {
  const std::lock_guard guard(work.activation->lock);
  --work.activation->running_task_count;
  queue_task(worker, *work.activation, work.task);
}

void EngineCore::finish_task(WorkerState& worker, const ReadyWork& work, TaskOutputs& outputs, Duration cpu_time) {
  Activation& activation = *work.activation;
  std::unique_lock guard(activation.lock);
  --activation.running_task_count;
  if (!activation.tasks[work.task].unblocks_remote_send) add_interior_time(cpu_time);
  worker.counters.kernel_times.add_tasks({activation.execution.get_graph().get_tasks()[work.task].kernel, 1, cpu_time});
  complete_task(worker, work, outputs, cpu_time, std::move(guard));
}

void EngineCore::lend_task(const SafePoint& /*safe_point*/, Activation& activation, TaskIndex task) {
  NUDGE_CHECK(queues_.lock_queue(activation.worker_index)->tasks.remove_compute_task(activation, task));
  ++lent_task_count_;
}

void EngineCore::requeue_lent_task(Activation& activation, TaskIndex task) {
  const std::lock_guard guard(activation.lock);
  --lent_task_count_;
  queue_new_task(workers_.get_control(), activation, task, get_interior_time());
}

void EngineCore::finish_lent_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  std::unique_lock guard(activation.lock);
  NUDGE_CHECK(activation.execution.is_task_ready(task) && activation.tasks[task].queue_entry == 0);
  --lent_task_count_;
  complete_task(workers_.get_control(), {&activation, task}, outputs, cpu_time, std::move(guard));
  end_bookkeeping(workers_.get_control());
}

void EngineCore::complete_task(WorkerState& worker, const ReadyWork& work, TaskOutputs& outputs, Duration cpu_time,
                               std::unique_lock<PollingLock> guard) {
  Activation& activation = *work.activation;
  const std::uint32_t compute_index = activation.tasks[work.task].compute_index;
  if (worker.cost_model.finish_task(activation.id.patch, activation.cost, compute_index, cpu_time)) {
    for (TaskIndex other = 0; other < activation.tasks.size(); ++other) {
      if (activation.tasks[other].queue_entry != 0) queue_task(worker, activation, other);
    }
  }
  worker.counters.reexecuted_task_count += activation.id.step <= activation.last_repeated_step ? 1 : 0;
  activation.finished_measurements.add_task_time(cpu_time, activation.get_max_short_time(cpu_time));
  activation.finished_measurements.add_messages(outputs.messages);
  activation.finished_tasks.push_back(work.task);
  for (Contribution& contribution : outputs.contributions) add_contribution(worker, activation, contribution);
  const auto is_open = [this](ReductionKey key) { return results_.find_result(key) == nullptr; };
  const bool is_deferrable = !outputs.messages.empty() && std::ranges::any_of(activation.awaited_keys, is_open);
  queue_visit(worker, activation);
  guard.unlock();

  worker.task_messages.clear();
  for (PatchMessage& message : outputs.messages)
    worker.task_messages.push_back({std::move(message), nullptr, is_deferrable});
  send_messages(worker, worker.task_messages);
  outputs.messages.clear();
  outputs.contributions.clear();
}

void EngineCore::set_loan_costs(LoanThreshold threshold, float cheap_seconds_per_byte) {
  const SafePoint safe_point = enter_safe_point();
  for (WorkerState& worker : workers_.get_all()) {
    worker.loan_threshold = threshold;
    worker.cost_model.set_cheap_seconds_per_byte(cheap_seconds_per_byte);
  }
}

}  // namespace nudge
