// What the jobs of a campaign pass on through an archive that has no step yet.
#pragma once

#include "consensus/replicated_state.h"
#include "platform/disk.h"

namespace nudge {

/// For ControlOptions::begin_invocation. Does nothing if `state` has a campaign from a log or a manifest. If an earlier
/// job has claimed `archive`, which may be null, `state` inherits its campaign and consumers. Otherwise it starts a new
/// campaign. Blocks, and throws Error if a read fails.
void assign_campaign(Disk* archive, ReplicatedState& state);

}  // namespace nudge
