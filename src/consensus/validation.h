// Checks of the encoded values inside a peer's message, before they enter the log.
#pragma once

#include "consensus/raft_message.h"

namespace nudge {

/// True if the server ids are nonzero and distinct, and at least one server is a voter.
[[nodiscard]] bool is_valid_configuration(const Configuration& configuration);

/// Throws Error unless `snapshot` holds a state with a member table, at the snapshot's position.
void validate_snapshot(const Snapshot& snapshot);
/// Throws Error unless the commands and the snapshot of `message` can be applied.
void validate_payloads(const RaftMessage& message);

}  // namespace nudge
