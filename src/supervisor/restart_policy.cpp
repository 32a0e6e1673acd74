#include "supervisor/restart_policy.h"

namespace nudge {

bool RestartLimit::admit_restart(TimePoint now) {
  std::erase_if(restart_times_, [&](TimePoint time) { return now - time > period_; });
  restart_times_.push_back(now);
  return restart_times_.size() <= kMaxRestartCount;
}

bool RejoinGate::may_rejoin(std::span<const RunStatus> statuses) {
  std::optional<Progress> progress;
  for (const RunStatus& status : statuses) {
    if (status.state == RunState::kRunning || status.state == RunState::kRecovering)
      progress = std::max(progress, std::optional(Progress(status.committed_step, status.get_completed_step())));
  }
  if (!first_progress_) first_progress_ = progress;
  // The completed step also falls, when a recomputation begins that this node's records may make unnecessary.
  return !progress || (progress->first >= first_progress_->first && progress != first_progress_);
}

Duration PauseMeter::add_interval(RunState state, Duration interval) {
  if (state == RunState::kRunning) paused_time_ = {};
  return state == RunState::kPaused ? paused_time_ += interval : Duration{};
}

}  // namespace nudge
