// Epochs, commits, failures and the effects of the core. engine_tiles.cpp has the changes of owner.
#include "engine/engine.h"

#include <algorithm>

#include "graph/input_guard.h"

namespace nudge {
namespace {

/// A visit finishes up to two steps, and begins the next.
constexpr std::uint64_t kMaxNewStepsPerVisit = 3;
/// Light patches are in several stages at once, so peers may need the halos of an older stage long before this node
/// begins a new one. Those leave in this many parts per stage. See journal/visits.md.
constexpr std::size_t kLateFlushesPerStage = 4;
/// No heartbeat is sent while a callback holds the node lock. A slice takes some milliseconds.
constexpr std::size_t kMaxChildrenPerSlice = 2048;
constexpr Duration kSpawnSliceInterval = std::chrono::milliseconds(1);

Hash128 get_record_hash(const FinishedStep& finished, std::size_t index) {
  return finished.records.empty() ? Hash128{} : finished.records[index].hash;
}

}  // namespace

Engine::Engine(const EngineContext& context, Duration base_light_task_time)
    : context_(context),
      record_context_{std::bind_front(&Storage::get_chunk_generation, &context.storage),
                      RecordCompressor(context.application)},
      core_(context.application, *this, context.counters, context.platform.executor.get_worker_count(),
            base_light_task_time),
      spill_files_(context.platform, [this] { context_.platform.executor.wake_worker(); }),
      reducer_(context.platform, context.messenger, spill_files_, context.resident_traffic_bytes,
               {.is_locally_complete = [this](ReductionKey key) { return core_.get_table().have_all_contributed(key); },
                .on_results = [this] { deliver_results(); },
                .on_load = [this] { deliver_loaded_inputs(); },
                .on_error = [this](Step step, const std::string& reason) { fail_step(step, reason); }}),
      router_(context.platform, context.messenger, context.application, spill_files_, context.resident_traffic_bytes,
              {.deliver_message = [this](PatchMessage& message) { return deliver_message(message); },
               .deliver_state = [this](const RoutedState& state) { receive_state(state); },
               .count_state_bytes = [this] { return core_.get_table().get_live_bytes(); },
               .on_congestion_end = [this] { context_.platform.executor.wake_worker(); },
               .on_backlog_load = [this] { deliver_loaded_inputs(); }}),
      window_(context, reducer_),
      effect_timer_(context.platform.clock,
                    [this] {
                      apply_effects();
                      reducer_.forward_partials();
                      report_progress();
                      wake_workers();
                      router_.flush();
                    }),
      spawn_timer_(context.platform.clock, [this] { continue_spawn(); }) {}

void Engine::on_view(const ViewPointer& view) {
  is_recovering_ = true;
  record_context_.compressor.set_stored_byte_seconds(stored_byte_cost_.estimate_seconds(context_.platform));
  window_.on_view();
  reducer_.on_view(*view);
  router_.on_view(view);
  window_.set_gate(router_.get_known_step());
  schedule_effects();
}

void Engine::on_commit(const CommitRecord& commit) {
  // The commits of earlier invocations arrive before the first view.
  const Step computed_step = context_.counters.computed_step;
  // The final commit is always awaited, so it counts in advance.
  stored_byte_cost_.record_commit(computed_step >= commit.step &&
                                  (computed_step >= window_.get_storage_limit() ||
                                   window_.get_commit_step(commit.step + 1) == window_.get_final_step()));
  record_context_.compressor.set_stored_byte_seconds(stored_byte_cost_.estimate_seconds(context_.platform));
  window_.on_commit(commit.step);
  reducer_.on_commit(commit);
  router_.on_commit(commit.step);
  core_.drop_steps_through(commit.step);
  open_window();
  report_step_failure_if_due();
}

void Engine::on_recovery_complete() {
  is_recovering_ = false;
  schedule_effects();
}

void Engine::open_window() {
  core_.open_steps(window_.get_limit());
  wake_workers();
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

EngineQueries::VisitLimit Engine::reserve_steps(Step step, Step max_step) {
  const Step stored_step = window_.get_commit_step(step);
  Step last_step = std::min(max_step, stored_step);
  if (last_step > step) {
    last_step = std::max(step, std::min({last_step, window_.get_limit(), router_.get_last_step_of_owners(step),
                                         sampler_.get_step() >= step ? sampler_.get_step() : kMaxStep,
                                         context_.counters.computed_step + kMaxNewStepsPerVisit}));
    router_.reserve_step(last_step);
  }
  return {last_step, last_step == stored_step ? &record_context_ : nullptr};
}

void Engine::apply_effects() {
  EngineEffects& effects = core_.get_effects();
  const bool has_progress = !effects.contributions.empty() || !effects.step_work.empty();
  for (const auto& [step, reason] : effects.failures) fail_step(step, reason);
  for (const auto& [step, work] : effects.step_work) window_.add_step_work(step, *work);
  for (const auto& [contribution, token] : effects.contributions) reducer_.add_contribution(contribution, token);
  for (auto& [message, sender, is_deferrable] : effects.messages) {
    const Step step = message.destination.step;
    const std::uint64_t size_bytes = message.payload.size();
    if (router_.send_message(std::move(message), is_deferrable)) window_.add_remote_bytes(step, size_bytes);
  }
  for (auto& [activation, finished] : effects.finished_steps) {
    if (finished.end.spawned.size() <= kMaxChildrenPerSlice) {
      finish_step(*activation, finished);
    } else {
      pending_spawns_.emplace_back(activation, std::move(finished));
      spawn_timer_.start_unless_pending(kSpawnSliceInterval);
    }
  }
  for (const auto& [activation, task] : effects.ready_tasks) lender_->on_task_ready(*activation, task);
  unflushed_late_visit_count_ += effects.late_visit_count;
  effects.clear();
  core_.open_steps(window_.get_limit());
  if (!has_progress) return;
  reducer_.forward_partials();
  report_progress();
}

void Engine::wake_workers() {
  Executor& executor = context_.platform.executor;
  const std::size_t job_count = core_.take_new_job_count();
  for (std::size_t count = 0; count < job_count && count < executor.get_worker_count(); ++count) executor.wake_worker();
}

void Engine::flush_messages(bool has_idle_worker, bool is_packing) {
  router_.set_idle(has_idle_worker);
  router_.set_open_reduction(reducer_.has_open_contributions());
  router_.begin_stage(core_.get_effects().newest_stage);
  if (is_packing) return;
  if (!has_idle_worker && kLateFlushesPerStage * unflushed_late_visit_count_ < core_.get_table().get_live().size()) {
    return router_.flush();
  }
  unflushed_late_visit_count_ = 0;
  router_.flush_all();
}

bool Engine::has_pending_work() const {
  // The owner runs a lent task itself if the loan is lost.
  return is_recovering_ || core_.count_queued_jobs() + core_.get_lent_task_count() > 0 ||
         router_.has_background_work() || !pending_spawns_.empty();
}

Duration IdleTimes::*Engine::find_idle_cause() const {
  if (is_recovering_) return &IdleTimes::recovery;
  const Activation* oldest = core_.get_table().find_oldest_live();
  if (oldest != nullptr && oldest->is_running()) return &IdleTimes::no_work;
  // Congestion lowers the limit below steps that have begun. Their patches then wait for neighbors that have not.
  const Step step = oldest != nullptr ? oldest->id.step : context_.counters.computed_step;
  if (step > window_.get_storage_limit()) return &IdleTimes::storage;
  if (oldest == nullptr || oldest->phase == Activation::Phase::kGated) return &IdleTimes::no_work;
  return oldest->awaited_keys.empty() ? &IdleTimes::halo_wait : &IdleTimes::reduction_wait;
}

std::string Engine::describe_waiting_tasks() const {
  if (const auto key = find_awaited_commit_reduction()) {
    return fmt::format("the commit waits for {}, which needs one contribution from every patch",
                       describe_reduction(*key));
  }
  return describe_waits(context_.application, core_.list_waiting_executions());
}

void Engine::report_progress() {
  const Step oldest_step = core_.get_table().get_oldest_step();
  window_.report_steps_before(oldest_step);
  if (!is_recovering_) router_.set_oldest_step(oldest_step);
  sampler_.update_progress(oldest_step);
}

bool Engine::deliver_message(PatchMessage& message) {
  const bool is_delivered = core_.deliver_message(message);
  wake_workers();
  return is_delivered;
}

void Engine::deliver_results() {
  core_.deliver_results();
  open_window();
  router_.flush_all();
  report_progress();
}

void Engine::deliver_loaded_inputs() {
  core_.deliver_loaded_inputs();
  wake_workers();
}

void Engine::finish_step(Activation& activation, FinishedStep& finished) {
  window_.add_successors(activation, finished.end);
  finished.set_chunk_generation(activation, context_.storage.get_chunk_generation());
  if (finished.end.continues && !finished.records.empty()) activation.load.add_record(finished.records.back());
  if (activation.id.step < window_.get_final_step()) {
    start_successors(activation, finished);
  } else {
    remove_activation(activation);
  }
  for (PatchRecord& record : finished.records) context_.storage.write_record(std::move(record));
}

void Engine::continue_spawn() {
  auto& [activation, finished] = pending_spawns_.front();
  if (finished.end.spawned.size() <= kMaxChildrenPerSlice) {
    finish_step(*activation, finished);
    pending_spawns_.pop_front();
  } else {
    finished.set_chunk_generation(*activation, context_.storage.get_chunk_generation());
    FinishedStep slice = finished.take_children(kMaxChildrenPerSlice);
    window_.add_successors(*activation, slice.end);
    if (activation->id.step < window_.get_final_step()) {
      sample_successors(*activation, slice.end, {});
      start_children(*activation, slice);
    }
    for (PatchRecord& record : slice.records) context_.storage.write_record(std::move(record));
  }
  if (!pending_spawns_.empty()) spawn_timer_.start(kSpawnSliceInterval);
  open_window();
  schedule_effects();
}

void Engine::start_children(const Activation& activation, FinishedStep& finished) {
  const Step step = activation.id.step;
  for (std::size_t index = 0; index < finished.end.spawned.size(); ++index) {
    ActivationState child{.last_repeated_step = activation.last_repeated_step,
                          .load = activation.load,
                          .execution = PatchExecution(std::move(finished.end.spawned[index])),
                          .cost = CostModel::create_cost(&activation.cost)};
    child.load.unamortized_seconds = 0;
    if (!window_.is_stored(step)) child.uncommitted_reductions = activation.uncommitted_reductions;
    child.begin_step(step + 1, get_record_hash(finished, index));
    route_state(std::move(child));
  }
}

void Engine::start_successors(Activation& activation, FinishedStep& finished) {
  const auto [patch, step] = activation.id;
  sample_successors(activation, finished.end, activation.load);
  start_children(activation, finished);
  if (window_.is_stored(step)) activation.uncommitted_reductions.clear();
  const std::size_t child_count = finished.end.spawned.size();
  if (finished.end.continues && step < activation.last_step && !router_.is_remote({patch, step + 1})) {
    core_.continue_activation(activation, get_record_hash(finished, child_count));
    return router_.reserve_step(step + 1);
  }
  ActivationState state = remove_activation(activation);
  if (!finished.end.continues) return;
  state.begin_step(step + 1, get_record_hash(finished, child_count));
  route_state(std::move(state));
}

}  // namespace nudge
