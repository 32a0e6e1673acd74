#include "simulator/event_queue.h"

#include "base/check.h"
#include "simulator/heap_account.h"

namespace nudge {

Duration EventQueue::get_next_time() const {
  return entries_.empty() ? earliest_posted_time_ : std::min(earliest_posted_time_, entries_.top().time);
}

void EventQueue::push_event(Event event) {
  NUDGE_CHECK(event.time >= time_);
  const HeapAccount::Scope heap_scope(nullptr);
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index] = std::move(event.callback);
  entries_.push({event.time, event.sequence, slot_index});
}

void EventQueue::post_event(Event event) {
  const HeapAccount::Scope heap_scope(nullptr);
  const std::scoped_lock lock(posted_mutex_);
  earliest_posted_time_ = std::min(earliest_posted_time_, event.time);
  posted_events_.push_back(std::move(event));
}

void EventQueue::accept_posted_events() {
  const std::scoped_lock lock(posted_mutex_);
  for (Event& event : posted_events_) push_event(std::move(event));
  posted_events_.clear();
  earliest_posted_time_ = Duration::max();
}

bool EventQueue::run_next_event(Duration deadline) {
  if (entries_.empty() || entries_.top().time > deadline) {
    advance_time(deadline);
    return false;
  }
  const Entry entry = entries_.top();
  entries_.pop();
  time_ = entry.time;
  ++event_count_;
  const std::function<void()> callback = std::exchange(slots_[entry.slot_index], nullptr);
  free_slot_indexes_.push_back(entry.slot_index);
  callback();
  return true;
}

}  // namespace nudge
