// Promise: with too few nodes for 3 copies, the run pauses and reports why.
#pragma once

#include <optional>

#include "simulator/checkers/checker.h"

namespace nudge {

/// Once the same one or two nodes have been running for a while, nothing may commit, and each must report a pause with
/// a reason. DurabilityChecker covers commits during that delay, and with too few writable disks.
class PauseChecker final : public Checker {
 public:
  explicit PauseChecker(SimulatedCluster& cluster) : Checker("pause"), cluster_(cluster) {}

  void on_node_start(Machine& machine, NodeEnvironment& environment) override;
  void on_acknowledgement(Machine& machine, const CommitRecord& commit) override;
  void check_state() override;

 private:
  [[nodiscard]] bool must_be_paused() const;

  SimulatedCluster& cluster_;
  std::vector<Machine*> running_machines_;
  std::optional<Duration> shortage_start_time_;
};

}  // namespace nudge
