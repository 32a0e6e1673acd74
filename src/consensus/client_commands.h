// Decides what a client's request does to the current state.
#pragma once

#include "consensus/replicated_state.h"

namespace nudge {

inline constexpr const char* kClientStopReason = "a client requested a stop";

/// Changes with each watch of the consumer `name`, so that the delayed commands of a former watch are void.
[[nodiscard]] std::uint64_t get_fencing_token(const std::map<std::string, std::string>& variables,
                                              const std::string& name);

/// True until a recovery has found the newest step complete. An older step may then be the last intact one.
[[nodiscard]] bool may_lack_newest_step(const ReplicatedState& state);

/// The commands that carry out `command`, in order. None if `state` makes it invalid or unsafe.
[[nodiscard]] std::vector<Command> expand_client_command(const ReplicatedState& state, const ClientCommand& command);

}  // namespace nudge
