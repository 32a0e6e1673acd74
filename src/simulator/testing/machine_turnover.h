// A long history of one cluster, in which machines leave, are replaced, and later return with old or empty disks.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

/// Applies up to `event_count` random events to the started `run`, and leaves all of its machines running. The copies
/// are repaired between two events, so any number of disks is lost over time, but never more than 2 at once.
/// Throws Error on a violation, or if the cluster does not recover from an event.
void run_machine_turnover(SimulationRun& run, std::size_t event_count, std::uint64_t seed);

}  // namespace nudge
