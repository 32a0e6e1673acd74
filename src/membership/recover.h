// The operator's decision that a run's voters are lost for good.
#pragma once

#include "consensus/stored_run.h"

namespace nudge {

/// Marks the disk so that the next cluster it joins without a coordinator rebuilds the log from the disk with the most
/// commits, although the voters have no quorum. Returns what this disk holds. Throws Error if that is no run.
StoredRun abandon_stored_voters(Disk& disk, Disk::WriteCallback callback);

}  // namespace nudge
