// Cost estimates from measurements alone, and the task order that follows from them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// A compute task, identified across steps by its kernel and argument.
struct TaskIdentity {
  std::uint32_t kernel = 0;
  std::uint64_t argument = 0;
  friend bool operator==(const TaskIdentity&, const TaskIdentity&) = default;
  NUDGE_FIELDS(kernel, argument)
};

/// One patch's cost history. It travels with the patch and is never stored.
struct PatchCost {
  Duration remaining_work{};  ///< Estimate of the unfinished tasks of this step.
  Duration step_work{};       ///< Estimate of a whole step.
  NUDGE_FIELDS(remaining_work, step_work)
};

/// One node's estimator. The engine reports the life of each activation to it. `task_index` counts the compute tasks
/// of the current stage.
class CostModel {
 public:
  /// `parent` is the history of the patch that spawned this one, or null for a patch that is created or loaded.
  [[nodiscard]] PatchCost create_cost(const PatchCost* parent);
  void begin_step(PatchId patch, Step step, PatchCost& cost);
  void begin_stage(PatchCost& cost, std::span<const TaskIdentity> tasks);
  void begin_task(PatchCost& cost, std::size_t task_index, TimePoint now);
  void finish_task(PatchId patch, PatchCost& cost, std::size_t task_index, Duration cpu_time);
  void finish_step(PatchCost& cost);

  /// Orders the ready tasks of equal step, stage and urgency: the lowest runs first.
  [[nodiscard]] std::uint32_t get_task_order(PatchId patch, const PatchCost& cost, std::size_t task_index,
                                             bool has_remote_neighbors) const;
};

}  // namespace nudge
