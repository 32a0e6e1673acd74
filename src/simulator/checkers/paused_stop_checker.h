// Promise: the stop of a paused run loses no kept step and no consumer, in whatever order its nodes exit.
#pragma once

#include "simulator/checkers/expected_run.h"
#include "simulator/simulated_cluster.h"

namespace nudge {

/// A node that has exited without a log, and whose StoppedArchiver has reported success.
struct ArchivedNode {
  Machine* machine = nullptr;
  LogHead head;  ///< At its exit.
};

/// Throws Error unless every step in the archive equals the reference's, and the archive has
/// - the last step that one of `nodes` has logged, the last that one knows as acknowledged, and those of --keep-every,
///   each if the disks of `nodes` together hold it;
/// - exactly the `consumers`, with their positions, unless `nodes` is empty.
void check_paused_stop(SimulatedCluster& cluster, const ExpectedRun& expected, const std::vector<ArchivedNode>& nodes,
                       const std::map<std::string, Step>& consumers);

/// Throws Error unless the archive has `step`, at which a former invocation has stopped.
void check_stop_step_is_archived(SimulatedCluster& cluster, const ExpectedRun& expected, Step step);

}  // namespace nudge
