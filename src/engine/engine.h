// Connects the EngineCore to the rest of the node: it passes events in, and carries out the effects.
#pragma once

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
  void set_lender(TaskLender& lender) { lender_ = &lender; }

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
  /// Takes an activation that has not started, and makes it live or sends it to its owner. Drops a repeated one.
  void admit_activation(ActivationState state);

  /// Call after passing events to the core, and then call wake_workers.
  void apply_effects();
  /// Wakes one worker for each new job that is still queued.
  void wake_workers();
  /// On the event loop: calls both of the above, and sends the messages, after the current callback.
  void schedule_effects() { effect_timer_.start_unless_pending(Duration::zero()); }

  [[nodiscard]] EngineCore& get_core() { return core_; }
  // Transitional, until the lender and the census use get_core.
  const ActivationTable& get_table() { return core_.get_table(); }
  ReadyQueue& get_queue() { return core_.get_queue(); }
  CostModel& get_cost_model() { return core_.get_cost_model(); }
  Engine& get_shards() { return *this; }
  std::size_t get_runnable_count() { return core_.get_visits().get_size(); }
  void disable_shards() { no_light_ = true; }
  bool no_light_ = false;

  [[nodiscard]] TaskLender& get_lender() const { return *lender_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] const std::optional<StepFailure>& get_step_failure() const { return step_failure_; }
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  [[nodiscard]] LoadSampler& get_sampler() { return sampler_; }
  [[nodiscard]] Router& get_router() { return router_; }
  [[nodiscard]] const StepWindow& get_window() const { return window_; }

 private:
  [[nodiscard]] const ResolvedReduction* find_result(ReductionKey key) const override {
    return reducer_.find_result(key);
  }
  [[nodiscard]] bool is_remote(ActivationId id) const override { return router_.is_remote(id); }
  [[nodiscard]] VisitLimit reserve_steps(Step step, Step max_step) override;
  [[nodiscard]] bool needs_ready_queue(const Activation& activation) override {
    return no_light_ || lender_->select_for_audit(activation);
  }

  void report_step_failure_if_due();
  /// Tells storage, the router and the sampler which steps are finished here.
  void report_progress();
  bool deliver_message(PatchMessage& message);
  void deliver_results();
  void finish_step(Activation& activation, FinishedStep& finished);
  void start_successors(Activation& activation, FinishedStep& finished);
  void sample_successors(const Activation& activation, const StepEnd& end);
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
  EngineCore core_;
  Reducer reducer_;
  Router router_;
  StepWindow window_;
  TaskLender* lender_ = nullptr;
  LoadSampler sampler_;
  /// Until their result is known. A new epoch then spreads that instead.
  std::map<ReductionKey, std::vector<std::pair<Contribution, Token>>> retained_contributions_;
  std::optional<StepFailure> step_failure_;
  bool is_recovering_ = true;
  bool has_failed_ = false;
  Timer effect_timer_;
};

}  // namespace nudge
