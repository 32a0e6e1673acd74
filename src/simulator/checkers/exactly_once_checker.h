// Promise: each task's effect is applied exactly once, and only lost work is run again.
#pragma once

#include <map>
#include <vector>

#include "simulator/checkers/checker.h"
#include "simulator/checkers/expected_run.h"

namespace nudge {

/// Records which incarnation runs each task. A task may run again only after the incarnation that ran it has left the
/// view, and never once its step is acknowledged. The commits must account for each compute task once.
class ExactlyOnceChecker final : public Checker {
 public:
  /// With `allows_repeats`, for runs with audits, only the commits' accounts are checked.
  ExactlyOnceChecker(const SimulatedCluster& cluster, const ExpectedRun& expected, bool allows_repeats)
      : Checker("exactly once"), cluster_(cluster), expected_(expected), allows_repeats_(allows_repeats) {}

  void on_node_start(Machine& machine, NodeEnvironment& environment) override;
  void on_commit(Machine& machine, const CommitRecord& commit) override;
  void check_final_state() override;

 private:
  void record_execution(const Machine& machine, NodeId executor, const TaskKey& task);

  const SimulatedCluster& cluster_;
  const ExpectedRun& expected_;
  bool allows_repeats_;
  std::map<TaskKey, std::vector<NodeId>> executors_;
  std::map<Step, std::uint64_t> applied_counts_;
};

}  // namespace nudge
