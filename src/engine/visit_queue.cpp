#include "engine/visit_queue.h"

#include <utility>

namespace nudge {
namespace {

std::uint8_t compute_visit_class(const ShardPatch& patch) {
  const PatchExecution& execution = patch.activation.execution;
  // The first stage sends the halos that the neighbors wait for.
  if (!execution.has_stage()) return 0;
  const std::size_t early_count = patch.activation.inbox.size();
  const std::size_t port_count = execution.get_graph().get_receives().size();
  int rank = 3;
  if (2 * early_count <= port_count) rank = early_count == 0 ? 1 : 2;
  if (early_count >= port_count) rank = 0;
  return static_cast<std::uint8_t>(2 * rank + (patch.is_on_border ? 0 : 1));
}

}  // namespace

void VisitQueue::push_patch(ShardPatch& patch) {
  const std::uint8_t queue_class = compute_visit_class(patch);
  if (patch.queue_class == queue_class) return;
  if (patch.queue_class) remove_patch(patch);
  List& list = lists_[queue_class];
  patch.queue_class = queue_class;
  patch.next_in_queue = nullptr;
  (list.last != nullptr ? list.last->next_in_queue : list.first) = &patch;
  patch.previous_in_queue = std::exchange(list.last, &patch);
  ++size_;
}

ShardPatch* VisitQueue::pop_first() {
  for (const List& list : lists_) {
    if (list.first != nullptr) return remove_patch(*list.first);
  }
  return nullptr;
}

ShardPatch* VisitQueue::pop_last() {
  for (auto list = lists_.rbegin(); list != lists_.rend(); ++list) {
    if (list->last != nullptr) return remove_patch(*list->last);
  }
  return nullptr;
}

ShardPatch* VisitQueue::remove_patch(ShardPatch& patch) {
  List& list = lists_[std::exchange(patch.queue_class, std::nullopt).value()];
  (patch.previous_in_queue != nullptr ? patch.previous_in_queue->next_in_queue : list.first) = patch.next_in_queue;
  (patch.next_in_queue != nullptr ? patch.next_in_queue->previous_in_queue : list.last) = patch.previous_in_queue;
  --size_;
  return &patch;
}

}  // namespace nudge
