#include "membership/observer_feed.h"

#include "consensus/marked_steps.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxReadCommitCount = 1024;

}  // namespace

void ObserverFeed::deliver_updates(ControlObserver& observer) {
  if (!state_) return;
  const ReplicatedState& state = *state_;
  if (view_ && state.has_evicted(self_, admission_epoch_)) observer.on_eviction();
  if (!has_delivered_view() && state.member_count >= kMinNodeCount && state.find_member(self_) != nullptr) {
    if (!view_ && delivered_step_ == Step{}) {
      delivered_step_ = state.base_step - std::min(state.base_step.value, kMaxReductionLag + 1);
    }
    if (!deliver_commits(observer, state.base_step)) return;
    settings_ = state.settings;
    admission_epoch_ = state.find_member(self_)->admission_epoch;
    view_ = ViewPointer(state.members, &state.members->get_view());
    observer.on_view(view_);
  }
  if (!view_) return;
  settings_.final_step = limit_final_step(settings_.final_step, state.variables);
  deliver_commits(observer, state.committed_step);
}

bool ObserverFeed::deliver_commits(ControlObserver& observer, Step last_step) {
  while (delivered_step_ < last_step) {
    if (fetched_commits_.empty() && !is_reading_) {
      is_reading_ = true;
      history_.read_commits(delivered_step_ + 1, kMaxReadCommitCount, [this](std::vector<CommitRecord> commits) {
        is_reading_ = false;
        fetched_commits_ = std::move(commits);
        if (std::exchange(is_waiting_, false) && !fetched_commits_.empty()) on_commits_read_();
      });
      is_waiting_ = is_reading_;
    }
    if (fetched_commits_.empty()) return false;
    for (const CommitRecord& commit : std::exchange(fetched_commits_, {})) {
      if (commit.step <= delivered_step_ || commit.step > last_step) continue;
      delivered_step_ = commit.step;
      observer.on_commit(commit);
    }
  }
  return true;
}

Step ObserverFeed::get_committed_step() const {
  if (view_) return delivered_step_;
  return state_ ? state_->committed_step : Step{};
}

}  // namespace nudge
