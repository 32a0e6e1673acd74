// Turns the acknowledged ledger into ControlObserver's sequence of views and commits.
#pragma once

#include <functional>
#include <optional>

#include "membership/history_service.h"

namespace nudge {

class ObserverFeed {
 public:
  /// `on_commits_read` runs when commits have been read from the disk, and must call deliver_updates.
  ObserverFeed(NodeId self, HistoryService& history, const std::optional<Ledger>& ledger, RunSettings settings,
               std::function<void()> on_commits_read)
      : self_(self),
        history_(history),
        ledger_(ledger),
        settings_(settings),
        on_commits_read_(std::move(on_commits_read)) {}

  /// Delivers as much as this node has. Commits that the ledger has dropped come from the history.
  void deliver_updates(ControlObserver& observer);

  /// True if the observer has seen the ledger's epoch.
  [[nodiscard]] bool has_delivered_view() const { return ledger_ && view_ && view_->get_epoch() == ledger_->epoch; }
  /// The ledger's committed step, but from the first view on never ahead of the observer.
  [[nodiscard]] Step get_committed_step() const;
  [[nodiscard]] const RunSettings& get_settings() const { return settings_; }
  /// The last view that was delivered, or null.
  [[nodiscard]] const ViewPointer& get_view() const { return view_; }

 private:
  /// Returns false if some commit up to `last_step` is not at hand.
  bool deliver_commits(ControlObserver& observer, Step last_step);

  NodeId self_;
  HistoryService& history_;
  const std::optional<Ledger>& ledger_;
  RunSettings settings_;
  std::function<void()> on_commits_read_;
  ViewPointer view_;
  Step delivered_step_;
  std::vector<CommitRecord> fetched_commits_;
  bool is_reading_ = false;
  bool is_waiting_ = false;  ///< For a read that did not complete inside its call.
};

}  // namespace nudge
