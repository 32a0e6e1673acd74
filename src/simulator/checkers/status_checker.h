// Promise: no status overstates the progress of the run or the safety of its saved steps.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "simulator/checkers/checker.h"
#include "simulator/checkers/disk_inspector.h"

namespace nudge {

/// Compares what each node would answer to `status` with the disks. `min_copies` and `min_failure_domains` must hold
/// for every record of every saved step. A node must stop counting a dead member, and must not report `running` while
/// too few disks are writable.
class StatusChecker final : public Checker {
 public:
  StatusChecker(SimulatedCluster& cluster, const DiskInspector& inspector)
      : Checker("status"), cluster_(cluster), inspector_(inspector) {}

  void on_node_start(Machine& machine, NodeEnvironment& environment) override;
  void on_view(Machine& machine, const ViewPointer& view) override;
  void on_commit(Machine& machine, const CommitRecord& commit) override;
  void check_state() override;
  /// Also runs the cluster until a node reports 3 copies, so that always reporting fewer does not pass.
  void check_final_state() override;

 private:
  /// Of one node in its current epoch.
  struct Observation {
    ViewPointer view;
    /// The steps up to verified_step have been found to have these copies and failure domains.
    std::pair<std::uint32_t, std::uint32_t> verified_counts;
    Step verified_step;
    std::optional<Duration> dead_member_start_time;
    std::optional<Duration> stall_start_time;
  };

  void check_redundancy(const Machine& machine, Observation& observation);
  void check_detection(const Machine& machine, Observation& observation);
  /// True if `condition` has held at every call for the detection timeout. `start_time` keeps the state.
  [[nodiscard]] bool has_persisted(bool condition, std::optional<Duration>& start_time) const;

  SimulatedCluster& cluster_;
  const DiskInspector& inspector_;
  std::map<MachineIndex, Observation> observations_;
  // As of the last check_state.
  std::set<NodeId> running_ids_;
  bool is_commit_blocked_ = false;  ///< The next commit is computed, and fewer than 3 disks are writable.
};

}  // namespace nudge
