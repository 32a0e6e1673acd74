// Starts the successor of a re-run activation only if no survivor has it already.
#pragma once

#include <map>
#include <vector>

#include "engine/engine.h"
#include "recovery/census_messages.h"

namespace nudge {

class SuccessorClaims {
 public:
  SuccessorClaims(const EngineContext& context, Engine& engine);

  /// Turns unanswered claims into snapshots, so that the new census decides on them.
  void on_view();

 private:
  void retain_snapshot(const ActivationState& state);
  void send_requests();
  void receive_reply(const ClaimReply& reply);

  const EngineContext& context_;
  Engine& engine_;
  std::map<ActivationId, ActivationState> pending_states_;
  std::map<NodeId, ClaimRequest> unsent_requests_;
  Timer send_timer_;
};

}  // namespace nudge
