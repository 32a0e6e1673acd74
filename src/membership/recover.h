// The decision that a run's voters are lost for good.
#pragma once

#include <span>

#include "consensus/stored_run.h"

namespace nudge {

/// Marks the disk so that the next cluster it joins without a coordinator restarts the log from the latest one that is
/// present, although the voters have no quorum. Returns what this disk holds. Throws Error if that is no run.
StoredRun abandon_stored_voters(Disk& disk, Disk::WriteCallback callback);

/// The directory of a node that `run` starts.
struct LocalDisk {
  std::string node_name;
  Disk* disk = nullptr;
};

/// If `disks` lack a quorum only because at most 2 of them have lost their logs, and nothing indicates a newer log
/// elsewhere, returns the index of the one to mark with abandon_stored_voters. `is_parent_copied` tells that their
/// common directory was copied or moved as a whole.
[[nodiscard]] std::optional<std::size_t> find_recoverable_disk(std::span<const LocalDisk> disks, bool is_parent_copied);

}  // namespace nudge
