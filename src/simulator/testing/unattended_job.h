// A batch job without an operator: watchdogs restart its nodes, and it is requeued after a long pause.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

/// Kills and hangs nodes and cuts the power of hosts, also during restarts and stops, and starts nodes only as
/// --restart and the job script do. Throws Error if the job stops without need, or stays paused. Returns with all nodes
/// started.
void run_unattended_job(SimulationRun& run, std::uint64_t seed);

}  // namespace nudge
