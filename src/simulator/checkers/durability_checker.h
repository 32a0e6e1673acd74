// Promise: a committed step is stored on at least 3 nodes, and saved steps survive any 2 node failures.
#pragma once

#include <map>

#include "simulator/checkers/checker.h"
#include "simulator/checkers/disk_inspector.h"

namespace nudge {

/// Reads the synced bytes of the disks at the moment of each acknowledgement. Every record of that step must be intact
/// and equal to the reference's on the disks of 3 members of the epoch that committed it, so any 2 may be lost.
class DurabilityChecker final : public Checker {
 public:
  DurabilityChecker(SimulatedCluster& cluster, const ExpectedRun& expected, const DiskInspector& inspector)
      : Checker("durability"), cluster_(cluster), expected_(expected), inspector_(inspector) {}

  void on_view(Machine& machine, const ViewPointer& view) override;
  void on_acknowledgement(Machine& machine, const CommitRecord& commit) override;
  /// Also exports each saved step from the disks that have never lost data, less as many others as make 2.
  void check_final_state() override;

 private:
  /// The runtime itself must not have deleted a copy of `steps`, so here the copies that faults destroyed count.
  void check_retention(const std::vector<Step>& steps);
  void check_export(Step step);
  /// Runs the cluster until the running nodes really hold 3 copies again, in as many failure domains as possible.
  void check_repair();

  SimulatedCluster& cluster_;
  const ExpectedRun& expected_;
  const DiskInspector& inspector_;
  std::map<Epoch, ViewPointer> views_;
};

}  // namespace nudge
