#include "membership/history_guard.h"

#include "consensus/end_marks.h"

namespace nudge {
namespace {

/// A step of `stored` that is known to be acknowledged, and that the history of `generation` may lack.
Step find_acknowledged_step(const StoredLog& stored, Generation generation) {
  const ReplicatedState& state = *stored.state;
  if (count_forced_restarts(generation) <= count_forced_restarts(state.position.generation))
    return stored.acknowledged_step;
  // The commit files lag after a crash, but the window of computation bounds the unacknowledged end of the log.
  const Step window_start = *list_possible_end_marks(state.committed_step, state.settings.commit_interval).begin();
  const Step proven_step{window_start.value - std::min(window_start.value, state.settings.commit_interval)};
  return std::max(stored.acknowledged_step, proven_step);
}

}  // namespace

bool HistoryGuard::can_follow_history(const Lineage& lineage, Step committed_step) const {
  StepOrigin origin;
  if (stored_.state)
    origin = stored_.state->lineage.find_origin(find_acknowledged_step(stored_, lineage.get_generation()));
  if (state_ && state_->committed_step >= origin.step) origin = state_->lineage.find_origin(state_->committed_step);
  if (lineage.includes_origin(origin)) return true;
  // The histories have diverged, as after `recover`. Steps are deterministic, so a node whose own history has ended
  // loses nothing by joining one that has computed all of them again. A new generation has acknowledged nothing
  // until 3 nodes have joined it, but includes its base step.
  return !is_running_() && std::max(committed_step, lineage.get_base_step()) >= origin.step;
}

bool HistoryGuard::can_follow_coordinator(const RootAnnouncement& coordinator, Step committed_step) const {
  const std::optional<ReplicatedState>& known = get_known_state();
  if (!known) return true;
  return coordinator.run_id == known->run_id ? can_follow_history(coordinator.lineage, committed_step) : !is_member();
}

std::optional<std::string> HistoryGuard::find_stop_reason(const Advertisement& advertisement) const {
  if (!state_ || !is_member() || advertisement.acknowledged_step <= state_->committed_step) return std::nullopt;
  const RootAnnouncement& other = advertisement.route.root;
  const bool is_same_run = other.run_id == state_->run_id;
  if (is_same_run && !state_->lineage.drops_commits_of(other.lineage)) return std::nullopt;
  return fmt::format(
      "this cluster was started without steps that are acknowledged: the node at {} runs {} at step {}. "
      "To join it, start these nodes on empty data directories",
      advertisement.address, is_same_run ? "the same run" : fmt::format("run {:016x}", other.run_id),
      advertisement.acknowledged_step);
}

void HistoryGuard::log_other_history(const Advertisement& advertisement) {
  const RootAnnouncement& other = advertisement.route.root;
  const std::optional<ReplicatedState>& known = get_known_state();
  // A coordinator of an earlier generation may not have noticed yet that it has lost its voters.
  if (!known || (other.run_id == known->run_id && other.generation < known->position.generation)) return;
  if (std::exchange(logged_generation_, other.generation) == other.generation) return;
  process_.log(LogLevel::kError,
               fmt::format("this node holds run {:016x} at step {}, and does not join the cluster of {}, "
                           "which runs another history, of run {:016x} at step {}. Stop one of them.",
                           known->run_id, known->committed_step, advertisement.address, other.run_id,
                           advertisement.acknowledged_step));
}

}  // namespace nudge
