// Connects the EngineCore to the rest of the node: it passes events in, and applies the ledgers of the workers.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "collective/reducer.h"
#include "engine/engine_context.h"
#include "engine/engine_core.h"
#include "engine/step_window.h"
#include "engine/task_lender.h"
#include "routing/router.h"

namespace nudge {

/// Its methods need the node lock, unless they say otherwise.
class Engine final : private EngineQueries {
 public:
  /// See EngineCore for `base_light_task_time`.
  Engine(const EngineContext& context, Duration base_light_task_time);

  /// Before the first view.
  void set_lender(TaskLender& lender) {
    lender_ = &lender;
    reducer_.set_load_exchange(lender.get_load_exchange());
  }

  /// Contributes everything retained again, because the old epoch's partial results are void. The other components
  /// must get the view in the same SafePoint.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);
  void on_status_change() { checkpoint_scheduler_.on_status_change(); }
  /// Sends the waiting activations whose owners `table` names to them, and starts the own ones.
  void set_tile_table(TileTable table);
  void on_recovery_complete();
  /// Starts the activations that the window now allows.
  void open_window();
  /// Stops this node's computation, and the run.
  void fail_run(const std::string& reason);
  /// Computes only the steps before `step`, and fails the run when they are committed, unless one of them fails too.
  /// If the preceding step is not stored, the DeadlockDetector finds when all nodes have finished it.
  void fail_step(Step step, const std::string& reason);
  /// See ModifiedRecordHandler.
  void fail_modified_record(ActivationId id, std::optional<BlockId> block);
  /// Takes an activation that has not started, and makes it live or sends it to its owner. Drops a repeated one.
  void admit_activation(ActivationState state);
  /// Also counts and traces the migration. The caller sends the result, and `recipient` passes it to receive_state.
  [[nodiscard]] BufferChain encode_migration(const ActivationState& state, NodeId recipient);
  void receive_state(const RoutedState& routed);

  /// Passes on what is in the ledger of the calling worker, and in those of the others if that completes anything.
  void apply_ledger(WorkerState& worker);
  /// Applies the ledgers of all workers.
  void collect_ledgers();
  /// Wakes one worker for each job that the code under the node lock has queued, if it is still queued.
  void wake_workers() { wake_workers(core_.get_workers().get_control()); }
  /// The same for the calling worker, with any lock or none. It takes `own_job_count` of the jobs itself.
  void wake_workers(WorkerState& worker, std::size_t own_job_count = 0);
  /// On the event loop: applies its ledger, wakes workers and sends the messages, after the current callback.
  void schedule_effects() { effect_timer_.start_unless_pending(Duration::zero()); }
  /// The worker takes a job, or has found none. While `is_packing`, more halos are about to follow.
  void flush_messages(WorkerState& worker, bool is_packing);

  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  /// False after a failure, and while the messages wait for the disk or for their recipients.
  [[nodiscard]] bool may_start_jobs();
  /// Thread-safe. True if the last call of may_start_jobs has returned false, or the next one will.
  [[nodiscard]] bool was_stopped() const { return was_stopped_.load(std::memory_order_relaxed); }
  /// In a SafePoint. True if the computation will go on without a message from another node.
  [[nodiscard]] bool has_pending_work() const;
  /// What the oldest unfinished step waits for.
  [[nodiscard]] Duration IdleTimes::*find_idle_cause();
  /// The oldest reduction without which a step that is finished here cannot commit.
  [[nodiscard]] std::optional<ReductionKey> find_awaited_commit_reduction() const {
    return window_.find_awaited_commit_reduction(core_.get_table().get_oldest_step());
  }
  /// Names what this node's oldest unfinished work waits for. Empty if it waits for no message or reduction.
  [[nodiscard]] std::string describe_waiting_tasks() const;
  [[nodiscard]] const std::optional<StepFailure>& get_step_failure() const { return step_failure_; }

  [[nodiscard]] EngineCore& get_core() { return core_; }
  [[nodiscard]] TaskLender& get_lender() const { return *lender_; }
  [[nodiscard]] LoadSampler& get_sampler() { return sampler_; }
  [[nodiscard]] const ActivationTable& get_table() const { return core_.get_table(); }
  [[nodiscard]] const Reducer& get_reducer() const { return reducer_; }
  [[nodiscard]] const Router& get_router() const { return router_; }
  [[nodiscard]] const StepWindow& get_window() const { return window_; }

 private:
  [[nodiscard]] const ResolvedReduction* find_result(ReductionKey key) const override {
    return reducer_.find_result(key);
  }
  void load_result(ReductionKey key) override { std::ignore = reducer_.load_result(key); }
  void add_backlog_message(PatchMessage message) override { router_.add_backlog_message(std::move(message)); }
  [[nodiscard]] std::optional<PatchMessage> take_backlog_message(const MessageKey& key) override {
    return router_.take_backlog_message(key);
  }
  [[nodiscard]] std::optional<NodeId> find_remote_owner(ActivationId id, OwnerCache& cache) const override {
    return router_.find_remote_owner(id, cache);
  }
  [[nodiscard]] VisitLimit find_visit_limit(Step step, Step max_step) override;

  void take_ledger(WorkerState& worker);
  void apply_outputs(WorkerLedger& ledger);
  void apply_finished_steps(WorkerLedger& ledger);
  /// Returns the oldest live step, once the ledgers have been applied that hold anything of the steps before it.
  Step collect_finished_steps();
  void report_step_failure_if_due();
  /// Of the retained messages, the backlog and the results of Lifetime::kStep reductions, as far as they are in memory.
  [[nodiscard]] std::uint64_t count_unspilled_bytes() const;
  /// Beyond this, the node compresses what it cannot spill, and computes only up to the next stored step.
  [[nodiscard]] std::uint64_t get_unspilled_limit() const {
    return context_.resident_traffic_bytes * 5 / 2 + get_table().get_live_bytes();
  }
  /// Applies backpressure and requests a checkpoint, if the node cannot spill and holds too much.
  void limit_unspilled_bytes();
  [[nodiscard]] Step suspend_steps();
  void apply_extra_checkpoints(const ExtraCheckpoints& checkpoints, bool ends_suspension);
  /// Tells storage, the router and the sampler which steps are finished here.
  void report_progress();
  /// True while the copies of the steps before `oldest_step` wait for this node's contribution to `awaited_key_`.
  bool delay_copies(Step oldest_step);
  /// See RouteBatcher::HeldStepFunction.
  [[nodiscard]] std::optional<Step> find_held_step() const;
  bool deliver_message(PatchMessage& message);
  void deliver_results();
  void deliver_loaded_results();
  void deliver_loaded_messages(const std::vector<PatchMessage>& messages);
  /// Searches one slice of the ports of the first of `backlog_readers_`.
  void continue_backlog_search();
  void finish_step(const SafePoint& safe_point, Activation& activation, FinishedStep& finished);
  [[nodiscard]] bool is_run_end(Step step, const StepEnd& end) const {
    return step >= window_.get_final_step() || end.mark == StepMark::kEnd;
  }
  void start_successors(const SafePoint& safe_point, Activation& activation, FinishedStep& finished);
  void start_children(const Activation& activation, FinishedStep& finished);
  /// Starts one slice of the children of the first of `pending_spawns_`. The last slice finishes the parent's step.
  void continue_spawn();
  /// `finished_load` is added to the load of the sampled step.
  void sample_successors(const Activation& activation, const StepEnd& end, const PatchLoad& finished_load);
  /// As admit_activation, but leaves the activation gated.
  void route_state(ActivationState state);
  /// Returns its undelivered messages to the router.
  ActivationState remove_activation(const SafePoint& safe_point, Activation& activation);
  void send_to_owner(const ActivationState& state);
  /// True if the activation was admitted before. Fails the run if it then had another state.
  bool is_repeated(const ActivationState& state);

  const EngineContext& context_;
  RecordContext record_context_;
  StoredByteCost stored_byte_cost_;
  EngineCore core_;
  SpillFiles spill_files_;
  Reducer reducer_;
  Router router_;
  StepWindow window_;
  CheckpointScheduler checkpoint_scheduler_;
  TaskLender* lender_ = nullptr;
  LoadSampler sampler_;
  std::optional<StepFailure> step_failure_;
  ReductionKey awaited_key_;  ///< The newest reduction for which a patch on this node has had to wait.
  Step undelayed_step_;       ///< The copies of the steps before it are no longer delayed.
  Duration copy_time_{};      ///< What the copies of the last commit have cost a typical node.
  std::size_t member_count_ = 1;
  std::size_t unflushed_late_visit_count_ = 0;
  bool has_unflushed_replay_ = false;
  bool is_recovering_ = true;
  bool has_failed_ = false;
  bool has_unreported_progress_ = false;  ///< A ledger has had contributions or finished steps.
  /// Is exchanged for a worker's ledger, so that the worker can go on while that is applied. Null meanwhile.
  std::unique_ptr<WorkerLedger> spare_ledger_ = std::make_unique<WorkerLedger>();
  std::uint64_t collected_version_ = 0;  ///< See StepCounts::Progress.
  Step announced_step_;                  ///< The computed step of which the lender knows.
  std::size_t probe_index_ = 0;          ///< Of the live activation that find_idle_cause has looked at last.
  Duration IdleTimes::*probed_idle_cause_ = &IdleTimes::halo_wait;
  /// The activations whose children are started in slices. Each stays live and visited until its last one, so that no
  /// recovery, reduction or commit takes its step as finished.
  std::deque<std::pair<Activation*, FinishedStep>> pending_spawns_;
  std::deque<ActivationReference> backlog_readers_;  ///< Those whose stages have many ports left to search.
  Timer effect_timer_;
  Timer spawn_timer_;
  Timer backlog_timer_;
  Timer copy_delay_timer_;
  alignas(kCacheLineBytes) std::atomic<bool> was_stopped_ = false;
};

}  // namespace nudge
