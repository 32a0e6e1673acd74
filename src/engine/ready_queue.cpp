#include "engine/ready_queue.h"

#include <algorithm>

namespace nudge {

void ReadyQueue::push_compute_task(Activation& activation, TaskIndex task, std::uint32_t order,
                                   float estimated_seconds) {
  push_count_ = std::max(push_count_ + 1, 1U);
  remove_compute_task(activation, task);
  activation.tasks[task].queue_entry = push_count_;
  activation.tasks[task].estimated_seconds = estimated_seconds;
  ready_seconds_ += estimated_seconds;
  ++ready_task_count_;
  if (!has_priorities_) order = 0;
  compute_tasks_.push_back({get_priority(activation, task),
                            std::uint64_t{order} << 32U | push_count_,
                            {&activation, activation.serial, task, estimated_seconds}});
  std::push_heap(compute_tasks_.begin(), compute_tasks_.end(), RunsLater{});
}

bool ReadyQueue::has_task_before(Step step) const {
  return !compute_tasks_.empty() && compute_tasks_.front().major_key < (kInteriorPriority | make_stage_key(step, 0));
}

void ReadyQueue::remove_compute_task(Activation& activation, TaskIndex task) {
  if (std::exchange(activation.tasks[task].queue_entry, 0) == 0) return;
  ready_seconds_ = --ready_task_count_ == 0 ? 0 : ready_seconds_ - activation.tasks[task].estimated_seconds;
}

TaskPriority ReadyQueue::get_priority(const Activation& activation, TaskIndex task) const {
  const bool is_urgent = has_priorities_ && activation.tasks[task].unblocks_remote_send;
  return (is_urgent ? 0 : kInteriorPriority) | get_stage_key(activation);
}

std::optional<TaskPriority> ReadyQueue::find_next_priority() {
  for (; !compute_tasks_.empty(); compute_tasks_.pop_back()) {
    if (compute_tasks_.front().is_valid()) return compute_tasks_.front().major_key;
    std::pop_heap(compute_tasks_.begin(), compute_tasks_.end(), RunsLater{});
  }
  ready_task_count_ = 0;
  ready_seconds_ = 0;
  return std::nullopt;
}

bool ReadyQueue::ComputeTask::is_valid() const {
  const auto& tasks = work.activation->tasks;
  return work.serial == work.activation->serial && work.task < tasks.size() &&
         tasks[work.task].queue_entry == static_cast<std::uint32_t>(minor_key);
}

void ReadyQueue::pop_compute_tasks(std::size_t max_count, float max_seconds, std::vector<ReadyWork>& batch) {
  while (batch.empty() && !compute_tasks_.empty()) {
    // The activations are read only in a second pass, so that their cache misses overlap.
    candidates_.clear();
    float seconds = compute_tasks_.front().work.estimated_seconds;
    do {
      std::pop_heap(compute_tasks_.begin(), compute_tasks_.end(), RunsLater{});
      candidates_.emplace_back(compute_tasks_.back()).work.activation->prefetch_scheduling_state();
      compute_tasks_.pop_back();
      if (compute_tasks_.empty() || compute_tasks_.front().major_key != candidates_.front().major_key) break;
      seconds += compute_tasks_.front().work.estimated_seconds;
    } while (candidates_.size() < max_count && seconds <= max_seconds);

    for (const ComputeTask& candidate : candidates_) {
      if (!candidate.is_valid()) continue;
      remove_compute_task(*candidate.work.activation, candidate.work.task);
      batch.push_back(candidate.work);
    }
  }
}

}  // namespace nudge
