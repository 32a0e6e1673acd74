// Connects the EngineCore to the rest of the node: it passes events in, and carries out the effects.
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

class Engine final : private EngineQueries {
 public:
  /// See EngineCore for `base_light_task_time`.
  Engine(const EngineContext& context, Duration base_light_task_time);

  /// Before the first view.
  void set_lender(TaskLender& lender) {
    lender_ = &lender;
    reducer_.set_load_exchange(lender.get_load_exchange());
  }

  /// Contributes everything retained again, because the old epoch's partial results are void.
  void on_view(const ViewPointer& view);
  void on_commit(const CommitRecord& commit);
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

  /// Call after passing events to the core, and then call wake_workers.
  void apply_effects();
  /// Wakes one worker for each new job that is still queued.
  void wake_workers();
  /// On the event loop: calls both of the above, and sends the messages, after the current callback.
  void schedule_effects() { effect_timer_.start_unless_pending(Duration::zero()); }
  /// A worker has taken a job, or has found none. While `is_packing`, more halos are about to follow.
  void flush_messages(bool has_idle_worker, bool is_packing);

  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  /// False after a failure, and while the messages wait for the disk or for their recipients.
  [[nodiscard]] bool may_start_jobs() const { return !has_failed_ && !router_.is_congested(); }
  /// True if the computation will go on without a message from another node.
  [[nodiscard]] bool has_pending_work() const;
  /// What the oldest unfinished step waits for.
  [[nodiscard]] Duration IdleTimes::*find_idle_cause() const;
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
  [[nodiscard]] bool load_result(ReductionKey key) override { return reducer_.load_result(key); }
  void add_backlog_message(PatchMessage message) override { router_.add_backlog_message(std::move(message)); }
  [[nodiscard]] std::optional<PatchMessage> take_backlog_message(const MessageKey& key) override {
    return router_.take_backlog_message(key);
  }
  [[nodiscard]] bool has_backlog() const override { return router_.has_backlog(); }
  [[nodiscard]] bool is_remote(ActivationId id) const override { return router_.is_remote(id); }
  [[nodiscard]] VisitLimit reserve_steps(Step step, Step max_step) override;
  [[nodiscard]] bool needs_ready_queue(const Activation& activation) override {
    return lender_->select_for_audit(activation);
  }

  void report_step_failure_if_due();
  /// Tells storage, the router and the sampler which steps are finished here.
  void report_progress();
  bool deliver_message(PatchMessage& message);
  void deliver_results();
  void deliver_loaded_inputs();
  void finish_step(Activation& activation, FinishedStep& finished);
  void start_successors(Activation& activation, FinishedStep& finished);
  void start_children(const Activation& activation, FinishedStep& finished);
  /// Starts one slice of the children of the first of `pending_spawns_`. The last slice finishes the parent's step.
  void continue_spawn();
  /// `finished_load` is added to the load of the sampled step.
  void sample_successors(const Activation& activation, const StepEnd& end, const PatchLoad& finished_load);
  /// As admit_activation, but leaves the activation gated.
  void route_state(ActivationState state);
  /// Returns its undelivered messages to the router.
  ActivationState remove_activation(Activation& activation);
  void send_to_owner(const ActivationState& state);
  void receive_state(const RoutedState& routed);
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
  TaskLender* lender_ = nullptr;
  LoadSampler sampler_;
  std::optional<StepFailure> step_failure_;
  std::size_t unflushed_late_visit_count_ = 0;
  bool is_recovering_ = true;
  bool has_failed_ = false;
  /// The activations whose children are started in slices. Each stays live and visited until its last one, so that no
  /// recovery, reduction or commit takes its step as finished.
  std::deque<std::pair<Activation*, FinishedStep>> pending_spawns_;
  Timer effect_timer_;
  Timer spawn_timer_;
};

}  // namespace nudge
