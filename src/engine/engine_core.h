// Decides what runs next on one node: events in, effects out. It has no thread, clock, network or disk.
#pragma once

#include <map>
#include <vector>

#include "engine/activation_table.h"
#include "engine/ready_queue.h"
#include "engine/step_failure.h"
#include "engine/visit_batch.h"
#include "engine/visit_queue.h"

namespace nudge {

/// What the core needs to know of the rest of the node. No method calls the core.
class EngineQueries {
 public:
  struct VisitLimit {
    Step last_step;
    RecordContext* record_context = nullptr;  ///< Null unless `last_step` is stored.
  };

  /// Null if the result is not known yet, or is spilled.
  [[nodiscard]] virtual const ResolvedReduction* find_result(ReductionKey key) const = 0;
  /// Returns true if the result is spilled. EngineCore::deliver_loaded_inputs then follows.
  [[nodiscard]] virtual bool load_result(ReductionKey key) = 0;
  // See Router. EngineCore::deliver_loaded_inputs follows a load.
  virtual void add_backlog_message(PatchMessage message) = 0;
  [[nodiscard]] virtual std::optional<PatchMessage> take_backlog_message(const MessageKey& key) = 0;
  [[nodiscard]] virtual bool has_backlog() const = 0;
  [[nodiscard]] virtual bool is_remote(ActivationId id) const = 0;
  /// How far a patch that is in `step` may run before its end of step must be among the effects, at most `max_step`.
  [[nodiscard]] virtual VisitLimit reserve_steps(Step step, Step max_step) = 0;
  /// True if the compute tasks of the activation, which is about to start its step, must use the ready queue.
  [[nodiscard]] virtual bool needs_ready_queue(const Activation& activation) = 0;

 protected:
  ~EngineQueries() = default;
};

/// What the caller must carry out, and then clear.
struct EngineEffects {
  void clear();

  std::vector<SentMessage> messages;  ///< Those that may have another owner.
  std::vector<std::pair<Contribution, Token>> contributions;
  std::vector<std::pair<Step, const StepWork*>> step_work;  ///< Valid until its batch runs again.
  /// The caller passes each activation to continue_activation or remove_activation.
  std::vector<std::pair<Activation*, FinishedStep>> finished_steps;
  std::vector<std::pair<Activation*, TaskIndex>> ready_tasks;  ///< Have entered the ready queue.
  std::vector<StepFailure> failures;
  StagePosition newest_stage;        ///< Of the compute tasks so far.
  std::size_t late_visit_count = 0;  ///< The compute visits of stages before that.
};

/// Every activation advances in visits. The compute tasks of a light one run within them. Those of the others enter the
/// ready queue, where any worker can take them and they can be lent; a visit then completes them.
class EngineCore {
 public:
  /// An activation is light if no task takes longer than `base_light_task_time`, plus a time per byte of its patch.
  EngineCore(const Application& application, EngineQueries& queries, NodeCounters& counters, std::size_t worker_count,
             Duration base_light_task_time);

  // Activations. They are gated until open_steps.
  Activation& add_activation(ActivationState state);
  /// Begins the next step of a finished activation that continues, and is before its last_step.
  void continue_activation(Activation& activation, const Hash128& input_hash);
  /// For a finished or gated activation. Its undelivered messages are swapped into the empty `messages`.
  ActivationState remove_activation(Activation& activation, std::vector<PatchMessage>& messages);
  /// Starts the gated activations up to `last_step`.
  void open_steps(Step last_step);
  [[nodiscard]] std::vector<Activation*> list_gated_after(Step step) const;
  void drop_steps_through(Step step) { table_.drop_steps_through(step); }

  // Inputs.
  /// No patch changes its owner after `step`. Messages to the live activations from then on are delivered directly.
  void set_last_move_step(Step step) { last_move_step_ = step; }
  /// For a message whose owner is this node. Returns false, without taking it, if its destination is yet to come.
  bool deliver_message(PatchMessage& message);
  /// Call when find_result has more results.
  void deliver_results();
  /// Call when spilled messages or results have been loaded.
  void deliver_loaded_inputs();

  // Visits. The first two return false if there is none.
  [[nodiscard]] bool assign_short_visits(VisitBatch& batch);
  [[nodiscard]] bool assign_compute_visits(VisitBatch& batch, std::size_t worker_index);
  void finish_visits(VisitBatch& batch);

  // The tasks of the ready queue.
  void start_task(Activation& activation, TaskIndex task);
  /// Queues a started task again, which has not run.
  void cancel_task(Activation& activation, TaskIndex task);
  /// Empties `outputs`.
  void finish_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);
  /// Takes a task out of the ready queue, until it is finished or queued again.
  void lend_task(Activation& activation, TaskIndex task);
  void requeue_lent_task(Activation& activation, TaskIndex task);
  /// The task's changes to the blocks have been applied.
  void finish_lent_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);
  /// For a task on a private copy that unblocks no remote send. Halo tasks may have waited behind it.
  void add_interior_time(Duration cpu_time) { interior_time_ += cpu_time / worker_count_; }
  /// Adds tasks that ran on this node to its counters.
  void count_tasks(const KernelTimes::Entry& tasks);

  /// Of the tasks that count_tasks has got. Nothing if there is none.
  [[nodiscard]] std::optional<Duration> find_mean_task_time(std::uint32_t kernel) const;

  [[nodiscard]] EngineEffects& get_effects() { return effects_; }
  [[nodiscard]] std::size_t count_queued_jobs() const { return visits_.get_size() + queue_.get_compute_task_count(); }
  [[nodiscard]] std::size_t get_lent_task_count() const { return lent_task_count_; }
  /// The visits and tasks that have been queued since the last call, if as many are still queued.
  [[nodiscard]] std::size_t take_new_job_count() {
    return std::min(std::exchange(new_job_count_, 0), count_queued_jobs());
  }

  /// Copies of the oldest step's executions that wait in a stage, with all their messages delivered.
  [[nodiscard]] std::vector<PatchExecution> list_waiting_executions() const;
  /// Within a step, light patches precede the interior tasks of the ready queue, which other nodes could borrow.
  [[nodiscard]] bool has_task_before_visits() const { return queue_.has_task_before(newest_light_step_); }
  [[nodiscard]] const ActivationTable& get_table() const { return table_; }
  [[nodiscard]] const VisitQueue& get_visits() const { return visits_; }
  [[nodiscard]] ReadyQueue& get_queue() { return queue_; }
  [[nodiscard]] CostModel& get_cost_model() { return cost_model_; }

 private:
  [[nodiscard]] Duration get_light_task_time(const Activation& activation) const;
  void gate_activation(Activation& activation);
  /// Gives each worker a range of ids, so that most messages stay in its cache.
  void assign_workers();
  void add_message(Activation& activation, PatchMessage& message);
  /// Moves the messages that the stage lacks from the backlog to the mailbox.
  void take_backlog_messages(Activation& activation);
  void send_messages(std::span<SentMessage> messages);
  void add_contribution(Activation& activation, Contribution& contribution);
  void update_load(Activation& activation, Duration task_time);

  void queue_visit(Activation& activation);
  void assign_visit(VisitBatch& batch, Activation& activation);
  void finish_visit(Visit& visit);
  /// Returns false if the patch has gone on to a step that was admitted before.
  [[nodiscard]] bool apply_continued_steps(Visit& visit);
  /// Returns true if a result that the stage lacks is known.
  [[nodiscard]] bool await_reductions(const Visit& visit);

  void classify_tasks(Activation& activation);
  /// Sets the successor_seconds of its tasks.
  void estimate_chains(Activation& activation);
  [[nodiscard]] std::uint32_t get_task_order(const Activation& activation, TaskIndex task, float seconds) const;
  void queue_new_task(Activation& activation, TaskIndex task, Duration ready_interior_time);
  void queue_task(Activation& activation, TaskIndex task);
  void complete_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);

  const Application& application_;
  EngineQueries& queries_;
  NodeCounters& counters_;
  std::size_t worker_count_;
  Duration base_light_task_time_;

  ActivationTable table_;
  std::map<Step, std::vector<Activation*>> gated_;
  VisitQueue visits_;
  ReadyQueue queue_;
  CostModel cost_model_;
  /// A stage cannot end before its results arrive, so these are all in their stages.
  std::map<ReductionKey, std::vector<Activation*>> reduction_waiters_;
  EngineEffects effects_;
  std::size_t new_job_count_ = 0;
  std::size_t lent_task_count_ = 0;
  std::size_t unassigned_count_ = 0;  ///< The activations added since assign_workers.
  Step last_move_step_;
  Step newest_light_step_;    ///< Of the last batch of compute visits.
  Duration interior_time_{};  ///< Per worker, in the compute tasks that precede no remote send.
  absl::flat_hash_map<std::uint32_t, KernelTime<Duration>*> kernel_counters_;
  // Reused, so that the hot path does not allocate.
  std::vector<Activation*> destinations_;
  std::vector<SentMessage> task_messages_;
  std::vector<TaskIndex> compute_tasks_;
  std::vector<TaskIdentity> task_identities_;
};

}  // namespace nudge
