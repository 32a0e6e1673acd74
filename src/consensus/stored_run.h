// Offline access to the control files of one data directory. Blocking and read-only, so a node may be running on it.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/commit_record.h"
#include "consensus/replicated_state.h"
#include "platform/disk.h"

namespace nudge {

struct StoredRun {
  RunId run_id;
  DiskId disk;
  RunIdentity identity;
  RunSettings settings;
  std::map<std::string, std::string> variables;
  /// The newest commit on this disk. On a voter it may be unacknowledged: see select_latest_run.
  Step committed_step;
  bool is_finished = false;  ///< The last invocation reached its final step or was stopped.
  bool is_failed = false;
  std::string reason;  ///< Why it was stopped or failed.
  Configuration servers;
  LogPosition position;
  Step acknowledged_step;  ///< The last step of the commit history.
  Lineage lineage;
  bool is_log_outdated = false;         ///< See StoredLog::is_outdated. The outcome and the settings may then be old.
  bool is_log_intact = false;           ///< See StoredLog::is_intact.
  std::optional<Step> recomputed_step;  ///< See RunStatus.
};

/// What a node finds on its disk when it starts.
struct StoredLog {
  std::optional<ReplicatedState> state;  ///< The log file's, with the commits that only the history holds.
  Step acknowledged_step;                ///< The last step of the commit history.
  /// False if the log is missing or has lost synced entries. The disk then does not count toward a quorum.
  bool is_intact = false;
  bool is_outdated = false;  ///< A voter's log that ends before its commit history.
};

/// Throws Error on a newer format.
[[nodiscard]] StoredLog read_stored_log(Disk& disk);

/// Returns nothing if the disk holds no run. Throws Error on a newer format.
[[nodiscard]] std::optional<StoredRun> read_stored_run(Disk& disk);

/// Returns the element of `runs`, which is not empty, from which a resume with these disks continues.
[[nodiscard]] const StoredRun& select_latest_run(const std::vector<StoredRun>& runs);

/// Returns consecutive commits, from the first at or after `first_step`, at most `max_count` and possibly fewer than
/// the disk holds. Returns none if this disk lacks that commit or its copy is corrupt: try another disk.
[[nodiscard]] std::vector<CommitRecord> read_stored_commits(Disk& disk, Step first_step, std::size_t max_count);

/// The names of the control files that are damaged. An interrupted append to control.log is no damage.
[[nodiscard]] std::vector<std::string> find_corrupt_control_files(Disk& disk);

}  // namespace nudge
