// The log's quorum as the simulated disks show it, and the operator's remedy for its loss.
#pragma once

#include <vector>

#include "simulator/simulator.h"

namespace nudge {

/// Those of `machines` whose disks are voters in the latest log among them.
[[nodiscard]] std::vector<Machine*> list_voter_machines(const std::vector<Machine*>& machines);

/// True if `machines` have a log, but intact logs of at most half of its voters.
[[nodiscard]] bool lacks_voter_quorum(const std::vector<Machine*>& machines);

/// Kills the node on `machine` and runs `recover` on its disk, which takes a second.
void run_recover_command(Simulator& simulator, Machine& machine);

}  // namespace nudge
