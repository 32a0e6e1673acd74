// A fault scenario's phase in which released steps are damaged in the archive, and are then computed again.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

/// Waits for a release, damages that step and all later ones in the archive, and restarts the nodes without any
/// segment. Returns while the recomputation is still due, or at once if the run finishes without a release.
void damage_released_steps(SimulationRun& run, std::uint64_t seed);

}  // namespace nudge
