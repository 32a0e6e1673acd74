// Follows the logged RecoveryPoint, and decides which steps the engine may release. See journal/bounded-memory.md and
// journal/recomputation.md.
#pragma once

#include "membership/control_plane.h"

namespace nudge {

/// A node that has released a step has dropped what a recovery from an earlier one needs. So it restarts if the run
/// goes back. The methods that return false have then requested the restart.
class CheckpointTracker {
 public:
  struct Callbacks {
    /// Before any other call, if this incarnation begins during a recomputation.
    std::function<void(const Recomputation&)> on_recomputation;
    /// For a checkpoint, and for a step that was computed again. It has the reductions that later steps can await.
    std::function<void(const CommitRecord&)> on_checkpoint;
    std::function<void()> on_restart;  ///< The restart follows shortly.
  };

  CheckpointTracker(Process& process, Clock& clock, Callbacks callbacks)
      : process_(process), callbacks_(std::move(callbacks)), restart_timer_(clock, [&process] { process.restart(); }) {}

  [[nodiscard]] bool apply_commit(const CommitRecord& commit, const ControlPlane& control);
  /// Calls `on_checkpoint` if the log has a new one that follows the last applied commit.
  [[nodiscard]] bool apply_log(const ControlPlane& control);
  /// As apply_log.
  [[nodiscard]] bool apply_view(const View& view, const ControlPlane& control);
  [[nodiscard]] bool is_restarting() const { return restart_timer_.is_pending(); }
  /// While this is true, commits release no step.
  [[nodiscard]] bool is_recomputing() const { return target_step_.has_value(); }
  /// `view` with the base step from which the engine continues.
  [[nodiscard]] ViewPointer rebase_view(const ViewPointer& view) const;
  /// A resumed run continues from its last commit, or from the last verified step of its recomputation. Only running
  /// nodes that restart their log keep the checkpoint.
  void begin_invocation(const RunSettings& former_settings, ReplicatedState& state) const;

 private:
  [[nodiscard]] bool follow_rewinds(const RecoveryPoint& point);
  void follow_recomputation(const RecoveryPoint& point);
  void apply_checkpoint(const CommitRecord& checkpoint);
  bool restart_node(const RecoveryPoint& point);

  Process& process_;
  Callbacks callbacks_;
  Timer restart_timer_;
  Step committed_step_;
  Step checkpoint_step_;
  std::optional<Epoch> rewind_epoch_;         ///< From the first commit or view.
  std::optional<Step> target_step_;           ///< Of the unfinished recomputation.
  std::vector<CommitRecord> recent_commits_;  ///< The last ones up to target_step_, which wait for its end.
};

}  // namespace nudge
