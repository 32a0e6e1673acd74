// Promise: each task's effect is applied exactly once, and only lost work is run again.
#pragma once

#include <map>
#include <vector>

#include "simulator/checkers/checker.h"
#include "simulator/checkers/expected_run.h"

namespace nudge {

/// Records which incarnation runs each task in place. It may run so again only after that incarnation has left the
/// view, and never once its step is acknowledged, except in a logged recomputation. Loans and audits run on private
/// copies, which change nothing by themselves. The commits must account for each compute task once, whether it ran in
/// place or a copy's result was applied.
class ExactlyOnceChecker final : public Checker {
 public:
  ExactlyOnceChecker(const SimulatedCluster& cluster, const ExpectedRun& expected)
      : Checker("exactly once"), cluster_(cluster), expected_(expected) {}

  void on_node_start(Machine& machine, NodeEnvironment& environment) override;
  void on_commit(Machine& machine, const CommitRecord& commit) override;
  void check_final_state() override;

 private:
  void record_execution(const Machine& machine, NodeId executor, const TaskKey& task);

  const SimulatedCluster& cluster_;
  const ExpectedRun& expected_;
  std::map<TaskKey, std::vector<NodeId>> executors_;
  std::map<Step, std::uint64_t> applied_counts_;
};

}  // namespace nudge
