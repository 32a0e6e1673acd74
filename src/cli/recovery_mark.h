// Marks the data directories of stopped nodes, so that their log restarts without a quorum of its voters.
#pragma once

#include <filesystem>
#include <vector>

#include "consensus/stored_run.h"

namespace nudge {

/// Opens the `directory` of a stopped node, and waits for the callback of `write`. Throws Error.
void write_to_directory(const std::filesystem::path& directory,
                        const std::function<void(Disk&, Disk::WriteCallback)>& write);

/// Returns what `directory` holds. Throws Error if that is no run, or if a node is running in it.
StoredRun mark_for_recovery(const std::filesystem::path& directory);

/// `directories` are those of a local cluster. Marks the one that find_recoverable_disk selects, if any.
void recover_complete_cluster(const std::vector<std::filesystem::path>& directories, bool is_parent_copied);

}  // namespace nudge
