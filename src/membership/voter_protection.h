// After several losses of nodes, keeps the tasks that may have caused them away from a majority of the voters.
#pragma once

#include <vector>

#include "membership/control_plane.h"

namespace nudge {

/// A protected voter inherits no patch of a lost node, and borrows no task. See journal/suspect-calls.md.
class VoterProtection {
 public:
  void on_view(const ViewPointer& view, const ControlPlane& control);
  void on_commit(Step step);

  /// Members. Empty unless at least two nodes were lost within the last few steps.
  [[nodiscard]] const std::vector<NodeId>& get_protected_voters() const { return protected_voters_; }

 private:
  ViewPointer view_;
  std::size_t lost_node_count_ = 0;
  Step last_loss_step_;
  std::vector<NodeId> protected_voters_;
};

}  // namespace nudge
