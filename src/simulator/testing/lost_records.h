// The loss of all copies of some records of the last commit, with further faults while the run computes them again.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

/// Cuts the power of all holders of a record of the last commit, or of the last recomputed step, unless that takes a
/// majority of the voters or leaves fewer than 4 machines. Returns the machines.
std::vector<Machine*> cut_power_of_replica_set(SimulatedCluster& cluster, SeededRandom& random);

/// The recomputation that any running node knows of.
[[nodiscard]] std::optional<Recomputation> find_recomputation(SimulatedCluster& cluster);

/// Lets the started `run` lose records at a random step, injects faults into the recomputation, and returns after it.
/// Throws Error on a violation, or if the recomputed steps lack copies.
void run_record_loss(SimulationRun& run, const ExpectedRun& expected, std::uint64_t seed);

}  // namespace nudge
