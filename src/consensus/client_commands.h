// Decides what a client's request does to the current state.
#pragma once

#include "consensus/replicated_state.h"

namespace nudge {

inline constexpr const char* kClientStopReason = "a client requested a stop";

/// The commands that carry out `command`, in order. None if `state` makes it invalid or unsafe.
[[nodiscard]] std::vector<Command> expand_client_command(const ReplicatedState& state, const ClientCommand& command);

}  // namespace nudge
