// Random faults of a simulated cluster's archive.
#pragma once

#include <set>

#include "simulator/simulated_cluster.h"

namespace nudge {

/// Unmounts the archive or makes it read-only, on a few machines or on all, and deletes or corrupts archived steps. It
/// stays within the promises: it begins once the run has claimed its archive, and damages no step that the nodes may
/// have deleted.
class ArchiveFaultInjector final : public ClusterObserver {
 public:
  ArchiveFaultInjector(SimulatedCluster& cluster, std::size_t max_fault_count, std::uint64_t seed)
      : cluster_(cluster), simulator_(cluster.get_simulator()), random_(seed), remaining_count_(max_fault_count) {}

  void on_acknowledgement(Machine& machine, const CommitRecord& commit) override;
  /// Does nothing once the final step is acknowledged.
  void inject_fault();

  [[nodiscard]] bool is_healed() const { return active_count_ == 0; }
  /// True if a mount had a fault when the final step was acknowledged.
  [[nodiscard]] bool has_fault_at_end() const { return has_fault_at_end_; }
  /// The runtime finds such corruption when it releases the step, and need not before.
  [[nodiscard]] bool has_corrupted_part(Step step) const { return corrupted_steps_.contains(step); }

 private:
  void break_mounts();
  void damage_unreleased_steps();
  [[nodiscard]] bool is_finished() const;

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  SeededRandom random_;
  std::size_t remaining_count_;
  std::size_t active_count_ = 0;
  bool is_claimed_ = false;
  Step horizon_;  ///< The nodes may have deleted the steps up to it.
  bool has_fault_at_end_ = false;
  std::set<Step> corrupted_steps_;
  Duration last_commit_time_{};
};

}  // namespace nudge
