// The life of one node's process: its start checks, its incarnations and its exit.
#pragma once

#include "invocation/node_config.h"

namespace nudge {

/// Returns when the node has ended. Throws Error if it fails.
[[nodiscard]] ExitCode run_node_process(const NodeConfig& arguments, const ApplicationFactory& create_application);

}  // namespace nudge
