// Turns the acknowledged state into ControlObserver's sequence of views and commits.
#pragma once

#include <functional>
#include <optional>

#include "membership/history_service.h"

namespace nudge {

class ObserverFeed {
 public:
  /// `on_commits_read` runs when commits have been read from the disk, and must call deliver_updates.
  ObserverFeed(NodeId self, HistoryService& history, const std::optional<ReplicatedState>& state, RunSettings settings,
               std::function<void()> on_commits_read)
      : self_(self),
        history_(history),
        state_(state),
        settings_(settings),
        on_commits_read_(std::move(on_commits_read)) {}

  /// Delivers as much as this node has. Commits that the state has dropped come from the history.
  void deliver_updates(ControlObserver& observer);

  /// True if the observer has seen the state's epoch.
  [[nodiscard]] bool has_delivered_view() const { return state_ && view_ && view_->get_epoch() == state_->epoch; }
  /// The state's committed step, but from the first view on never ahead of the observer.
  [[nodiscard]] Step get_committed_step() const;
  [[nodiscard]] const RunSettings& get_settings() const { return settings_; }
  /// The last view that was delivered, or null.
  [[nodiscard]] const ViewPointer& get_view() const { return view_; }

 private:
  /// Returns false if some commit up to `last_step` is not at hand.
  bool deliver_commits(ControlObserver& observer, Step last_step);

  NodeId self_;
  HistoryService& history_;
  const std::optional<ReplicatedState>& state_;
  RunSettings settings_;
  std::function<void()> on_commits_read_;
  Epoch admission_epoch_;  ///< As of `view_`.
  ViewPointer view_;
  Step delivered_step_;
  std::vector<CommitRecord> fetched_commits_;
  bool is_reading_ = false;
  bool is_waiting_ = false;  ///< For a read that did not complete inside its call.
};

}  // namespace nudge
