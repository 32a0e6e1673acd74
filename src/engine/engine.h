// The life of activations on one node: it feeds them their inputs, queues their tasks and passes on their outputs.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "collective/reducer.h"
#include "engine/activation_table.h"
#include "engine/engine_context.h"
#include "engine/ready_queue.h"
#include "engine/shard_scheduler.h"
#include "engine/step_failure.h"
#include "engine/step_window.h"
#include "engine/task_lender.h"
#include "routing/router.h"

namespace nudge {

class Engine {
 public:
  /// An activation is light if no task takes longer than `base_light_task_time`, plus a time per byte of its patch.
  Engine(const EngineContext& context, Duration base_light_task_time);

  /// Every task then passes through the ready queue.
  void disable_shards() { has_shards_ = false; }

  /// Contributes everything retained again, because the old epoch's partial results are void.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);
  /// Sends the waiting activations whose owners `table` names to them, and starts the own ones.
  void set_tile_table(TileTable table);
  void on_census_complete();
  /// Starts the activations that the window now allows.
  void open_window();
  /// Stops this node's computation, and the run.
  void fail_run(const std::string& reason);
  /// Computes only the steps before `step`, and fails the run when they are committed, unless one of them fails too.
  /// If the preceding step is not stored, the DeadlockDetector finds when all nodes have finished it.
  void fail_step(Step step, const std::string& reason);
  /// See ModifiedRecordHandler.
  void fail_modified_record(ActivationId id, std::optional<BlockId> block);

  /// Returns the state in which `patch` starts `step`. `parent_cost` is null unless it was spawned.
  [[nodiscard]] ActivationState create_state(PatchState patch, Step step, const PatchCost* parent_cost = nullptr);
  /// Takes an activation that has not started, and makes it live or sends it to its owner. Drops a repeated one.
  void admit_activation(ActivationState state);

  // For the dispatcher. While it is in a worker, that worker will call run_deferred_calls and look for work, so nobody
  // is woken.
  void set_in_worker(bool is_in_worker) { is_in_worker_ = is_in_worker; }
  void start_task(Activation& activation, TaskIndex task);
  /// Queues a started task again, which has not run.
  void cancel_compute_task(Activation& activation, TaskIndex task);
  /// Starts loading the local activations to which finish_task will deliver the messages.
  void prefetch_destinations(const TaskOutputs& outputs) const;
  void finish_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);
  void begin_stage(Activation& activation);
  void finish_step(Activation& activation, FinishedStep& finished);
  /// Within a step, light patches precede the interior tasks of the ready queue, which other nodes could borrow.
  [[nodiscard]] bool has_task_before_shards() const { return queue_.has_task_before(newest_shard_step_); }
  /// Returns null if no shard can run.
  [[nodiscard]] Shard* begin_slice(std::size_t worker_index);
  void finish_slice(std::size_t worker_index, std::size_t idle_worker_count);
  /// Makes the deferred calls to the reducer, storage and the sampler, which may call back.
  void run_deferred_calls();

  // For the lender, which is set before the first view.
  void set_lender(TaskLender& lender) { lender_ = &lender; }
  void count_tasks(const KernelTimes::Entry& tasks);
  /// Takes a compute task out of the ready queue, until it is finished or queued again.
  void lend_task(Activation& activation, TaskIndex task);
  void requeue_lent_task(Activation& activation, TaskIndex task) { queue_task(activation, task); }
  /// The task's changes to the blocks have been applied.
  void finish_lent_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);

  [[nodiscard]] TaskLender& get_lender() const { return *lender_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] const std::optional<StepFailure>& get_step_failure() const { return step_failure_; }
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  [[nodiscard]] LoadSampler& get_sampler() { return sampler_; }
  [[nodiscard]] ActivationTable& get_table() { return table_; }
  [[nodiscard]] ReadyQueue& get_queue() { return queue_; }
  [[nodiscard]] const ShardScheduler& get_shards() const { return shards_; }
  [[nodiscard]] Router& get_router() { return router_; }
  [[nodiscard]] const StepWindow& get_window() const { return window_; }
  [[nodiscard]] RecordContext& get_record_context() { return record_context_; }
  [[nodiscard]] CostModel& get_cost_model() { return cost_model_; }

 private:
  void report_step_failure_if_due();
  void begin_step(ActivationState& state, Step step);
  void start_successors(Activation& activation, FinishedStep& finished);
  void sample_successors(const Activation& activation, const StepEnd& end);
  void send_to_owner(const ActivationState& state);
  void receive_state(const RoutedState& routed);
  /// True if the activation was admitted before. Fails the run if it then had another state.
  bool is_repeated(const ActivationState& state);
  void make_live(Activation& activation);
  /// Hands an activation that the window allows to a shard or to the ready queue.
  void start_step(Activation& activation);
  [[nodiscard]] Duration get_light_task_time(const Activation& activation) const;
  void continue_activation(Activation& activation, const AppliedWork& work);
  void update_load(Activation& activation, const AppliedWork& work);
  void send_message(PatchMessage message, bool is_deferrable);
  void add_contribution(Activation& activation, Contribution contribution);
  void complete_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);
  void enter_stage(Activation& activation);
  void classify_tasks(Activation& activation);
  void queue_task(Activation& activation, TaskIndex task);
  void queue_compute_task(Activation& activation, TaskIndex task);
  void queue_ready_tasks(Activation& activation);
  void queue_advance(Activation& activation);
  bool deliver_message(PatchMessage& message);
  void deliver_results();
  void fill_reductions(Activation& activation);
  void schedule_deferred_calls();
  void wake_worker();

  const EngineContext& context_;
  RecordContext record_context_;
  ActivationTable table_;
  ReadyQueue queue_;
  CostModel cost_model_;
  Reducer reducer_;
  Router router_;
  StepWindow window_;
  TaskLender* lender_ = nullptr;
  LoadSampler sampler_;
  ShardScheduler shards_;
  /// A stage cannot end before its results arrive, so these are all in their stages.
  std::map<ReductionKey, std::vector<Activation*>> reduction_waiters_;
  Duration base_light_task_time_;
  bool has_shards_ = true;
  Step newest_shard_step_;  ///< Of the shard that ran last.
  absl::flat_hash_map<std::uint32_t, KernelTime<Duration>*> kernel_counters_;
  Step open_step_;  ///< Every activation up to this step has been let through the window.
  std::optional<StepFailure> step_failure_;
  Duration interior_time_{};  ///< Per worker, in the compute tasks that precede no remote send.
  bool is_recovering_ = true;
  bool has_failed_ = false;
  bool is_in_worker_ = false;
  bool has_deferred_calls_ = false;
  Timer deferred_call_timer_;
  // Reused, so that the hot path does not allocate.
  std::vector<TaskIndex> ready_tasks_;
  std::vector<TaskIndex> compute_tasks_;
  std::vector<TaskIdentity> task_identities_;
};

}  // namespace nudge
