// Activations entering and leaving the node, which they do only between two steps.
#include "balancing/survey.h"
#include "engine/engine.h"

namespace nudge {

void Engine::set_tile_table(TileTable table) {
  const Step known_step = router_.get_known_step();
  core_.set_last_move_step(table.maps.rbegin()->first);
  router_.set_table(std::move(table));
  for (Activation* gated : core_.list_gated_after(known_step)) {
    // The owner may have got the state from another node, and finished the step.
    if (gated->id.step > window_.get_committed_step() && !router_.is_remote(gated->id)) continue;
    route_state(remove_activation(*gated));
  }
  router_.flush_all();
  window_.set_gate(router_.get_known_step());
  open_window();
  schedule_effects();
}

void Engine::admit_activation(ActivationState state) {
  route_state(std::move(state));
  open_window();
  schedule_effects();
}

void Engine::route_state(ActivationState state) {
  if (state.id.step <= window_.get_committed_step()) return;
  if (router_.is_remote(state.id)) return send_to_owner(state);
  if (is_repeated(state)) return;
  Activation& activation = core_.add_activation(std::move(state));
  activation.chunk_generation = context_.storage.get_chunk_generation();
  router_.reserve_step(activation.id.step);
  router_.deliver_early_messages(activation.id.patch, activation.id.step, kMaxStep);
}

ActivationState Engine::remove_activation(Activation& activation) {
  std::vector<PatchMessage> messages;
  ActivationState state = core_.remove_activation(activation, messages);
  for (PatchMessage& message : messages) router_.receive_message(std::move(message));
  return state;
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
  const double migration_seconds = estimate_move_seconds(CostFunction(context_.platform.network.get_link_estimate(), 1),
                                                         state.load, state.execution.get_state().get_size_bytes());
  admit_activation(std::move(state));
  if (Activation* activation = core_.get_table().find_live(id)) {
    activation->load.unamortized_seconds = static_cast<float>(migration_seconds);
    context_.counters.unprofitable_migrations += activation->load.unamortized_seconds > 0 ? 1 : 0;
  }
}

bool Engine::is_repeated(const ActivationState& state) {
  const std::optional<ActivationSummary> admitted = core_.get_table().find_admitted(state.id);
  if (!admitted) return false;
  if (admitted->token != state.token) {
    fail_step(state.id.step - 1, describe_duplicate_id(state.id));
  } else if (admitted->input_hash != state.input_hash) {
    fail_run(fmt::format("two executions of step {} disagree on the state of patch {}: a task is nondeterministic",
                         state.id.step - 1, state.id.patch));
  }
  return true;
}

void Engine::sample_successors(const Activation& activation, const StepEnd& end, const PatchLoad& finished_load) {
  if (!end.spawned.empty()) sampler_.record_spawn(activation.id.step);
  if (activation.id.step != sampler_.get_step()) return;
  std::vector<PatchSample> samples;
  const auto add_sample = [&](const PatchState& patch, bool is_spawned) {
    samples.push_back({patch.get_id(), patch.get_token(), activation.load, patch.get_size_bytes(),
                       activation.measurements.work.halo_bytes, activation.measurements.sent_message_count,
                       activation.neighbors, is_spawned});
  };
  for (const PatchState& child : end.spawned) add_sample(child, true);
  if (end.continues) add_sample(activation.execution.get_state(), false);
  sampler_.add_activation(finished_load, std::move(samples));
}

}  // namespace nudge
