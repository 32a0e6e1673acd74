// How `run` continues from what its data directory and archive hold.
#pragma once

#include <filesystem>

#include "invocation/options.h"

namespace nudge {

/// Completes `run` with the node count and the scale of an existing run. Throws Error if that has another identity, or
/// if starting from `directory` would lose stored steps.
[[nodiscard]] Workload load_or_resume_workload(const std::filesystem::path& directory, RunOptions& run,
                                               const ApplicationFactory& create_application);

}  // namespace nudge
