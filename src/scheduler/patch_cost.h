// Cost estimates from measurements alone, and the task order that follows from them.
#pragma once

#include <array>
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
  bool is_predicted = false;      ///< Without samples, `seconds` is another node's estimate.
  NUDGE_FIELDS(identity, seconds, runs_per_step, run_count, sample_count, is_predicted)
};

struct StageTask {
  std::uint32_t history_index = 0;
  bool is_finished = false;
  std::optional<TimePoint> start_time;  ///< While it runs.
  NUDGE_FIELDS(history_index, is_finished)
};

/// One patch's cost history. It travels with the patch and is never stored.
struct PatchCost {
  SmallVector<TaskHistory, 2> history;
  SmallVector<StageTask, 2> stage_tasks;
  std::uint32_t stage_count = 0;  ///< The stages with compute tasks that have begun in this step.
  std::uint32_t previous_stage_count = 0;
  std::uint32_t reduction_count = 0;  ///< The contributions in this step to reductions that end with it.
  std::uint32_t previous_reduction_count = 0;
  float stage_seconds = 0;        ///< Estimate of the whole current stage, made when it began.
  std::uint32_t probe_index = 0;  ///< The stage's cheapest task, which measures the patch early.
  /// Sums over the tasks with history that ran for the first time in this step.
  float measured_seconds = 0;
  float predicted_seconds = 0;
  float inferred_factor = 1;  ///< The cost change expected from nearby patches, until this one is measured.
  bool is_measured = false;   ///< A task has finished in this step.

  bool has_progressed = true;      ///< A task finished or a stage began since the last migration.
  float unpaid_price_seconds = 0;  ///< The last migration's price, less the work run since.
  float overload_seconds = 0;      ///< Work run in consecutive steps on a node that could not shed its surplus.
  NUDGE_FIELDS(history, stage_tasks, stage_count, previous_stage_count, reduction_count, previous_reduction_count,
               stage_seconds, probe_index, measured_seconds, predicted_seconds, inferred_factor, is_measured,
               has_progressed, unpaid_price_seconds, overload_seconds)
};

/// A reduction every few stages keeps all nodes in the same stage.
[[nodiscard]] inline bool are_reductions_frequent(double stage_count, double reduction_count) {
  return stage_count <= 3 * reduction_count;
}

/// A smaller change may be the speed difference between two nodes.
[[nodiscard]] inline bool is_large_change(float factor) { return factor > 2.5F || factor < 1 / 2.5F; }

struct WorkEstimate {
  double remaining_seconds = 0;      ///< The unfinished part of the current step.
  double step_seconds = 0;           ///< A whole step.
  bool has_unmeasured_task = false;  ///< A pending task has never run.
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

/// Learns how much of a cost change that is seen on other tasks really occurs. Noisy costs make ratios exaggerate.
class ChangeCalibrator {
 public:
  /// A task that used to take `old_seconds`, and was expected to change by `factor`, took `seconds`.
  void add_sample(float factor, float old_seconds, float seconds);
  /// Keeps at least `min_share` of the change.
  [[nodiscard]] float calibrate_factor(float factor, float min_share) const;

 private:
  struct Sums {
    float predicted_change = 0;
    float actual_change = 0;
  };
  std::array<Sums, 2> sums_{};  ///< For decreases and increases.
};

/// One node's estimator. The engine reports the life of each activation to it. `task_index` counts the compute tasks
/// of the current stage.
class CostModel {
 public:
  /// `parent` is the history of the patch that spawned this one, or null for a patch that is created or loaded.
  [[nodiscard]] PatchCost create_cost(const PatchCost* parent);
  void begin_step(PatchId patch, Step step, PatchCost& cost);
  void begin_stage(PatchCost& cost, std::span<const TaskIdentity> tasks);
  /// `start_time` lies in the future for a task that follows others in a worker's batch.
  void begin_task(PatchCost& cost, std::size_t task_index, TimePoint start_time);
  /// The task has begun, but will not run.
  static void cancel_task(PatchCost& cost, std::size_t task_index) {
    cost.stage_tasks.at(task_index).start_time.reset();
  }
  /// Returns true if the measurement changes the order of the patch's other tasks.
  bool finish_task(PatchId patch, PatchCost& cost, std::size_t task_index, Duration cpu_time);
  void finish_step(PatchCost& cost);

  /// Orders the ready tasks of equal step, stage and urgency: the lowest runs first.
  [[nodiscard]] std::uint32_t get_task_order(PatchId patch, const PatchCost& cost, std::size_t task_index) const;

  /// Includes any increase that is measured or inferred for the patch in this step.
  [[nodiscard]] float estimate_stage_task_seconds(const PatchCost& cost, std::size_t task_index) const;
  /// A recent task ran far longer than estimated, so others may too. A batch would keep them from being stolen.
  [[nodiscard]] bool has_recent_overrun() const { return distrusted_task_count_ > 0; }
  [[nodiscard]] WorkEstimate estimate_work(const PatchCost& cost, TimePoint now) const;
  /// The ratio of this step's costs to the patch's history: 1 within the usual noise, and nothing without evidence.
  [[nodiscard]] std::optional<float> find_cost_change(const PatchCost& cost) const;
  /// Before a migration: tasks without samples keep this node's estimate, which comes from patches nearer to them.
  void fix_predictions(PatchCost& cost) const;
  /// By how much the first run of a task has recently exceeded its estimate, at most.
  [[nodiscard]] float get_first_run_error_seconds() const { return first_run_error_seconds_; }
  /// The share of the last few patches whose first task of a step showed a large increase. Those tasks run in random
  /// order, so they are a sample of the patches that are not measured yet.
  [[nodiscard]] float get_recent_increase_share() const { return recent_increase_share_; }
  /// False until a task has finished on this node. All estimates are guesses before that.
  [[nodiscard]] bool has_measurements() const { return longest_task_seconds_ > 0; }
  /// The patches whose first task of a step has shown a large change so far.
  [[nodiscard]] std::uint64_t get_large_change_count() const { return large_change_count_; }
  /// The migrations to this node whose price the patch has since amortized in work.
  [[nodiscard]] std::uint64_t get_amortized_migration_count() const { return amortized_migration_count_; }

 private:
  [[nodiscard]] float estimate_task_seconds(const TaskHistory& task) const;
  [[nodiscard]] bool is_outlier(float measured_seconds, float predicted_seconds) const;

  void update_history(TaskHistory& task, float seconds);

  std::map<std::uint32_t, InheritedCostPredictor> predictors_by_kernel_;
  ChangeCalibrator own_changes_;  ///< From a patch's first tasks to its others.
  ChangeCalibrator inferred_changes_;
  float recent_increase_share_ = 0;
  float longest_task_seconds_ = 0;
  float first_run_error_seconds_ = 0;
  float median_error_ = 0.1F;                ///< Of the relative prediction errors.
  std::uint32_t distrusted_task_count_ = 0;  ///< Until the last overrun is no longer recent.
  std::uint64_t large_change_count_ = 0;
  std::uint64_t amortized_migration_count_ = 0;
};

}  // namespace nudge
