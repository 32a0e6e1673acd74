// Changes the late nodes of a simulated cluster at random, far more often than the health monitor does.
#pragma once

#include "simulator/testing/fault_scenario.h"

namespace nudge {

/// A scenario of generate_fault_scenario with more steps, since a change of the late nodes takes a few.
[[nodiscard]] FaultScenario generate_late_nodes_scenario(std::uint64_t seed);

/// Any subset of the members may be late, also all of them. Some changes also mark or readmit a degraded member.
class LateNodeInjector final : public ClusterObserver {
 public:
  explicit LateNodeInjector(std::uint64_t seed) : random_(mix_bits(seed + 1)) {}

  void on_view(Machine& machine, const ViewPointer& view) override;
  void on_commit(Machine& machine, const CommitRecord& commit) override;

 private:
  /// Does nothing unless `machine` runs the root of `view_`.
  void change_late_nodes(Machine& machine);

  SeededRandom random_;
  ViewPointer view_;  ///< The last one that a root has begun.
};

}  // namespace nudge
