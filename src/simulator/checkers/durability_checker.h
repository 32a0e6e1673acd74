// Promise: a committed step is stored on at least 3 nodes, and saved steps survive any 2 node failures.
#pragma once

#include <deque>
#include <map>

#include "simulator/checkers/checker.h"
#include "simulator/checkers/expected_run.h"

namespace nudge {

/// Reads the synced bytes of all disks at the moment of each acknowledgement. Every record of that step, and of each
/// older step that retention keeps, must be intact and equal to the reference's on 3 disks, so any 2 may be lost.
class DurabilityChecker final : public Checker {
 public:
  DurabilityChecker(SimulatedCluster& cluster, const ExpectedRun& expected)
      : Checker("durability"), cluster_(cluster), expected_(expected) {}

  /// Before a fault destroys data of `machine`. Those copies keep counting, as the runtime did not lose them.
  void record_data_loss(Machine& machine) { lost_volumes_.emplace_back(machine.get_index(), machine.get_volume()); }

  void on_acknowledgement(Machine& machine, const CommitRecord& commit) override;
  /// Also exports each saved step from the disks that have never lost data, less as many others as make 2.
  void check_final_state() override;

 private:
  [[nodiscard]] std::vector<Step> list_saved_steps() const;
  void check_copies(const std::vector<Step>& steps);
  void check_export(Step step);
  /// Runs the cluster until the running nodes really hold 3 copies again.
  void check_repair();

  SimulatedCluster& cluster_;
  const ExpectedRun& expected_;
  std::deque<std::pair<MachineIndex, Volume>> lost_volumes_;
};

}  // namespace nudge
