// Starts or resumes a cluster of node processes on this machine, and follows it to its end.
#pragma once

#include <filesystem>

#include "invocation/node_config.h"

namespace nudge {

struct LocalRunOptions {
  RunOptions run;
  ProcessOptions process;
  std::filesystem::path directory;
  std::filesystem::path dashboard_path;
};

/// Prints the committed steps. Throws Error if the run or its archive fails.
[[nodiscard]] ExitCode run_local_cluster(const LocalRunOptions& arguments,
                                         const ApplicationFactory& create_application);

}  // namespace nudge
