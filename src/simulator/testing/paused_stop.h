// The stop of a paused run, whose nodes complete the archive without a quorum, and its resume.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

/// Kills nodes of the started `run`, which has an archive, until it pauses. Stops the others at random times, runs a
/// StoppedArchiver on each while the archive and the machines fail, and starts all nodes again, some of them late.
/// Returns the steps that the resume must archive. Throws Error on a violation.
[[nodiscard]] std::vector<Step> run_paused_stop(SimulationRun& run, const ExpectedRun& expected, std::uint64_t seed);

}  // namespace nudge
