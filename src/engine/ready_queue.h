// One worker's compute tasks that can start now, in the order of the critical path.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "engine/activation.h"

namespace nudge {

/// Orders the stages of all steps.
using StageKey = std::uint64_t;
inline constexpr unsigned kStageBits = 20;
inline constexpr std::uint32_t kMaxStageIndex = (1U << kStageBits) - 1;
/// The lowest runs first: the task's StageKey, plus kInteriorPriority unless it unblocks a remote send.
using TaskPriority = std::uint64_t;
inline constexpr TaskPriority kInteriorPriority = std::uint64_t{1} << 63U;
inline constexpr StageKey kMaxStageKey = kInteriorPriority - 1;

[[nodiscard]] constexpr StageKey make_stage_key(Step step, std::uint32_t stage_index) {
  return step.value << kStageBits | stage_index;
}
[[nodiscard]] inline StageKey get_stage_key(const Activation& activation) {
  return make_stage_key(activation.id.step, activation.execution.get_stage_info().stage_index);
}

struct ReadyWork {
  Activation* activation = nullptr;
  TaskIndex task = 0;
  float estimated_seconds = 0;
};

/// The lowest runs first.
struct TaskRank {
  TaskPriority priority = 0;
  std::uint32_t order = 0;  ///< See CostModel::get_task_order.
  friend auto operator<=>(const TaskRank&, const TaskRank&) = default;
};

/// Tasks of equal rank run in arrival order. Only the calls that take an activation access it.
class ReadyQueue {
 public:
  /// Replaces the task's entry, if it is queued already. Does nothing if the task was popped, and has yet to start.
  void push_compute_task(Activation& activation, TaskIndex task, TaskRank rank, float estimated_seconds);
  /// Returns false, and does nothing, unless the task is queued.
  bool remove_compute_task(Activation& activation, TaskIndex task);
  /// Appends the next tasks of one priority, at most `max_count`, to the empty `batch`. It stays empty only if none is
  /// ready. Only a single one may exceed `max_seconds` in all. The caller resets their `queue_entry`.
  void pop_compute_tasks(std::size_t max_count, float max_seconds, std::vector<ReadyWork>& batch);

  [[nodiscard]] std::size_t get_task_count() const { return slots_.size() - free_slots_.size(); }
  // Of the task that runs next, which must exist.
  [[nodiscard]] TaskRank get_next_rank() const {
    return {heap_.front().priority, static_cast<std::uint32_t>(heap_.front().minor_key >> 32U)};
  }
  [[nodiscard]] float get_next_seconds() const { return slots_[heap_.front().slot].work.estimated_seconds; }
  /// The sum of the queued tasks' estimates.
  [[nodiscard]] double get_ready_seconds() const { return ready_seconds_; }

 private:
  struct Slot {
    ReadyWork work;
    std::uint32_t entry = 0;  ///< Zero while the slot is free.
  };
  /// Valid while its slot has the entry in the low bits of `minor_key`.
  struct HeapEntry {
    TaskPriority priority;
    std::uint64_t minor_key;
    std::uint32_t slot;
  };
  struct RunsLater {
    bool operator()(const HeapEntry& left, const HeapEntry& right) const {
      return std::tie(left.priority, left.minor_key) > std::tie(right.priority, right.minor_key);
    }
  };

  /// Also removes the invalid entries from the top of the heap.
  void free_slot(std::uint32_t slot);

  std::vector<HeapEntry> heap_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint32_t push_count_ = 0;
  double ready_seconds_ = 0;
};

}  // namespace nudge
