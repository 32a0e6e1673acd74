// Cost estimates from measurements alone, and the task order that follows from them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/small_vector.h"

namespace nudge {

/// A compute task, identified across steps by its kernel and argument.
struct TaskIdentity {
  std::uint32_t kernel = 0;
  std::uint64_t argument = 0;
  friend bool operator==(const TaskIdentity&, const TaskIdentity&) = default;
  NUDGE_FIELDS(kernel, argument)
};

struct TaskHistory {
  TaskIdentity identity;
  float seconds = 0;              ///< Per run. Without samples: the parent patch's cost, or zero.
  float runs_per_step = 0;        ///< A moving average.
  std::uint32_t run_count = 0;    ///< Finished in this step.
  std::uint8_t sample_count = 0;  ///< Saturates at the length of the moving average.
  float transfer_bytes = 0;       ///< Its share of what lending its whole stage would transfer.
  NUDGE_FIELDS(identity, seconds, runs_per_step, run_count, sample_count, transfer_bytes)

  [[nodiscard]] float estimate_run_count() const {
    return runs_per_step > 0 ? runs_per_step : static_cast<float>(std::max(run_count, 1U));
  }
};

struct StageTask {
  std::uint32_t history_index = 0;
  NUDGE_FIELDS(history_index)
};

/// One patch's cost history. It travels with the patch and is never stored.
struct PatchCost {
  SmallVector<TaskHistory, 2> history;
  SmallVector<StageTask, 2> stage_tasks;
  std::uint32_t stage_count = 0;  ///< The stages with compute tasks that have begun in this step.
  std::uint32_t previous_stage_count = 0;
  float stage_seconds = 0;        ///< Estimate of the whole current stage, made when it began.
  std::uint32_t probe_index = 0;  ///< The stage's cheapest task, which measures the patch early.
  /// Sums over the tasks that ran for the first time in this step.
  float measured_seconds = 0;
  float predicted_seconds = 0;
  bool is_measured = false;  ///< A task has finished in this step.
  NUDGE_FIELDS(history, stage_tasks, stage_count, previous_stage_count, stage_seconds, probe_index, measured_seconds,
               predicted_seconds, is_measured)
};

/// Predicts the first cost of a task from its parent patch's, by a moving linear regression. With uncorrelated costs
/// it predicts the mean.
class InheritedCostPredictor {
 public:
  /// `parent_seconds` is zero for a task without a parent.
  void add_sample(float parent_seconds, float seconds);
  [[nodiscard]] float predict_seconds(float parent_seconds) const;

 private:
  float sample_count_ = 0;
  float mean_ = 0;
  float pair_count_ = 0;
  float parent_mean_ = 0;
  float child_mean_ = 0;
  float parent_variance_ = 0;
  float covariance_ = 0;
};

/// One node's estimator. The engine reports the life of each activation to it. `task_index` counts the compute tasks
/// of the current stage.
class CostModel {
 public:
  /// `parent` is the history of the patch that spawned this one, or null for a patch that is created or loaded.
  [[nodiscard]] static PatchCost create_cost(const PatchCost* parent);
  void begin_step(PatchId patch, Step step, PatchCost& cost);
  /// `transfer_bytes` is what lending all of `tasks` would transfer.
  void begin_stage(PatchCost& cost, std::span<const TaskIdentity> tasks, std::uint64_t transfer_bytes);
  /// Returns true if the measurement changes the order of the patch's other tasks.
  bool finish_task(PatchId patch, PatchCost& cost, std::size_t task_index, Duration cpu_time);
  void finish_step(PatchCost& cost);

  /// A patch whose stage computes for less than this per byte of a loan is cheap.
  void set_cheap_seconds_per_byte(float seconds) { cheap_seconds_per_byte_ = seconds; }
  /// Orders the ready tasks of equal step, stage and urgency: the lowest runs first. Cheap patches precede the others,
  /// so that what is left at the end of a stage can be lent.
  [[nodiscard]] std::uint32_t get_task_order(PatchId patch, const PatchCost& cost, std::size_t task_index) const;
  /// A patch's first task in a step shows whether its cost has jumped. The probes of shorter patches have lower orders.
  [[nodiscard]] static std::uint32_t get_probe_order(float patch_seconds);
  /// For a task whose chain of dependent tasks exceeds a worker's share of the stage. Precedes the probes.
  [[nodiscard]] static std::uint32_t get_long_chain_order(float chain_seconds);

  /// Keeps the class of `order`, and the power of two of the time by which it sorts.
  [[nodiscard]] static std::uint32_t coarsen_order(std::uint32_t order) { return order & 0xffe00000U; }

  [[nodiscard]] float estimate_task_seconds(const TaskHistory& task) const;
  /// Includes any change that is measured for the patch in this step.
  [[nodiscard]] float estimate_stage_task_seconds(const PatchCost& cost, std::size_t task_index) const;
  /// A recent task ran far longer than estimated, so others may too. A batch would keep them from being stolen.
  [[nodiscard]] bool has_recent_overrun() const { return distrusted_task_count_ > 0; }

 private:
  /// The ratio of this step's costs to the patch's history: 1 within the usual noise, or without evidence.
  [[nodiscard]] float estimate_cost_change(const PatchCost& cost) const;
  [[nodiscard]] bool is_outlier(float measured_seconds, float predicted_seconds) const;

  void update_history(TaskHistory& task, float seconds);

  std::map<std::uint32_t, InheritedCostPredictor> predictors_by_kernel_;
  float cheap_seconds_per_byte_ = 0;
  float longest_task_seconds_ = 0;
  float median_error_ = 0.1F;                ///< Of the relative prediction errors.
  std::uint32_t distrusted_task_count_ = 0;  ///< Until the last overrun is no longer recent.
};

}  // namespace nudge
