// The compute tasks that pass through the ready queue.
#include <algorithm>

#include "engine/engine_core.h"

namespace nudge {
namespace {

/// Bounds the size of the counters, which every node reports.
constexpr std::size_t kMaxKernelNameCount = 64;

}  // namespace

void EngineCore::classify_tasks(Activation& activation) {
  const StageGraph& graph = activation.execution.get_graph();
  auto& tasks = activation.tasks;
  tasks.resize(graph.get_tasks().size());
  task_identities_.clear();
  compute_tasks_.clear();
  for (TaskIndex task = 0; task < tasks.size(); ++task) {
    const StageGraph::Task& spec = graph.get_tasks()[task];
    tasks[task] = {};
    if (spec.kind != TaskKind::kCompute) continue;
    tasks[task] = {.compute_index = static_cast<std::uint32_t>(compute_tasks_.size()), .is_compute = true};
    task_identities_.push_back({spec.kernel, spec.argument});
    compute_tasks_.push_back(task);
  }
  cost_model_.begin_stage(activation.cost, task_identities_, table_.count_loan_bytes(activation, compute_tasks_));
  if (compute_tasks_.empty()) return;
  // One worker finishes its stage at the same time in any order.
  if (worker_count_ > 1) estimate_chains(activation);

  bool is_on_border = false;
  for (const StageGraph::Port& port : graph.get_sends()) {
    if (tasks[port.task].unblocks_remote_send || activation.execution.is_task_done(port.task)) continue;
    if (port.peer == activation.id.patch || !queries_.is_remote({port.peer, activation.id.step})) continue;
    is_on_border = tasks[port.task].unblocks_remote_send = true;
  }
  for (auto task = static_cast<TaskIndex>(tasks.size()); is_on_border && task-- > 0;) {
    graph.visit_successors(
        task, [&](TaskIndex successor) { tasks[task].unblocks_remote_send |= tasks[successor].unblocks_remote_send; });
  }
}

void EngineCore::estimate_chains(Activation& activation) {
  table_.set_stage_seconds(activation, activation.cost.stage_seconds);
  auto& tasks = activation.tasks;
  for (auto task = static_cast<TaskIndex>(tasks.size()); task-- > 0;) {
    activation.execution.get_graph().visit_successors(task, [&](TaskIndex index) {
      const Activation::TaskState& successor = tasks[index];
      const float seconds =
          successor.is_compute ? cost_model_.estimate_stage_task_seconds(activation.cost, successor.compute_index) : 0;
      tasks[task].successor_seconds = std::max(tasks[task].successor_seconds, seconds + successor.successor_seconds);
    });
  }
}

std::uint32_t EngineCore::get_task_order(const Activation& activation, TaskIndex task, float seconds) const {
  const Activation::TaskState& state = activation.tasks[task];
  const float chain_seconds = seconds + state.successor_seconds;
  // A shorter chain could keep a worker from the probes, which find the unpredicted ones. See journal/long-chains.md.
  const double worker_seconds = table_.get_stage_seconds() / static_cast<double>(worker_count_);
  return worker_count_ > 1 && chain_seconds > worker_seconds
             ? CostModel::get_long_chain_order(chain_seconds)
             : cost_model_.get_task_order(activation.id.patch, activation.cost, state.compute_index);
}

void EngineCore::queue_new_task(Activation& activation, TaskIndex task, Duration ready_interior_time) {
  activation.tasks[task].ready_interior_time = ready_interior_time;
  queue_task(activation, task);
  effects_.ready_tasks.emplace_back(&activation, task);
}

void EngineCore::queue_task(Activation& activation, TaskIndex task) {
  const float seconds = cost_model_.estimate_stage_task_seconds(activation.cost, activation.tasks[task].compute_index);
  ++new_job_count_;
  queue_.push_compute_task(activation, task, get_task_order(activation, task, seconds), seconds);
}

void EngineCore::start_task(Activation& activation, TaskIndex task) {
  ++activation.running_task_count;
  const Activation::TaskState& state = activation.tasks[task];
  if (state.unblocks_remote_send) counters_.halo_task_wait.add_sample(interior_time_ - state.ready_interior_time);
  effects_.newest_stage =
      std::max(effects_.newest_stage, {activation.id.step, activation.execution.get_stage_info().stage_index});
}

void EngineCore::cancel_task(Activation& activation, TaskIndex task) {
  --activation.running_task_count;
  queue_task(activation, task);
}

void EngineCore::finish_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  --activation.running_task_count;
  if (!activation.tasks[task].unblocks_remote_send) interior_time_ += cpu_time / worker_count_;
  count_tasks({activation.execution.get_graph().get_tasks()[task].kernel, 1, cpu_time});
  complete_task(activation, task, outputs, cpu_time);
}

void EngineCore::lend_task(Activation& activation, TaskIndex task) {
  NUDGE_CHECK(activation.tasks[task].queue_entry != 0);
  queue_.remove_compute_task(activation, task);
  ++lent_task_count_;
}

void EngineCore::requeue_lent_task(Activation& activation, TaskIndex task) {
  --lent_task_count_;
  queue_new_task(activation, task, interior_time_);
}

void EngineCore::finish_lent_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  NUDGE_CHECK(activation.execution.is_task_ready(task) && activation.tasks[task].queue_entry == 0);
  --lent_task_count_;
  complete_task(activation, task, outputs, cpu_time);
}

void EngineCore::complete_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  if (cost_model_.finish_task(activation.id.patch, activation.cost, activation.tasks[task].compute_index, cpu_time)) {
    for (TaskIndex other = 0; other < activation.tasks.size(); ++other) {
      if (activation.tasks[other].queue_entry != 0) queue_task(activation, other);
    }
  }
  counters_.tasks_reexecuted += activation.id.step <= activation.last_repeated_step ? 1 : 0;
  activation.finished_measurements.add_task_time(cpu_time);
  activation.finished_measurements.add_messages(outputs.messages);
  activation.finished_tasks.push_back(task);
  queue_visit(activation);

  const auto is_open = [this](ReductionKey key) { return queries_.find_result(key) == nullptr; };
  const bool is_deferrable = !outputs.messages.empty() && std::ranges::any_of(activation.awaited_keys, is_open);
  task_messages_.clear();
  for (PatchMessage& message : outputs.messages)
    task_messages_.push_back({std::move(message), &activation, is_deferrable});
  send_messages(task_messages_);
  for (Contribution& contribution : outputs.contributions) add_contribution(activation, contribution);
  outputs.messages.clear();
  outputs.contributions.clear();
}

std::optional<Duration> EngineCore::find_mean_task_time(std::uint32_t kernel) const {
  const auto found = kernel_counters_.find(kernel);
  if (found == kernel_counters_.end() || found->second->task_count == 0) return std::nullopt;
  return found->second->cpu_time / static_cast<Duration::rep>(found->second->task_count);
}

void EngineCore::count_tasks(const KernelTimes::Entry& tasks) {
  counters_.tasks_executed += tasks.task_count;
  counters_.task_cpu_time += tasks.cpu_time;
  KernelTime<Duration>*& counter = kernel_counters_[tasks.kernel];
  if (counter == nullptr) {
    const std::string name = application_.get_kernel_name(tasks.kernel);
    const bool is_listed = counters_.kernel_times.size() < kMaxKernelNameCount || counters_.kernel_times.contains(name);
    counter = &counters_.kernel_times[is_listed ? name : "(other)"];
  }
  counter->task_count += tasks.task_count;
  counter->cpu_time += tasks.cpu_time;
}

}  // namespace nudge
