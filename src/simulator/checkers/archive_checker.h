// Promise: an invocation that ends normally leaves every kept step in the archive.
#pragma once

#include <set>

#include "simulator/archive_fault_injector.h"
#include "simulator/checkers/checker.h"
#include "simulator/checkers/expected_run.h"

namespace nudge {

/// Throws Error unless `disks` together hold `step`, equal to the reference's.
void check_stored_step(const std::vector<Disk*>& disks, const ExpectedRun& expected, Step step);
/// Throws Error unless `archive` has the reference's commits up to `last_step`.
void check_archived_history(Disk& archive, const ExpectedRun& expected, Step last_step);

/// Reads back, from the archive alone, each step that a --keep-every, the program or --archive-interval has selected
/// and each at which an invocation has ended, and compares it and the whole commit history with the reference's. Only
/// the nodes are ever pruned, as in a backup, so no rule may hide an archived step.
class ArchiveChecker final : public Checker {
 public:
  ArchiveChecker(SimulatedCluster& cluster, const ExpectedRun& expected, const ArchiveFaultInjector& injector)
      : Checker("archive"), cluster_(cluster), expected_(expected), injector_(injector) {}

  void check_state() override;
  void check_final_state() override;

 private:
  [[nodiscard]] bool is_kept(Step step) const;

  SimulatedCluster& cluster_;
  const ExpectedRun& expected_;
  const ArchiveFaultInjector& injector_;
  std::set<Step> end_steps_;
};

}  // namespace nudge
