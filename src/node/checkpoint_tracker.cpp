#include "node/checkpoint_tracker.h"

#include "consensus/replicated_state.h"
#include "storage/checkpoint.h"

namespace nudge {
namespace {

/// For the log entry to reach the children. The end of any link to a peer discards what is under way on its others.
constexpr Duration kRewindRestartDelay = std::chrono::milliseconds(100);

}  // namespace

bool CheckpointTracker::apply_commit(const CommitRecord& commit, const ControlPlane& control) {
  const RecoveryPoint& point = control.get_recovery_point();
  if (!follow_rewinds(point)) return false;
  follow_recomputation(point);
  committed_step_ = commit.step;
  if (is_recomputing()) recent_commits_.push_back(commit);
  return is_recomputing() || commit.step >= checkpoint_step_ || restart_node(point);
}

bool CheckpointTracker::apply_log(const ControlPlane& control) {
  if (is_restarting()) {
    // The other components must not complete an end that they have not seen.
    const RunState state = control.get_status().state;
    if (state == RunState::kFinished || state == RunState::kFailed) process_.restart();
    return false;
  }
  const RecoveryPoint& point = control.get_recovery_point();
  if (!follow_rewinds(point)) return false;
  follow_recomputation(point);
  if (is_recomputing()) return true;
  const CommitRecord& checkpoint = point.checkpoint;
  if (std::max(checkpoint.step, committed_step_) < checkpoint_step_) return restart_node(point);
  if (checkpoint.step > checkpoint_step_ && checkpoint.previous_step == committed_step_)
    apply_checkpoint(add_awaited_reductions(checkpoint, control.get_pending_reductions()));
  return true;
}

bool CheckpointTracker::apply_view(const View& view, const ControlPlane& control) {
  const RecoveryPoint& point = control.get_recovery_point();
  // Other members have begun that epoch from another step.
  return view.get_epoch() == point.rewind_epoch ? restart_node(point) : apply_log(control);
}

ViewPointer CheckpointTracker::rebase_view(const ViewPointer& view) const {
  return is_recomputing() ? std::make_shared<const View>(view->get_epoch(), checkpoint_step_, view->get_roster())
                          : view;
}

void CheckpointTracker::begin_invocation(const RunSettings& former_settings, ReplicatedState& state) const {
  RecoveryPoint& point = state.recovery_point;
  const bool keeps_point = point.recomputation ? point.recomputation->get_target_step() == state.committed_step
                                               : checkpoint_step_ != Step{} && state.settings == former_settings;
  if (!keeps_point) point.clear();
  // The former invocation may have computed other values, which only the next commit would have shown.
  point.discard_unverified_checkpoint(state.variables);
  if (point.recomputation) state.settings.final_step = std::max(state.settings.final_step, state.committed_step);
  if (point.checkpoint.step <= state.committed_step || point.checkpoint.previous_step != state.committed_step)
    state.pending_reductions.clear();
}

bool CheckpointTracker::follow_rewinds(const RecoveryPoint& point) {
  if (is_restarting()) return false;
  if (rewind_epoch_) return rewind_epoch_ == point.rewind_epoch || restart_node(point);
  rewind_epoch_ = point.rewind_epoch;
  if (!point.recomputation) return true;
  target_step_ = point.recomputation->get_target_step();
  callbacks_.on_recomputation(*point.recomputation);
  return true;
}

void CheckpointTracker::follow_recomputation(const RecoveryPoint& point) {
  if (!is_recomputing()) return;
  if (point.recomputation) return apply_checkpoint(point.checkpoint);
  if (committed_step_ < target_step_) return;
  for (const CommitRecord& commit : std::exchange(recent_commits_, {})) apply_checkpoint(commit);
  target_step_.reset();
}

void CheckpointTracker::apply_checkpoint(const CommitRecord& checkpoint) {
  if (checkpoint.step <= checkpoint_step_) return;
  checkpoint_step_ = checkpoint.step;
  callbacks_.on_checkpoint(checkpoint);
}

bool CheckpointTracker::restart_node(const RecoveryPoint& point) {
  if (is_restarting()) return false;
  std::string reason = fmt::format("the run continues from the stored records of step {}", committed_step_);
  if (point.recomputation) {
    reason = fmt::format("the run computes step {} again from step {}", point.recomputation->get_target_step(),
                         point.checkpoint.step);
  } else if (!is_recomputing() && checkpoint_step_ > committed_step_) {
    reason = fmt::format("the run has abandoned the checkpoint of step {}, and continues from step {}",
                         checkpoint_step_, committed_step_);
  }
  process_.log(LogLevel::kWarning, "restarting: " + reason);
  restart_timer_.start(kRewindRestartDelay);
  callbacks_.on_restart();
  return false;
}

}  // namespace nudge
