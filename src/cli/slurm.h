// Derives a node's identity and addresses from the variables that `srun` sets.
#pragma once

#include "cli/node_config.h"

namespace nudge {

[[nodiscard]] bool is_slurm_task();

/// Sets the addresses, and the name, failure domain, node count and worker count unless given. The data directory
/// becomes a subdirectory for this task. Throws Error if a variable is missing or malformed.
void apply_slurm_environment(NodeConfig& config);

}  // namespace nudge
