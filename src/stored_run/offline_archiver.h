// Completes the archive from the data directories of nodes that have exited. Needs no quorum.
#pragma once

#include <filesystem>
#include <functional>

#include "membership/control_plane.h"
#include "storage/step_set.h"

namespace nudge {

/// The data directories lack records, or the archive is that of another run. A retry would not help.
class PermanentArchiveError : public Error {
 public:
  using Error::Error;
};

/// Archives the kept steps in `data_directory` that the archive lacks, and the last step. The directory holds all of
/// the cluster's disks, with at least one copy of each record. Also records `status`. Calls `report_progress` between
/// file operations. Throws Error.
void archive_remaining_steps(const std::filesystem::path& data_directory,
                             const std::filesystem::path& archive_directory, const RunStatus& status,
                             const std::function<void()>& report_progress);

/// The same for the directory of one node. Of a step that it holds only partly, it leaves a *contribution* in the
/// archive, and the last node to contribute publishes the step if it is whole. Returns the steps that this call has
/// published. Throws Error.
StepSet contribute_remaining_steps(const std::filesystem::path& data_directory,
                                   const std::filesystem::path& archive_directory,
                                   const std::function<void()>& report_progress);

}  // namespace nudge
