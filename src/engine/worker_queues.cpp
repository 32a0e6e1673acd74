#include "engine/worker_queues.h"

namespace nudge {
namespace {

template <typename Value>
void store_if_changed(std::atomic<Value>& variable, Value value, std::memory_order order = std::memory_order_relaxed) {
  if (variable.load(std::memory_order_relaxed) != value) variable.store(value, order);
}

}  // namespace

void WorkerQueues::publish_and_unlock(std::size_t index) {
  Slot& slot = slots_[index];
  const auto& [visits, tasks, released] = slot.queue;
  const std::size_t compute_visit_count = visits.count_visits(VisitKind::kCompute);
  slot.visit_count.store(visits.get_size() + released.size(), std::memory_order_relaxed);
  slot.compute_visit_count.store(compute_visit_count, std::memory_order_relaxed);
  slot.task_count.store(tasks.get_task_count(), std::memory_order_relaxed);
  slot.ready_seconds.store(tasks.get_ready_seconds(), std::memory_order_relaxed);

  Summary& summary = summaries_[index];
  unsigned kinds = released.empty() ? 0 : kReleased;
  if (visits.count_visits(VisitKind::kShort) > 0) kinds |= kShortVisit;
  if (visits.count_visits(VisitKind::kStart) > 0) kinds |= kStartVisit;
  if (compute_visit_count > 0) kinds |= kComputeVisit;
  if (tasks.get_task_count() > 0) {
    kinds |= kTask;
    const TaskRank rank = tasks.get_next_rank();
    store_if_changed(summary.task_priority, rank.priority);
    store_if_changed(summary.task_order, CostModel::coarsen_order(rank.order));
  }
  store_if_changed(summary.kinds, kinds, std::memory_order_seq_cst);
  slot.lock.unlock();
}

std::optional<std::size_t> WorkerQueues::find_queue(std::size_t first_index, unsigned kinds) const {
  std::size_t index = first_index;
  do {
    if (has_work(index, kinds)) return index;
    index = get_next_index(index);
  } while (index != first_index);
  return std::nullopt;
}

std::optional<std::size_t> WorkerQueues::find_longest_visit_queue(std::size_t first_index) const {
  std::optional<std::size_t> longest_index;
  std::size_t max_count = 0;
  std::size_t index = first_index;
  do {
    if (has_work(index, kStartVisit | kComputeVisit)) {
      const std::size_t count = slots_[index].visit_count.load(std::memory_order_relaxed);
      if (!longest_index || count > max_count) longest_index = index;
      max_count = std::max(max_count, count);
    }
    index = get_next_index(index);
  } while (index != first_index);
  return longest_index;
}

std::optional<WorkerQueues::NextTask> WorkerQueues::find_next_task(std::size_t first_index) const {
  std::optional<NextTask> next;
  std::size_t index = first_index;
  do {
    if (has_work(index, kTask)) {
      const TaskRank rank{summaries_[index].task_priority.load(std::memory_order_relaxed),
                          summaries_[index].task_order.load(std::memory_order_relaxed)};
      if (!next || rank < next->rank) next = {index, rank};
    }
    index = get_next_index(index);
  } while (index != first_index);
  return next;
}

}  // namespace nudge
