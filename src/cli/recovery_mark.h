// Marks the data directories of stopped nodes, so that their log restarts without a quorum of its voters.
#pragma once

#include <filesystem>
#include <vector>

#include "consensus/stored_run.h"

namespace nudge {

/// Returns what `directory` holds. Throws Error if that is no run, or if a node is running in it.
StoredRun mark_for_recovery(const std::filesystem::path& directory);

/// `directories` are all that a run has. Marks one if the log lacks a quorum only because 2 voters have lost their
/// logs.
void recover_complete_cluster(const std::vector<std::filesystem::path>& directories);

}  // namespace nudge
