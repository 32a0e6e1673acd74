// Gives the run key back to data directories that have lost all files but their segments.
#pragma once

#include <filesystem>
#include <vector>

namespace nudge {

/// A segment's name has the random id of its writer. So a directory without a key file and a readable log belongs to
/// the run of another of the `directories` if they share a name. Writes that run's key into each such directory.
/// Throws Error if a node is running in it.
void restore_run_keys(const std::vector<std::filesystem::path>& directories);

}  // namespace nudge
