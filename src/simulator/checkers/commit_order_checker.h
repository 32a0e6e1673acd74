// Promise: committed timesteps are seen in strict order, with no gaps.
#pragma once

#include <map>

#include "simulator/checkers/checker.h"

namespace nudge {

/// Checks the commits that each node announces, and the history that it serves to clients through read_commits.
class CommitOrderChecker final : public Checker {
 public:
  explicit CommitOrderChecker(SimulatedCluster& cluster) : Checker("commit order"), cluster_(cluster) {}

  void on_node_start(Machine& machine, NodeEnvironment& environment) override;
  void on_view(Machine& machine, const ViewPointer& view) override;
  void on_commit(Machine& machine, const CommitRecord& commit) override;
  void check_state() override;

 private:
  struct NodeHistory {
    bool has_view = false;
    Step last_step;
    Step start_step;  ///< The last that any node had acknowledged when this one started.
  };

  void check_served_commits(const Machine& machine, Step last_step, const std::vector<CommitRecord>& commits);

  SimulatedCluster& cluster_;
  std::map<MachineIndex, NodeHistory> histories_;
  std::map<Step, Hash128> digests_;
  /// A client that polls another node each time, and has seen everything up to this step.
  Step client_step_;
  std::size_t poll_count_ = 0;
};

}  // namespace nudge
