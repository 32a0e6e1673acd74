// The decision that a run's voters are lost for good.
#pragma once

#include <span>

#include "consensus/stored_run.h"

namespace nudge {

/// Marks the disk so that the next cluster it joins without a coordinator restarts the log from the latest one that is
/// present, although the voters have no quorum. Returns what this disk holds. Throws Error if that is no run.
StoredRun abandon_stored_voters(Disk& disk, Disk::WriteCallback callback);

/// `disks` are all that a run has, so no newer log can appear. If they lack a quorum because at most 2 voters have lost
/// their logs, returns the index of the one to mark with abandon_stored_voters.
[[nodiscard]] std::optional<std::size_t> find_recoverable_disk(std::span<Disk* const> disks);

}  // namespace nudge
