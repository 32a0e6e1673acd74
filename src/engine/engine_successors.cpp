// The ends of steps that change the set of activations: spawns, retirements, moves and the final step.
#include "engine/engine.h"

namespace nudge {
namespace {

/// No heartbeat is sent while a callback holds the node lock. A slice takes some milliseconds.
constexpr std::size_t kMaxChildrenPerSlice = 2048;
constexpr Duration kSpawnSliceInterval = std::chrono::milliseconds(1);

Hash128 get_record_hash(const FinishedStep& finished, std::size_t index) {
  return finished.records.empty() ? Hash128{} : finished.records[index].hash;
}

}  // namespace

void Engine::apply_finished_steps(WorkerLedger& ledger) {
  if (ledger.finished_steps.empty()) return;
  const SafePoint safe_point = core_.enter_safe_point();
  for (auto& [activation, finished] : ledger.finished_steps) {
    if (finished.end.spawned.size() <= kMaxChildrenPerSlice) {
      finish_step(safe_point, *activation, finished);
      std::ranges::move(finished.records, std::back_inserter(ledger.records));
    } else {
      pending_spawns_.emplace_back(activation, std::move(finished));
      spawn_timer_.start_unless_pending(kSpawnSliceInterval);
    }
  }
}

void Engine::finish_step(const SafePoint& safe_point, Activation& activation, FinishedStep& finished) {
  window_.add_reduction_keys(activation.id.step, activation.uncommitted_reductions);
  finished.set_chunk_generation(activation, context_.storage.get_chunk_generation());
  if (finished.end.continues && !finished.records.empty()) activation.load.add_record(finished.records.back());
  if (!is_run_end(activation.id.step, finished.end)) {
    start_successors(safe_point, activation, finished);
  } else {
    remove_activation(safe_point, activation);
  }
}

void Engine::continue_spawn() {
  const SafePoint safe_point = core_.enter_safe_point();
  auto& [activation, finished] = pending_spawns_.front();
  if (finished.end.spawned.size() <= kMaxChildrenPerSlice) {
    finish_step(safe_point, *activation, finished);
    for (PatchRecord& record : finished.records) context_.storage.write_record(std::move(record));
    pending_spawns_.pop_front();
  } else {
    finished.set_chunk_generation(*activation, context_.storage.get_chunk_generation());
    FinishedStep slice = finished.take_children(kMaxChildrenPerSlice);
    if (!is_run_end(activation->id.step, finished.end)) {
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

void Engine::start_successors(const SafePoint& safe_point, Activation& activation, FinishedStep& finished) {
  const auto [patch, step] = activation.id;
  sample_successors(activation, finished.end, activation.load);
  start_children(activation, finished);
  if (window_.is_stored(step)) activation.uncommitted_reductions.clear();
  const std::size_t child_count = finished.end.spawned.size();
  if (finished.end.continues && step < activation.last_step && !router_.is_remote({patch, step + 1})) {
    return core_.continue_activation(safe_point, activation, get_record_hash(finished, child_count));
  }
  ActivationState state = remove_activation(safe_point, activation);
  if (!finished.end.continues) return;
  state.begin_step(step + 1, get_record_hash(finished, child_count));
  route_state(std::move(state));
}

}  // namespace nudge
