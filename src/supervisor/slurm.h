// Derives a node's identity and addresses from the variables that `srun` sets.
#pragma once

#include "invocation/node_config.h"

namespace nudge {

[[nodiscard]] bool is_slurm_task();

/// Returns a reason if the file that NUDGE_STOP_FILE names exists. It stands for a signal from before this process.
[[nodiscard]] std::optional<std::string> find_job_stop_reason();

/// Sets the addresses, and the name, failure domain, node count and worker count unless given. The data directory
/// becomes a subdirectory for this task. With NUDGE_RESTARTABLE_STEP, its name and port are the same in all steps of
/// the job. Throws Error if a variable is missing or malformed.
void apply_slurm_environment(NodeConfig& config);

/// Slurm derives the task count from the allocation unless it is given, and a task can't tell which. So the default
/// scale is 1. Throws Error if that would start a new run whose problem differs from `workload`, which has the task
/// count as its scale.
void choose_slurm_scale(NodeConfig& config, const Workload& workload, const ApplicationFactory& create_application);

}  // namespace nudge
