// Activations entering and leaving the node, which they do only between two steps.
#include "balancing/survey.h"
#include "engine/engine.h"

namespace nudge {

void Engine::set_tile_table(TileTable table) {
  const SafePoint safe_point = core_.enter_safe_point();
  // The ledgers may hold messages for a lost owner. Once they are retained, the new table's replay routes them again.
  if (!router_.has_table()) collect_ledgers();
  const Step known_step = router_.get_known_step();
  const bool have_owners_changed = !router_.has_table() || table.maps.rbegin()->first > known_step;
  core_.set_last_move_step(safe_point, table.maps.rbegin()->first);
  router_.set_table(std::move(table));
  // The owner may have got the state from another node, and finished the step.
  const auto must_leave = [this](ActivationId id) {
    return id.step <= window_.get_committed_step() || router_.is_remote(id);
  };
  for (Activation* gated : core_.take_gated(safe_point, known_step, must_leave, have_owners_changed))
    route_state(remove_activation(safe_point, *gated));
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
  const SafePoint safe_point = core_.enter_safe_point();
  Activation& activation = core_.add_activation(safe_point, std::move(state));
  activation.chunk_generation = context_.storage.get_chunk_generation();
  router_.reserve_step(activation.id.step);
  // Early messages may be in the backlog.
  core_.set_backlog(router_.has_backlog());
  router_.deliver_early_messages(activation.id.patch, activation.id.step, kMaxStep);
}

ActivationState Engine::remove_activation(const SafePoint& safe_point, Activation& activation) {
  std::vector<PatchMessage> messages;
  ActivationState state = core_.remove_activation(safe_point, activation, messages);
  for (PatchMessage& message : messages) router_.receive_message(std::move(message));
  state.loan_history.add_former_owner(context_.messenger.get_self());
  return state;
}

BufferChain Engine::encode_migration(const ActivationState& state, NodeId recipient) {
  BufferChain encoded_state = encode(state);
  ++context_.counters.migrations;
  context_.counters.migrated_bytes += get_size_bytes(encoded_state);
  if (context_.trace.is_recording()) {
    const Duration time = context_.platform.clock.get_time().time_since_epoch();
    context_.trace.add_migration({state.id, time, recipient, get_size_bytes(encoded_state)});
  }
  return encoded_state;
}

void Engine::send_to_owner(const ActivationState& state) {
  router_.send_state({state.id, state.token, state.input_hash}, encode_migration(state, router_.find_owner(state.id)));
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
  const SafePoint safe_point = core_.enter_safe_point();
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
  samples.reserve(end.spawned.size() + 1);
  for (const PatchState& child : end.spawned) samples.push_back(activation.create_sample(child, true));
  if (end.continues) samples.push_back(activation.create_sample(activation.execution.get_state()));
  sampler_.add_activation(finished_load, samples);
}

}  // namespace nudge
