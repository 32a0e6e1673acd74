// Starts an invocation's state from the archive, or checks it against the archive.
#pragma once

#include "consensus/commit_history.h"
#include "consensus/replicated_state.h"
#include "membership/control_plane.h"

namespace nudge {

/// Throws Error if `archived_step` exceeds `committed_step`: a start there would take back commits that clients have
/// seen.
void check_archive_is_not_ahead(Step committed_step, Step archived_step);

class ArchiveImporter {
 public:
  /// The references must stay valid.
  ArchiveImporter(const Platform& platform, const ControlOptions& options, CommitHistory& history)
      : platform_(platform), options_(options), history_(history) {}

  /// The state of a new run: at the archive's last step, or at step 0. Throws Error if the archive is unusable.
  [[nodiscard]] ReplicatedState create_first_state();
  /// For a `state` from the disks. Throws Error if the archive has a later step.
  void reconcile_with_archive(ReplicatedState& state);
  /// Call once the state from one of these two methods is accepted. Copies its archived commits, in the background.
  void import_history();
  /// Continues the commit history of `state` from the archive or the source of --from, in the background.
  void complete_history(const ReplicatedState& state);
  /// True while commits are being copied, or the history waits for an archive that can't be opened.
  [[nodiscard]] bool is_import_pending() const { return is_copying_ || blocked_step_ == history_.get_last_step(); }

 private:
  void import_archive(const ArchivedRun& archive, ReplicatedState& state);
  void copy_archived_commits(const ArchivedRun& archive);

  Platform platform_;
  const ControlOptions& options_;
  CommitHistory& history_;
  std::optional<ArchivedRun> imported_archive_;  ///< Of the last state, until import_history.
  bool is_copying_ = false;
  std::optional<Step> blocked_step_;  ///< The end of the history when complete_history last failed to open the archive.
};

}  // namespace nudge
