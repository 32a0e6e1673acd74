// The tasks and inputs of live activations.
#include <algorithm>

#include "engine/engine.h"
#include "engine/reduction_inputs.h"
#include "graph/task_transfer.h"

namespace nudge {
namespace {

/// Bounds the size of the counters, which every node reports.
constexpr std::size_t kMaxKernelNameCount = 64;

}  // namespace

void Engine::begin_stage(Activation& activation) {
  task_identities_.clear();
  compute_tasks_.clear();
  const std::span<const StageGraph::Task> tasks = activation.execution.get_graph().get_tasks();
  for (TaskIndex task = 0; task < tasks.size(); ++task) {
    if (tasks[task].kind != TaskKind::kCompute) continue;
    task_identities_.push_back({tasks[task].kernel, tasks[task].argument});
    compute_tasks_.push_back(task);
  }
  cost_model_.begin_stage(activation.cost, task_identities_,
                          count_transfer_bytes(activation.execution, compute_tasks_));
  activation.update_neighbors();
  enter_stage(activation);
}

void Engine::start_task(Activation& activation, TaskIndex task) {
  ++activation.running_task_count;
  const Activation::TaskState& state = activation.tasks[task];
  if (state.unblocks_remote_send)
    context_.counters.halo_task_wait.add_sample(interior_time_ - state.ready_interior_time);
  if (!state.is_compute) return;
  router_.begin_stage({activation.id.step, activation.execution.get_stage_info().stage_index});
}

void Engine::cancel_compute_task(Activation& activation, TaskIndex task) {
  --activation.running_task_count;
  queue_compute_task(activation, task);
}

void Engine::prefetch_destinations(const TaskOutputs& outputs) const {
  for (const PatchMessage& message : outputs.messages) {
    if (const Activation* destination = table_.find_live(message.destination)) {
      prefetch_object(destination->phase);
      destination->execution.prefetch_inputs();
    }
  }
}

void Engine::finish_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  --activation.running_task_count;
  if (activation.tasks[task].is_compute) {
    if (!activation.tasks[task].unblocks_remote_send) {
      interior_time_ += cpu_time / context_.platform.executor.get_worker_count();
    }
    count_tasks({activation.execution.get_graph().get_tasks()[task].kernel, 1, cpu_time});
  }
  complete_task(activation, task, outputs, cpu_time);
}

void Engine::lend_task(Activation& activation, TaskIndex task) {
  NUDGE_CHECK(activation.tasks[task].queue_entry != 0);
  queue_.remove_compute_task(activation, task);
}

void Engine::finish_lent_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  NUDGE_CHECK(activation.execution.is_task_ready(task) && activation.tasks[task].queue_entry == 0);
  complete_task(activation, task, outputs, cpu_time);
  schedule_deferred_calls();
}

void Engine::complete_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time) {
  if (activation.tasks[task].is_compute) {
    if (cost_model_.finish_task(activation.id.patch, activation.cost, activation.tasks[task].compute_index, cpu_time)) {
      for (TaskIndex other = 0; other < activation.tasks.size(); ++other) {
        if (activation.tasks[other].queue_entry != 0) queue_compute_task(activation, other);
      }
    }
    activation.add_task_time(cpu_time);
    context_.counters.tasks_reexecuted += activation.id.step <= activation.last_repeated_step ? 1 : 0;
  }
  activation.execution.complete_task(task, ready_tasks_);
  queue_ready_tasks(activation);

  // A neighbor's tasks probably await the same open reduction, so its halos can wait for a larger batch.
  const bool is_deferrable = !outputs.messages.empty() && activation.execution.is_awaiting_reduction();
  for (PatchMessage& message : outputs.messages) {
    activation.count_sent_message(message);
    send_message(std::move(message), is_deferrable);
  }
  for (Contribution& contribution : outputs.contributions) add_contribution(activation, std::move(contribution));
  if (activation.execution.is_stage_done()) queue_advance(activation);
}

void Engine::count_tasks(const KernelTimes::Entry& tasks) {
  NodeCounters& counters = context_.counters;
  counters.tasks_executed += tasks.task_count;
  counters.task_cpu_time += tasks.cpu_time;
  KernelTime<Duration>*& counter = kernel_counters_[tasks.kernel];
  if (counter == nullptr) {
    const std::string name = context_.application.get_kernel_name(tasks.kernel);
    const bool is_listed = counters.kernel_times.size() < kMaxKernelNameCount || counters.kernel_times.contains(name);
    counter = &counters.kernel_times[is_listed ? name : "(other)"];
  }
  counter->task_count += tasks.task_count;
  counter->cpu_time += tasks.cpu_time;
}

void Engine::send_message(PatchMessage message, bool is_deferrable) {
  const Step step = message.destination.step;
  const AppliedWork work{.remote_halo_bytes = message.payload.size()};
  if (router_.send_message(std::move(message), is_deferrable)) window_.add_work(step, work);
}

void Engine::add_contribution(Activation& activation, Contribution contribution) {
  reducer_.add_contribution(contribution, activation.token);
  table_.count_contribution(contribution.key);
  // In a new epoch, the reducer spreads the known results instead.
  std::erase_if(activation.contributions, [this](const Contribution& earlier) {
    return earlier.lifetime == Lifetime::kStep && reducer_.find_result(earlier.key) != nullptr;
  });
  activation.contributions.push_back(std::move(contribution));
  schedule_deferred_calls();
}

void Engine::enter_stage(Activation& activation) {
  PatchExecution& execution = activation.execution;
  activation.phase = Activation::Phase::kInStage;
  classify_tasks(activation);
  try {
    std::erase_if(activation.inbox,
                  [&](const auto& message) { return execution.deliver_message(message, ready_tasks_); });
  } catch (const Error& error) {
    fail_step(activation.id.step, error.what());
  }
  fill_reductions(activation);
  ready_tasks_.clear();
  for (TaskIndex task = 0; task < activation.tasks.size(); ++task) {
    if (execution.is_task_ready(task)) queue_task(activation, task);
  }
  if (execution.is_stage_done()) queue_advance(activation);
}

void Engine::classify_tasks(Activation& activation) {
  const StageGraph& graph = activation.execution.get_graph();
  auto& tasks = activation.tasks;
  tasks.resize(graph.get_tasks().size());
  std::uint32_t compute_count = 0;
  for (TaskIndex task = 0; task < tasks.size(); ++task) {
    const bool is_compute = graph.get_tasks()[task].kind == TaskKind::kCompute;
    tasks[task] = {.compute_index = is_compute ? compute_count++ : 0, .is_compute = is_compute};
  }
  if (graph.get_sends().empty()) return;

  bool is_on_border = false;
  for (const StageGraph::Port& port : graph.get_sends()) {
    if (tasks[port.task].unblocks_remote_send || port.peer == activation.id.patch) continue;
    if (!router_.is_remote({port.peer, activation.id.step})) continue;
    tasks[port.task].unblocks_remote_send = true;
    is_on_border = true;
  }
  for (auto task = static_cast<TaskIndex>(tasks.size()); is_on_border && task-- > 0;) {
    graph.visit_successors(
        task, [&](TaskIndex successor) { tasks[task].unblocks_remote_send |= tasks[successor].unblocks_remote_send; });
  }
}

void Engine::queue_task(Activation& activation, TaskIndex task) {
  Activation::TaskState& state = activation.tasks[task];
  state.ready_interior_time = interior_time_;
  wake_worker();
  if (!state.is_compute) return queue_.push_short_job(activation, task);

  queue_compute_task(activation, task);
  lender_->on_task_ready(activation, task);
}

void Engine::queue_compute_task(Activation& activation, TaskIndex task) {
  const std::uint32_t index = activation.tasks[task].compute_index;
  queue_.push_compute_task(activation, task, cost_model_.get_task_order(activation.id.patch, activation.cost, index),
                           cost_model_.estimate_stage_task_seconds(activation.cost, index));
}

void Engine::queue_ready_tasks(Activation& activation) {
  for (const TaskIndex task : ready_tasks_) queue_task(activation, task);
  ready_tasks_.clear();
}

void Engine::queue_advance(Activation& activation) {
  activation.phase = Activation::Phase::kQueued;
  queue_.push_short_job(activation, ReadyWork::kAdvance);
  wake_worker();
}

bool Engine::deliver_message(PatchMessage& message) {
  Activation* activation = table_.find_live(message.destination);
  // A new epoch repeats the messages to finished activations, which drop them.
  if (activation == nullptr)
    return shards_.deliver_message(message) || table_.find_admitted(message.destination) != nullptr;
  try {
    if (activation->phase != Activation::Phase::kInStage ||
        !activation->execution.deliver_message(message, ready_tasks_)) {
      activation->inbox.push_back(std::move(message));
    }
  } catch (const Error& error) {
    fail_step(activation->id.step, error.what());
  }
  queue_ready_tasks(*activation);
  return true;
}

void Engine::deliver_results() {
  std::erase_if(reduction_waiters_, [this](const auto& entry) {
    const ResolvedReduction* result = reducer_.find_result(entry.first);
    if (result == nullptr) return false;
    for (Activation* waiter : entry.second) {
      deliver_result(waiter->execution, *result, ready_tasks_);
      queue_ready_tasks(*waiter);
    }
    return true;
  });
  shards_.deliver_results();
  router_.flush_all();
  schedule_deferred_calls();
}

void Engine::fill_reductions(Activation& activation) {
  visit_missing_reductions(activation.execution, [&](ReductionKey key) {
    const ResolvedReduction* result = reducer_.find_result(key);
    if (result == nullptr) return reduction_waiters_[key].push_back(&activation);
    deliver_result(activation.execution, *result, ready_tasks_);
  });
}

}  // namespace nudge
