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

/// Throws Error if `directory` is in use, is not writable or has no intact label. It writes no mark.
void check_recovery_preconditions(const std::filesystem::path& directory);

/// Writes nothing if `directory` has no mark. Throws Error.
void remove_recovery_mark(const std::filesystem::path& directory);

/// `directories` are those of a local cluster. Marks the one that find_recoverable_disk selects, and returns
/// false if there is none.
[[nodiscard]] bool recover_complete_cluster(const std::vector<std::filesystem::path>& directories,
                                            bool is_parent_copied);

}  // namespace nudge
