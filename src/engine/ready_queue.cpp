#include "engine/ready_queue.h"

#include <algorithm>

namespace nudge {

void ReadyQueue::push_compute_task(Activation& activation, TaskIndex task, TaskRank rank, float estimated_seconds) {
  Activation::TaskState& state = activation.tasks[task];
  if (state.queue_entry != 0 && !remove_compute_task(activation, task)) return;
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  push_count_ = std::max(push_count_ + 1, 1U);
  state.queue_entry = push_count_;
  state.queue_slot = free_slots_.back();
  state.estimated_seconds = estimated_seconds;
  free_slots_.pop_back();
  slots_[state.queue_slot] = {{&activation, task, estimated_seconds}, push_count_};
  ready_seconds_ += estimated_seconds;
  heap_.push_back({rank.priority, std::uint64_t{rank.order} << 32U | push_count_, state.queue_slot});
  std::push_heap(heap_.begin(), heap_.end(), RunsLater{});
}

bool ReadyQueue::remove_compute_task(Activation& activation, TaskIndex task) {
  Activation::TaskState& state = activation.tasks[task];
  if (state.queue_entry == 0 || slots_[state.queue_slot].entry != state.queue_entry) return false;
  state.queue_entry = 0;
  free_slot(state.queue_slot);
  return true;
}

void ReadyQueue::free_slot(std::uint32_t slot) {
  slots_[slot].entry = 0;
  free_slots_.push_back(slot);
  ready_seconds_ = get_task_count() == 0 ? 0 : ready_seconds_ - slots_[slot].work.estimated_seconds;
  while (!heap_.empty() && slots_[heap_.front().slot].entry != static_cast<std::uint32_t>(heap_.front().minor_key)) {
    std::pop_heap(heap_.begin(), heap_.end(), RunsLater{});
    heap_.pop_back();
  }
}

void ReadyQueue::pop_compute_tasks(std::size_t max_count, float max_seconds, std::vector<ReadyWork>& batch) {
  if (heap_.empty()) return;
  const TaskPriority priority = heap_.front().priority;
  float seconds = get_next_seconds();
  do {
    batch.emplace_back(slots_[heap_.front().slot].work).activation->prefetch_scheduling_state();
    free_slot(heap_.front().slot);
    if (heap_.empty() || heap_.front().priority != priority) return;
    seconds += get_next_seconds();
  } while (batch.size() < max_count && seconds <= max_seconds);
}

}  // namespace nudge
