#include "recovery/successor_claims.h"

namespace nudge {

SuccessorClaims::SuccessorClaims(const EngineContext& context, Engine& engine)
    : context_(context), engine_(engine), send_timer_(context.platform.clock, [this] { send_requests(); }) {
  context.messenger.subscribe<ClaimReply>([this](NodeId, const ClaimReply& reply) { receive_reply(reply); });
  engine.set_claimer([this](ActivationState state) {
    const NodeId home = engine_.get_router().get_homes().get_home(state.id.patch);
    unsent_requests_[home].claims.push_back({state.id, state.token, state.input_hash});
    const ActivationId id = state.id;
    pending_states_.emplace(id, std::move(state));
    send_timer_.start_unless_pending(Duration::zero());
  });
}

void SuccessorClaims::on_view() {
  for (const auto& [id, state] : pending_states_) retain_snapshot(state);
  pending_states_.clear();
  unsent_requests_.clear();
}

/// The predecessor counts as finished here, so this is the only source of a re-run if the successor's holder dies.
void SuccessorClaims::retain_snapshot(const ActivationState& state) {
  if (state.id.step > engine_.get_window().get_committed_step())
    engine_.get_table().retain_snapshot(state, encode(state));
}

void SuccessorClaims::send_requests() {
  for (const auto& [home, request] : std::exchange(unsent_requests_, {})) context_.messenger.send(home, request);
}

void SuccessorClaims::receive_reply(const ClaimReply& reply) {
  for (const ActivationId id : reply.refused) {
    if (const auto pending = pending_states_.extract(id)) retain_snapshot(pending.mapped());
  }
  for (const ActivationId id : reply.granted) {
    auto pending = pending_states_.extract(id);
    if (!pending) continue;
    pending.mapped().execution.get_state().forget_stored_chunks();
    engine_.admit_activation(std::move(pending.mapped()));
  }
}

}  // namespace nudge
