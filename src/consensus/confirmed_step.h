// Which of the last commits in stopped data directories a reader may deliver.
#pragma once

#include <vector>

#include "consensus/stored_run.h"

namespace nudge {

/// Returns the last step of `latest` whose commit 3 disks have or may have had, so no later one was acknowledged. A
/// voter whose log is absent, damaged or stale counts as one of the 3. `latest` is select_latest_run of `runs`.
[[nodiscard]] Step find_confirmed_step(const std::vector<StoredRun>& runs, const StoredRun& latest);

/// The last step of any commit history of `runs`, which is not empty.
[[nodiscard]] Step find_acknowledged_step(const std::vector<StoredRun>& runs);

}  // namespace nudge
