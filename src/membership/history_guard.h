// Keeps a node from following a history that lacks its acknowledged steps.
//
// Two histories that both have a coordinator never merge. A second run, or a history that was restarted without
// acknowledged steps, stops while it lacks such steps. Otherwise only the operator can choose between them.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "consensus/stored_run.h"
#include "membership/messages.h"

namespace nudge {

class HistoryGuard {
 public:
  /// `state` is the acknowledged one, and `stored` what the disk held at the start. The references must stay valid.
  /// `is_running` tells whether this node is a member of a cluster that has recently had a coordinator.
  HistoryGuard(Process& process, const std::optional<ReplicatedState>& state, const StoredLog& stored,
               std::function<bool()> is_running)
      : process_(process), state_(state), stored_(stored), is_running_(std::move(is_running)) {}

  /// True if this node may take on a history of its run with `lineage` that has reached `committed_step`.
  [[nodiscard]] bool can_follow_history(const Lineage& lineage, Step committed_step) const;
  /// The same for any run. A node that is not a member follows another run, whose state then refuses its disk.
  [[nodiscard]] bool can_follow_coordinator(const RootAnnouncement& coordinator, Step committed_step) const;
  /// Why this member's cluster must stop, if so. `advertisement` is from a member with a coordinator.
  [[nodiscard]] std::optional<std::string> find_stop_reason(const Advertisement& advertisement) const;
  /// Logs, once for each generation, that this node does not follow the coordinator of `advertisement`.
  void log_other_history(const Advertisement& advertisement);

 private:
  [[nodiscard]] const std::optional<ReplicatedState>& get_known_state() const {
    return state_ ? state_ : stored_.state;
  }
  [[nodiscard]] bool is_member() const { return state_ && state_->find_member(process_.get_node_id()) != nullptr; }

  Process& process_;
  const std::optional<ReplicatedState>& state_;
  const StoredLog& stored_;
  std::function<bool()> is_running_;
  Generation logged_generation_;
};

}  // namespace nudge
