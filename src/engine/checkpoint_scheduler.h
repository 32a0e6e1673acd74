// Adds checkpoints to the stored steps when a node cannot spill what it retains. See journal/retention-in-memory.md.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "collective/tree_request.h"
#include "engine/engine_context.h"

namespace nudge {

/// The value of the control variable.
struct ExtraCheckpoints {
  Epoch epoch;     ///< Of the last request that has been served.
  Step base_step;  ///< The durable step of the node that made that request. `steps` omits those up to it.
  std::set<Step> steps;
};

/// All nodes must know that a step is stored before any patch finishes it. So on a node's request, the root has each
/// member *suspend* the steps that it has not begun, and logs the first step that all have suspended. A member resumes
/// when it reads that entry, or a new epoch, which makes a later entry void.
class CheckpointScheduler {
 public:
  struct Callbacks {
    /// Starts no later step than those that may have begun. Returns the last of those.
    std::function<Step()> suspend_steps;
    /// Gets the logged steps. `is_served` is true if no request needs the suspension any more.
    std::function<void(const ExtraCheckpoints&, bool is_served)> on_checkpoints;
  };

  CheckpointScheduler(const EngineContext& context, Callbacks callbacks);

  void on_view(const View& view);
  void on_status_change();
  /// Does nothing if a node with this `durable_step`, or a later one, has made a request in this epoch.
  void request_checkpoint(Step durable_step);

 private:
  struct Suspension {
    Step last_step;
    void merge_result(const Suspension& other) { last_step = std::max(last_step, other.last_step); }
    NUDGE_FIELDS(last_step)
  };

  [[nodiscard]] bool is_served(const std::optional<Step>& base_step) const {
    return !base_step || (logged_.epoch == epoch_ && logged_.base_step >= *base_step);
  }
  [[nodiscard]] Step suspend_steps(Step base_step);
  /// On the root.
  void serve_next_request();

  const EngineContext& context_;
  Callbacks callbacks_;
  Epoch epoch_;  ///< Zero before the first view.
  TreePosition tree_;
  NodeId root_;
  ExtraCheckpoints logged_;
  // The base steps of requests in this epoch.
  std::optional<Step> suspending_base_step_;  ///< The newest for which this node has suspended its steps.
  std::optional<Step> received_base_step_;    ///< On the root: the newest.
  std::optional<Step> started_base_step_;     ///< On the root: the newest that it has passed on to the members.
  TreeRequest<Step, Suspension, MessageTraits{Protocol::kRouting, 14}> suspension_request_;
};

}  // namespace nudge
