#include "simulator/event_queue.h"

#include <algorithm>
#include <utility>

namespace nudge {

void EventQueue::schedule_at(Duration time, std::function<void()> callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index] = std::move(callback);
  entries_.push({std::max(time, time_), next_sequence_++, slot_index});
}

bool EventQueue::run_next_event(Duration deadline) {
  if (entries_.empty() || entries_.top().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  const Entry entry = entries_.top();
  entries_.pop();
  time_ = entry.time;
  const std::function<void()> callback = std::exchange(slots_[entry.slot_index], nullptr);
  free_slot_indexes_.push_back(entry.slot_index);
  callback();
  return true;
}

}  // namespace nudge
