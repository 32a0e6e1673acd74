#include "supervisor/restart_policy.h"

namespace nudge {

bool RestartLimit::admit_restart(TimePoint now) {
  std::erase_if(restart_times_, [&](TimePoint time) { return now - time > period_; });
  restart_times_.push_back(now);
  return restart_times_.size() <= kMaxRestartCount;
}

bool RejoinGate::may_rejoin(std::span<const RunStatus> statuses) {
  std::optional<Step> step;
  for (const RunStatus& status : statuses) {
    if (status.state == RunState::kRunning || status.state == RunState::kRecovering)
      step = std::max(step, std::optional(status.committed_step));
  }
  if (!first_step_) first_step_ = step;
  return !step || step > first_step_;
}

Duration PauseMeter::add_interval(RunState state, Duration interval) {
  if (state == RunState::kRunning) paused_time_ = {};
  return state == RunState::kPaused ? paused_time_ += interval : Duration{};
}

}  // namespace nudge
