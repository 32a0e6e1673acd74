// The compute tasks that any worker can start now, in the order of the critical path.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "engine/activation.h"

namespace nudge {

/// Orders the stages of all steps.
using StageKey = std::uint64_t;
inline constexpr unsigned kStageBits = 20;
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
  std::uint64_t serial = 0;
  TaskIndex task = 0;
  float estimated_seconds = 0;
};

/// The tasks that unblock a remote send come first, whatever their stage, and then the others; both by oldest step and
/// stage.
class ReadyQueue {
 public:
  /// The compute tasks of a stage then run in arrival order.
  void disable_priorities() { has_priorities_ = false; }

  /// Replaces the task's entry, if it is queued already.
  void push_compute_task(Activation& activation, TaskIndex task, std::uint32_t order, float estimated_seconds);

  /// Does nothing unless the task is queued.
  void remove_compute_task(Activation& activation, TaskIndex task);
  [[nodiscard]] TaskPriority get_priority(const Activation& activation, TaskIndex task) const;
  /// Of the compute task that runs next. Nothing if none is queued.
  [[nodiscard]] std::optional<TaskPriority> find_next_priority();
  /// The order of the task for which find_next_priority has just returned a value.
  [[nodiscard]] std::uint32_t get_next_order() const { return compute_tasks_.front().minor_key >> 32U; }
  /// The sum of the queued compute tasks' estimates.
  [[nodiscard]] double get_ready_seconds() const { return ready_seconds_; }

  /// Appends the next tasks of one urgency, step and stage, at most `max_count`, to the empty `batch`. It stays empty
  /// only if none is ready. Only a single one may exceed `max_seconds` in all.
  void pop_compute_tasks(std::size_t max_count, float max_seconds, std::vector<ReadyWork>& batch);

  /// True if a compute task unblocks a remote send, or belongs to a step before `step`.
  [[nodiscard]] bool has_task_before(Step step) const;
  [[nodiscard]] std::size_t get_compute_task_count() const { return ready_task_count_; }

 private:
  struct ComputeTask {
    std::uint64_t major_key;
    std::uint64_t minor_key;
    ReadyWork work;

    /// False if the entry was removed or replaced.
    [[nodiscard]] bool is_valid() const;
  };
  struct RunsLater {
    bool operator()(const ComputeTask& left, const ComputeTask& right) const {
      return std::tie(left.major_key, left.minor_key) > std::tie(right.major_key, right.minor_key);
    }
  };

  std::vector<ComputeTask> compute_tasks_;
  std::vector<ComputeTask> candidates_;
  std::uint32_t push_count_ = 0;
  std::size_t ready_task_count_ = 0;
  double ready_seconds_ = 0;
  bool has_priorities_ = true;
};

}  // namespace nudge
