// Faults that FaultInjector lacks, because it ends each of its own.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

/// Advances the started `run`, of at least 5 nodes, to random steps after its founding, also before the first commit.
/// There, one disk hangs or fails for good, a second machine or its disk may be lost for good, and reads fail for up to
/// a minute on any disks. At least 3 disks keep working, so the run must finish.
void inject_disk_faults(SimulationRun& run, std::uint64_t seed);

}  // namespace nudge
