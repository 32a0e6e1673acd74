#include "engine/visit_queue.h"

#include <utility>

namespace nudge {

std::uint8_t VisitQueue::select_list(const Activation& activation) {
  if (!activation.runs_inline) return static_cast<std::uint8_t>(VisitKind::kShort);
  if (activation.phase != Activation::Phase::kInStage) return static_cast<std::uint8_t>(VisitKind::kStart);
  if (activation.list_index == kInterruptedList) return kInterruptedList;
  const std::size_t early_count = activation.mailbox.count_early_messages();
  std::uint8_t rank = 3;
  if (2 * early_count <= activation.port_count) rank = early_count == 0 ? 1 : 2;
  if (early_count >= activation.port_count) rank = 0;
  return kInterruptedList + 2 * rank + (activation.is_on_border ? 1 : 2);
}

void VisitQueue::push_visit(Activation& activation, std::uint8_t list_index) {
  if (std::exchange(activation.list_index, list_index) != Activation::kNotQueued) {
    if (activation.visit_list == nullptr) return;
    remove_from_list(activation);
  }
  VisitList& list = lists_[list_index];
  activation.visit_list = &list;
  activation.next_in_list = nullptr;
  (list.last != nullptr ? list.last->next_in_list : list.first) = &activation;
  activation.previous_in_list = std::exchange(list.last, &activation);
  ++list.size;
  ++size_;
}

Activation* VisitQueue::pop_visit(VisitKind kind) {
  if (count_visits(kind) == 0) return nullptr;
  auto list_index = static_cast<std::size_t>(kind);
  while (lists_[list_index].first == nullptr) ++list_index;
  return remove_from_list(*lists_[list_index].first);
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
