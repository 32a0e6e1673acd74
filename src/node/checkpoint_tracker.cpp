#include "node/checkpoint_tracker.h"

#include "consensus/replicated_state.h"
#include "storage/checkpoint.h"

namespace nudge {

bool CheckpointTracker::apply_commit(Step step) {
  committed_step_ = step;
  return step >= checkpoint_step_ || restart_node();
}

bool CheckpointTracker::apply_variables(const std::map<std::string, std::string>& variables) {
  const auto [step, previous_step] = parse_checkpoint_steps(variables);
  if (std::max(step, committed_step_) < checkpoint_step_) return restart_node();
  if (step > checkpoint_step_ && previous_step == committed_step_) {
    checkpoint_step_ = step;
    on_checkpoint_(parse_checkpoint(variables).value_or(CommitRecord{}));
  }
  return true;
}

void CheckpointTracker::begin_invocation(const RunSettings& former_settings, ReplicatedState& state) const {
  if (checkpoint_step_ == Step{} || state.settings != former_settings) state.variables.erase(kCheckpointVariable);
  const auto [step, previous_step] = parse_checkpoint_steps(state.variables);
  if (step == Step{} || previous_step != state.committed_step) state.pending_reductions.clear();
}

bool CheckpointTracker::restart_node() {
  process_.log(LogLevel::kWarning,
               fmt::format("restarting: the run has abandoned the checkpoint of step {}, and continues from step {}",
                           checkpoint_step_, committed_step_));
  process_.restart();
  return false;
}

}  // namespace nudge
