#include "engine/visit_queue.h"

#include <utility>

namespace nudge {

void VisitQueue::push_compute_visit(Activation& activation) {
  auto& lists = worker_lists_[activation.worker_index];
  if (activation.visit_list == lists.data()) return;
  const std::size_t early_count = activation.mailbox.count_early_messages();
  std::size_t rank = 3;
  if (2 * early_count <= activation.port_count) rank = early_count == 0 ? 1 : 2;
  if (early_count >= activation.port_count) rank = 0;
  move_to_list(activation, lists[2 * rank + (activation.is_on_border ? 1 : 2)]);
}

Activation* VisitQueue::pop_short_visit() {
  return short_list_.first == nullptr ? nullptr : remove_from_list(*short_list_.first);
}

Activation* VisitQueue::pop_compute_visit(std::size_t worker_index) {
  for (const VisitList& list : worker_lists_[worker_index]) {
    if (list.first != nullptr) return remove_from_list(*list.first);
  }
  return nullptr;
}

std::size_t VisitQueue::count_compute_visits(std::size_t worker_index) const {
  std::size_t count = 0;
  for (const VisitList& list : worker_lists_[worker_index]) count += list.size;
  return count;
}

std::size_t VisitQueue::find_source_worker(std::size_t worker_index) const {
  if (count_compute_visits(worker_index) > 0) return worker_index;
  std::pair<std::size_t, std::size_t> longest;
  for (std::size_t index = 0; index < worker_lists_.size(); ++index) {
    longest = std::max(longest, {count_compute_visits(index), index});
  }
  return longest.second;
}

void VisitQueue::move_to_list(Activation& activation, VisitList& list) {
  if (activation.visit_list == &list) return;
  if (activation.visit_list != nullptr) remove_from_list(activation);
  activation.visit_list = &list;
  activation.next_in_list = nullptr;
  (list.last != nullptr ? list.last->next_in_list : list.first) = &activation;
  activation.previous_in_list = std::exchange(list.last, &activation);
  ++list.size;
  ++size_;
}

Activation* VisitQueue::remove_from_list(Activation& activation) {
  VisitList& list = *std::exchange(activation.visit_list, nullptr);
  Activation* const previous = activation.previous_in_list;
  Activation* const next = activation.next_in_list;
  (previous != nullptr ? previous->next_in_list : list.first) = next;
  (next != nullptr ? next->previous_in_list : list.last) = previous;
  --list.size;
  --size_;
  return &activation;
}

}  // namespace nudge
