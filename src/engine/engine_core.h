// Decides what runs next on one node: events in, ledgers out. It has no thread, clock, network or disk.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "engine/activation_table.h"
#include "engine/result_table.h"
#include "engine/worker_state.h"

namespace nudge {

/// What the core needs to know of the rest of the node. No method calls the core.
class EngineQueries {
 public:
  struct VisitLimit {
    Step last_step;
    RecordContext* record_context = nullptr;
    bool is_last_step_stored = false;
  };

  // Under the node lock.
  /// Null if the result is not known yet, or is spilled.
  [[nodiscard]] virtual const ResolvedReduction* find_result(ReductionKey key) const = 0;
  /// Starts to load the result if it is spilled. EngineCore::deliver_results then follows.
  virtual void load_result(ReductionKey key) = 0;
  // See Router. EngineCore::deliver_loaded_messages follows a load.
  virtual void add_backlog_message(PatchMessage message) = 0;
  [[nodiscard]] virtual std::optional<PatchMessage> take_backlog_message(const MessageKey& key) = 0;

  // In the bookkeeping of any worker. The answers change only in a SafePoint.
  /// Nothing if the owner is this node, or is not known yet.
  [[nodiscard]] virtual std::optional<NodeId> find_remote_owner(ActivationId id, OwnerCache& cache) const = 0;
  /// How far a patch that is in `step` may run within one visit, at most `max_step`.
  [[nodiscard]] virtual VisitLimit find_visit_limit(Step step, Step max_step) = 0;

 protected:
  ~EngineQueries() = default;
};

struct StepLimits {
  Step open_step;     ///< The last one that may start.
  Step sampled_step;  ///< See LoadSampler.
  Step final_step = kMaxStep;
  friend bool operator==(const StepLimits&, const StepLimits&) = default;
};

/// Every activation advances in visits. The compute tasks of a light one run within them. Those of the others enter the
/// ready queue, where any worker can take them and they can be lent; a visit then completes them.
///
/// Methods that take a WorkerState are that worker's bookkeeping, and the others need the node lock. Locks are taken in
/// this order: the node lock, those of WorkerStates, that of one Activation, that of one WorkerQueue.
class EngineCore {
 public:
  /// A task is short if it takes at most `base_light_task_time`, plus a time per byte of its patch.
  EngineCore(const Application& application, EngineQueries& queries, NodeCounters& counters, std::size_t worker_count,
             Duration base_light_task_time);

  // Before the first activation.
  /// The compute tasks of a stage then run in arrival order.
  void disable_priorities() { has_priorities_ = false; }
  /// All compute tasks then pass through the ready queue.
  void disable_inline_tasks() { allows_inline_tasks_ = false; }

  [[nodiscard]] SafePoint enter_safe_point() const { return SafePoint(workers_); }

  // Activations. They are gated until open_steps.
  Activation& add_activation(const SafePoint& safe_point, ActivationState state);
  /// Begins the next step of a finished activation that continues, and is before its last_step.
  void continue_activation(const SafePoint& safe_point, Activation& activation, const Hash128& input_hash);
  /// For a finished activation, or one from take_gated. Its undelivered messages are swapped into the empty `messages`.
  ActivationState remove_activation(const SafePoint& safe_point, Activation& activation,
                                    std::vector<PatchMessage>& messages);
  /// Starts the gated activations that `limits` allow. Enters a safe point if they have changed.
  void open_steps(const StepLimits& limits);
  /// Returns the gated activations after `step` for which `must_leave` holds. The caller removes them.
  /// Without `have_owners_changed` it may skip those that have finished the previous step on this node.
  [[nodiscard]] std::vector<Activation*> take_gated(const SafePoint& safe_point, Step step,
                                                    const std::function<bool(ActivationId)>& must_leave,
                                                    bool have_owners_changed = true);
  void drop_steps_through(const SafePoint& safe_point, Step step);
  /// The newest step of which an activation has been live, or may have begun within a visit.
  [[nodiscard]] Step get_reserved_step() const { return reserved_step_.load(std::memory_order_relaxed); }

  // Inputs.
  /// No patch changes its owner after `step`, so messages to the activations from then on need no look at their owners.
  void set_last_move_step(const SafePoint& /*safe_point*/, Step step) { last_move_step_ = step; }
  /// For a message whose owner is this node. Returns false, without taking it, if its destination is yet to come.
  bool deliver_message(PatchMessage& message);
  /// Starts to load what a later deliver_message needs.
  void prefetch_destination(PatchId patch) const;
  /// Call when find_result has more results, and for WorkerLedger::awaited_keys that it has.
  void deliver_results();
  /// Call when these messages of the backlog have been loaded. Takes those that the stages of their destinations lack.
  void deliver_loaded_messages(const std::vector<PatchMessage>& messages);
  /// For WorkerLedger::backlog_readers. Moves some of the messages that the stage lacks from the backlog to the
  /// mailbox. Returns false if it must be called again.
  [[nodiscard]] bool take_backlog_messages(ActivationReference reader);
  /// Call when the backlog has got a message other than through the core, or has become empty.
  void set_backlog(bool has_backlog) { has_backlog_.store(has_backlog, std::memory_order_relaxed); }

  // Visits. The first two return false if there is none.
  [[nodiscard]] bool assign_short_visits(WorkerState& worker, VisitBatch& batch);
  /// Also steals start visits.
  [[nodiscard]] bool assign_compute_visits(WorkerState& worker, VisitBatch& batch);
  void finish_visits(WorkerState& worker, VisitBatch& batch);
  /// True if assign_short_visits probably has some.
  [[nodiscard]] bool has_short_visits(const WorkerState& worker) const;

  // The tasks of the ready queue.
  /// Within a step, light patches precede the interior tasks of the ready queue, which other nodes could borrow.
  [[nodiscard]] bool has_task_before_visits(const WorkerState& worker) const;
  /// Appends the next tasks to the empty `batch`, unless the first exceeds `max_task_seconds`. start_task must follow.
  void pop_tasks(WorkerState& worker, float max_task_seconds, std::vector<ReadyWork>& batch);
  /// `on_start` is called under the activation's lock.
  void start_task(WorkerState& worker, const ReadyWork& work, const std::function<void()>& on_start = {});
  /// Queues a started task again, which has not run.
  void cancel_task(WorkerState& worker, const ReadyWork& work);
  /// Empties `outputs`. end_bookkeeping must follow.
  void finish_task(WorkerState& worker, const ReadyWork& work, TaskOutputs& outputs, Duration cpu_time);
  /// Makes the worker's changes of the counts visible. Precedes the release of its lock.
  void end_bookkeeping(WorkerState& worker);

  // Loans.
  [[nodiscard]] TaskPriority get_priority(const Activation& activation, TaskIndex task) const;
  /// Takes a task out of the ready queue, until it is finished or queued again.
  void lend_task(const SafePoint& safe_point, Activation& activation, TaskIndex task);
  void requeue_lent_task(Activation& activation, TaskIndex task);
  /// The task's changes to the blocks have been applied.
  void finish_lent_task(Activation& activation, TaskIndex task, TaskOutputs& outputs, Duration cpu_time);
  /// For a task on a private copy that unblocks no remote send. Halo tasks may have waited behind it.
  void add_interior_time(Duration cpu_time) {
    interior_ticks_.fetch_add((cpu_time / worker_count_).count(), std::memory_order_relaxed);
  }
  /// See CostModel::set_cheap_seconds_per_byte.
  void set_loan_costs(LoanThreshold threshold, float cheap_seconds_per_byte);

  // Counters.
  /// Adds tasks that ran on this node.
  void count_tasks(const KernelTimes::Entry& tasks);
  /// Moves the worker's counters to the node's. Needs both the node lock and access to `worker`.
  void merge_counters(WorkerState& worker);
  /// Of the tasks in the node's counters. Nothing if there is none.
  [[nodiscard]] std::optional<Duration> find_mean_task_time(std::uint32_t kernel) const;

  // Thread-safe.
  [[nodiscard]] std::size_t count_queued_jobs() const { return queues_.count_visits() + queues_.count_tasks(); }
  /// Of the compute tasks so far.
  [[nodiscard]] StagePosition get_newest_stage() const;
  /// The workers without a job. See WorkerQueues::Summary for the order of accesses.
  [[nodiscard]] std::atomic<std::size_t>& get_idle_worker_count() { return idle_worker_count_; }

  [[nodiscard]] std::size_t get_lent_task_count() const { return lent_task_count_; }
  /// Copies of the oldest step's executions that wait in a stage, with all their messages delivered.
  [[nodiscard]] std::vector<PatchExecution> list_waiting_executions() const;
  [[nodiscard]] const ActivationTable& get_table() const { return table_; }
  [[nodiscard]] ActivationTable& get_table() { return table_; }
  [[nodiscard]] const WorkerQueues& get_queues() const { return queues_; }
  [[nodiscard]] WorkerStates& get_workers() { return workers_; }

 private:
  template <typename Value>
  static bool raise_value(std::atomic<Value>& maximum, Value value) {
    for (Value old = maximum.load(std::memory_order_relaxed); old < value;) {
      if (maximum.compare_exchange_weak(old, value, std::memory_order_relaxed)) return true;
    }
    return false;
  }

  [[nodiscard]] bool is_remote(WorkerState& worker, ActivationId id) const {
    return queries_.find_remote_owner(id, worker.owner_cache).has_value();
  }
  [[nodiscard]] Duration get_light_task_time(const Activation& activation) const;
  [[nodiscard]] Duration get_interior_time() const { return Duration(interior_ticks_.load(std::memory_order_relaxed)); }
  /// Gives each worker a range of ids, so that most messages stay in its cache.
  void assign_workers();
  /// For an activation of which nothing is queued.
  void update_worker_index(Activation& activation) const;
  void release_activations(const WorkerState& worker, std::vector<ReleasedActivation>& activations);
  void resume_activations(WorkerState& worker, std::size_t queue_index);
  void send_messages(WorkerState& worker, std::span<SentMessage> messages);
  void begin_node_stage(WorkerState& worker, StagePosition stage);
  /// Returns false if the queue has no visit of `kind` left.
  bool assign_visits(WorkerState& worker, VisitBatch& batch, std::size_t queue_index, VisitKind kind);

  // Under the activation's lock.
  /// Decides from its measurements whether it runs inline.
  static void classify_activation(Activation& activation);
  void advance_activation(WorkerState& worker, Activation& activation, const Hash128& input_hash);
  void gate_activation(WorkerState& worker, Activation& activation);
  void start_step(WorkerState& worker, Activation& activation);
  /// Returns false, without taking the message, if it belongs in the backlog.
  [[nodiscard]] bool add_message(WorkerState& worker, Activation& activation, PatchMessage& message);
  void take_backlog_message(Activation& activation, const MessageKey& key);
  static void add_contribution(WorkerState& worker, Activation& activation, Contribution& contribution);
  void update_load(WorkerState& worker, Activation& activation, Duration task_time);

  void queue_visit(WorkerState& worker, Activation& activation, bool is_interrupted = false);
  void assign_visit(VisitBatch& batch, Activation& activation);
  void finish_visit(WorkerState& worker, Visit& visit);
  void finish_step(WorkerState& worker, Visit& visit);
  /// Returns false if the patch has gone on to a step that was admitted before.
  [[nodiscard]] bool apply_continued_steps(WorkerState& worker, Visit& visit);
  /// Returns true if a result that the stage lacks is known.
  [[nodiscard]] bool await_reductions(WorkerState& worker, const Visit& visit);

  void classify_tasks(WorkerState& worker, Activation& activation);
  /// Sets the successor_seconds of its tasks.
  static void estimate_chains(WorkerState& worker, Activation& activation);
  [[nodiscard]] std::uint32_t get_task_order(const WorkerState& worker, const Activation& activation, TaskIndex task,
                                             float seconds) const;
  void queue_new_task(WorkerState& worker, Activation& activation, TaskIndex task, Duration ready_interior_time);
  void queue_task(WorkerState& worker, Activation& activation, TaskIndex task);
  /// Releases the activation's lock, which `guard` holds, before it sends the messages.
  void complete_task(WorkerState& worker, const ReadyWork& work, TaskOutputs& outputs, Duration cpu_time,
                     std::unique_lock<PollingLock> guard);

  const Application& application_;
  EngineQueries& queries_;
  NodeCounters& counters_;
  std::size_t worker_count_;
  Duration base_light_task_time_;
  bool has_priorities_ = true;
  bool allows_inline_tasks_ = true;
  mutable WorkerStates workers_;
  WorkerQueues queues_;

  // Changed in safe points.
  StepLimits limits_;
  Step last_move_step_;
  std::vector<PatchId> range_starts_;  ///< Of the workers after the first.
  ResultTable results_;                ///< Those that an activation has awaited.
  ActivationTable table_;

  // Changed by the workers, at most a few times per stage.
  alignas(kCacheLineBytes) std::atomic<Step> computed_step_;  ///< See NodeCounters.
  std::atomic<Step> reserved_step_;
  std::atomic<StageKey> newest_stage_ = 0;
  std::atomic<bool> has_backlog_ = false;
  alignas(kCacheLineBytes) std::atomic<std::size_t> idle_worker_count_;
  /// Per worker, in the compute tasks that precede no remote send.
  alignas(kCacheLineBytes) std::atomic<Duration::rep> interior_ticks_ = 0;

  // Under the node lock.
  alignas(kCacheLineBytes) std::size_t lent_task_count_ = 0;
  std::size_t unassigned_count_ = 0;  ///< The activations added and removed since assign_workers.
  absl::flat_hash_map<std::uint32_t, KernelTime<Duration>*> kernel_counters_;
};

}  // namespace nudge
