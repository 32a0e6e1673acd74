// Activations entering and leaving the node, which they do only between two steps.
#include "balancing/survey.h"
#include "engine/engine.h"

namespace nudge {

void Engine::set_tile_table(TileTable table) {
  const Step known_step = router_.get_known_step();
  router_.set_table(std::move(table));
  for (Activation* live : std::vector(table_.get_live())) {
    if (live->id.step <= known_step) continue;
    // The owner may have got the state from another node, and finished the step.
    if (live->id.step > window_.get_committed_step() && !router_.is_remote(live->id)) continue;
    table_.remove_unstarted(*live);
    admit_activation(std::move(static_cast<ActivationState&>(*live)));
    table_.release(*live);
  }
  router_.flush_all();
  window_.set_gate(router_.get_known_step());
  open_window();
  schedule_deferred_calls();
}

void Engine::admit_activation(ActivationState state) {
  NUDGE_CHECK(!state.execution.has_stage());
  if (state.id.step <= window_.get_committed_step()) return;
  schedule_deferred_calls();
  if (router_.is_remote(state.id)) return send_to_owner(state);
  if (is_repeated(state)) return;
  Activation& activation = table_.allocate(std::move(state));
  activation.chunk_generation = context_.storage.get_chunk_generation();
  make_live(activation);
}

void Engine::send_to_owner(const ActivationState& state) {
  BufferChain encoded_state = encode(state);
  ++context_.counters.migrations;
  context_.counters.migrated_bytes += get_size_bytes(encoded_state);
  if (context_.trace.is_recording()) {
    const Duration time = context_.platform.clock.get_time().time_since_epoch();
    context_.trace.add_migration({state.id, time, router_.find_owner(state.id), get_size_bytes(encoded_state)});
  }
  router_.send_state({state.id, state.token, state.input_hash}, std::move(encoded_state));
}

void Engine::receive_state(const RoutedState& routed) {
  ActivationState state;
  try {
    state = decode<ActivationState>(routed.encoded_state);
    if (state.execution.has_stage())
      throw_error("patch {} arrived in the middle of step {}", state.id.patch, state.id.step);
    state.execution.adopt_decoded(context_.application);
  } catch (const Error& error) {
    return fail_run(error.what());
  }
  const ActivationId id = state.id;
  if (is_repeated(state)) return;
  state.last_repeated_step = std::max(state.last_repeated_step, routed.last_repeated_step);
  state.load.unamortized_seconds = 0;
  const double price_seconds = estimate_move_seconds(CostFunction(context_.platform.network.get_link_estimate(), 1),
                                                     state.load, state.execution.get_state().get_size_bytes());
  admit_activation(std::move(state));
  if (Activation* activation = table_.find_live(id)) {
    activation->load.unamortized_seconds = static_cast<float>(price_seconds);
    context_.counters.unprofitable_migrations += activation->load.unamortized_seconds > 0 ? 1 : 0;
  }
}

bool Engine::is_repeated(const ActivationState& state) {
  const ActivationSummary* admitted = table_.find_admitted(state.id);
  if (admitted == nullptr) return false;
  if (admitted->token != state.token) {
    fail_step(state.id.step - 1, describe_duplicate_id(state.id));
  } else if (admitted->input_hash != state.input_hash) {
    fail_run(fmt::format("two executions of step {} disagree on the state of patch {}: a task is nondeterministic",
                         state.id.step - 1, state.id.patch));
  }
  return true;
}

void Engine::sample_successors(const Activation& activation, const StepEnd& end) {
  if (!end.spawned.empty()) sampler_.record_spawn(activation.id.step);
  if (activation.id.step != sampler_.get_step()) return;
  std::vector<PatchSample> samples;
  const auto add_sample = [&](const PatchState& patch, bool is_spawned) {
    samples.push_back({patch.get_id(), patch.get_token(), activation.load, patch.get_size_bytes(),
                       activation.work.halo_bytes, activation.sent_message_count, activation.neighbors, is_spawned});
  };
  for (const PatchState& child : end.spawned) add_sample(child, true);
  if (end.continues) add_sample(activation.execution.get_state(), false);
  sampler_.add_activation(activation.load, std::move(samples));
}

}  // namespace nudge
