// The steps of activations. engine_stages.cpp has their tasks and inputs, and engine_tiles.cpp their changes of owner.
#include "engine/engine.h"

#include <algorithm>

#include "graph/input_guard.h"

namespace nudge {

Engine::Engine(const EngineContext& context, Duration base_light_task_time)
    : context_(context),
      record_context_{std::bind_front(&Storage::get_chunk_generation, &context.storage),
                      RecordCompressor(context.application)},
      reducer_(context.platform, context.messenger,
               {.is_locally_complete = [this](ReductionKey key) { return table_.have_all_contributed(key); },
                .on_results = [this] { deliver_results(); },
                .on_error = [this](Step step, const std::string& reason) { fail_step(step, reason); },
                .predict_load = [this] { return lender_->predict_load(); },
                .on_loads = [this](const std::vector<PredictedLoad>& loads) { lender_->on_loads(loads); }}),
      router_(context.platform, context.messenger, context.application, context.resident_traffic_bytes,
              {.deliver_message = [this](PatchMessage& message) { return deliver_message(message); },
               .deliver_state = [this](const RoutedState& state) { receive_state(state); },
               .retention = {.count_state_bytes = [this] { return table_.count_live_bytes(); },
                             .on_congestion_end = [this] { wake_worker(); }}}),
      window_(context, table_, reducer_),
      shards_(context.application, context.platform.executor.get_worker_count(),
              std::bind_front(&Reducer::find_result, &reducer_), [this] { wake_worker(); }),
      base_light_task_time_(base_light_task_time),
      deferred_call_timer_(context.platform.clock, [this] {
        run_deferred_calls();
        router_.flush();
      }) {}

void Engine::on_view(const ViewPointer& view) {
  is_recovering_ = true;
  record_context_.compressor.set_stored_byte_seconds(estimate_stored_byte_seconds(context_.platform));
  window_.on_view();
  reducer_.on_view(*view);
  router_.on_view(view);
  window_.set_gate(router_.get_known_step());
  shards_.limit_last_step(router_.get_known_step());
  for (const Activation* live : table_.get_live()) {
    for (const Contribution& contribution : live->contributions) reducer_.add_contribution(contribution, live->token);
  }
  for (const auto& [step, progress] : table_.get_step_progress()) {
    for (const auto& [contribution, token] : progress.contributions) reducer_.add_contribution(contribution, token);
  }
  open_window();
  schedule_deferred_calls();
}

void Engine::on_commit(const CommitRecord& commit) {
  record_context_.compressor.set_stored_byte_seconds(estimate_stored_byte_seconds(context_.platform));
  window_.on_commit(commit.step);
  reducer_.on_commit(commit);
  router_.on_commit(commit.step);
  table_.drop_steps_through(commit.step);
  open_window();
  report_step_failure_if_due();
}

void Engine::on_census_complete() {
  is_recovering_ = false;
  schedule_deferred_calls();
}

void Engine::open_window() {
  const Step limit = window_.get_limit();
  if (limit <= std::exchange(open_step_, limit)) return;
  for (Activation* live : table_.get_live()) {
    if (live->phase == Activation::Phase::kGated && live->id.step <= limit) start_step(*live);
  }
}

void Engine::fail_run(const std::string& reason) {
  if (!std::exchange(has_failed_, true)) context_.control.report_failure(reason);
}

void Engine::fail_step(Step step, const std::string& reason) {
  if (step_failure_ && step_failure_->step <= step) return;
  step_failure_ = {step, reason};
  context_.platform.process.log(LogLevel::kInfo, fmt::format("the run will fail before step {}: {}", step, reason));
  window_.set_failed_step(step);
  report_step_failure_if_due();
}

void Engine::fail_modified_record(ActivationId id, std::optional<BlockId> block) {
  // The write belongs to a later step, whose failure can now never become due. It probably names the task.
  fail_step(
      id.step,
      fmt::format(
          "write to an input: {} of patch {} changed while step {} was being stored, so that step is not committed. {}",
          block ? describe_block(context_.application, *block) : "the descriptor", id.patch, id.step,
          step_failure_ ? "After it, " + step_failure_->reason : "`reference --check` names the task"));
}

void Engine::report_step_failure_if_due() {
  if (step_failure_ && step_failure_->step <= window_.get_committed_step() + 1) fail_run(step_failure_->reason);
}

ActivationState Engine::create_state(PatchState patch, Step step, const PatchCost* parent_cost) {
  ActivationState state{.execution = PatchExecution(std::move(patch)), .cost = cost_model_.create_cost(parent_cost)};
  begin_step(state, step);
  return state;
}

void Engine::finish_step(Activation& activation, FinishedStep& finished) {
  const Step step = activation.id.step;
  if (activation.phase != Activation::Phase::kInShard) cost_model_.finish_step(activation.cost);
  activation.is_light = activation.longest_task_time <= get_light_task_time(activation);
  table_.move_to_finished(activation);
  window_.add_finished_work(activation, finished.end);
  schedule_deferred_calls();

  finished.set_chunk_generation(activation, context_.storage.get_chunk_generation());
  update_load(activation, activation.work);
  if (finished.end.continues && !finished.records.empty()) activation.load.add_record(finished.records.back());
  step < window_.get_final_step() ? start_successors(activation, finished) : table_.release(activation);
  for (PatchRecord& record : finished.records) context_.storage.write_record(std::move(record));
}

void Engine::update_load(Activation& activation, const AppliedWork& work) {
  context_.counters.computed_step = std::max(context_.counters.computed_step, activation.id.step);
  const bool was_unamortized = activation.load.unamortized_seconds > 0;
  activation.load.add_step(work.task_cpu_time);
  if (was_unamortized && activation.load.unamortized_seconds == 0) --context_.counters.unprofitable_migrations;
}

void Engine::start_successors(Activation& activation, FinishedStep& finished) {
  const Step step = activation.id.step;
  sample_successors(activation, finished.end);
  if (window_.is_stored(step)) activation.uncommitted_reductions.clear();
  const auto inherit_lineage = [&](ActivationState& successor, std::size_t record_index) {
    successor.input_hash = finished.records.empty() ? Hash128{} : finished.records[record_index].hash;
    successor.last_repeated_step = activation.last_repeated_step;
  };

  for (std::size_t index = 0; index < finished.end.spawned.size(); ++index) {
    ActivationState child = create_state(std::move(finished.end.spawned[index]), step + 1, &activation.cost);
    inherit_lineage(child, index);
    child.uncommitted_reductions = activation.uncommitted_reductions;
    child.load = activation.load;
    child.load.unamortized_seconds = 0;
    admit_activation(std::move(child));
  }
  if (!finished.end.continues) return table_.release(activation);

  // The continuing patch reuses the activation, with its allocations.
  inherit_lineage(activation, finished.end.spawned.size());
  begin_step(activation, step + 1);
  if (!router_.is_remote(activation.id) && table_.find_admitted(activation.id) == nullptr) return make_live(activation);
  admit_activation(std::move(static_cast<ActivationState&>(activation)));
  table_.release(activation);
}

void Engine::begin_step(ActivationState& state, Step step) {
  state.execution.begin_step(step);
  state.id = state.execution.get_id();
  state.token = state.execution.get_state().get_token();
  cost_model_.begin_step(state.id.patch, step, state.cost);
}

void Engine::run_deferred_calls() {
  while (std::exchange(has_deferred_calls_, false)) {
    reducer_.forward_partials();
    const Step oldest_step = window_.report_finished_steps();
    if (!is_recovering_) router_.set_oldest_step(oldest_step);
    sampler_.update_progress(oldest_step);
  }
}

void Engine::make_live(Activation& activation) {
  table_.add_live(activation);
  activation.phase = Activation::Phase::kGated;
  activation.size_bytes = activation.execution.get_state().get_size_bytes();
  activation.reset_measurements();
  router_.reserve_step(activation.id.step);
  router_.deliver_early_messages(activation.id.patch, activation.id.step, activation.id.step);
  if (activation.id.step <= window_.get_limit()) return start_step(activation);
  open_step_ = std::min(open_step_, activation.id.step - 1);
}

void Engine::schedule_deferred_calls() {
  has_deferred_calls_ = true;
  if (!is_in_worker_) deferred_call_timer_.start_unless_pending(Duration::zero());
}

void Engine::wake_worker() {
  if (!is_in_worker_) context_.platform.executor.wake_worker();
}

}  // namespace nudge
