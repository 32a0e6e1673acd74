// Matches surplus to deficit, one level of the broker tree at a time. Pure functions.
//
// Work is in seconds of one worker, and a finish time is work divided by capacity. All loads count the work up to the
// end of one step, the horizon.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// What the loads of one round count.
struct Horizon {
  Step step;
  /// Counts one whole step of each patch, instead of the work up to the end of `step`. In a step of many stages no
  /// node can work far ahead, so it is the rates that must be equal.
  bool counts_whole_step = false;
  friend bool operator==(const Horizon&, const Horizon&) = default;
  NUDGE_FIELDS(step, counts_whole_step)
};

/// A group reports only this many of its nodes, so that a broker's work does not grow with the cluster.
inline constexpr std::size_t kMaxReportedNodeCount = 32;

struct NodeLoad {
  NodeId node;
  float capacity = 0;  ///< Workers.
  float work = 0;
  float step_work = 0;
  float grain = 0;        ///< The mean work of the large movable patches.
  float coarse_work = 0;  ///< Their sum.
  float fine_work = 0;    ///< The sum of the other movable patches.
  NUDGE_FIELDS(node, capacity, work, step_work, grain, coarse_work, fine_work)
};

struct GroupLoad {
  Horizon horizon;
  std::uint32_t node_count = 0;  ///< Without draining nodes, which have no capacity.
  float capacity = 0;
  float work = 0;
  float step_work = 0;
  std::uint32_t patch_count = 0;
  bool has_movable_patches = false;  ///< See LoadSurvey::movable_step_work. Also true before the first measurement.
  bool has_pulled_patches = false;   ///< Since the last global round.
  float stage_count = 0;             ///< Per step, summed over the patches.
  float reduction_count = 0;         ///< Likewise. See PatchCost::reduction_count.
  float finish_variance = 0;         ///< Of the nodes' finish times, weighted by capacity.
  float max_pull_seconds = 0;        ///< Of the late pulls that were answered since the last global round.
  float max_local_pull_seconds = 0;  ///< Of those that local rounds ordered.
  std::uint64_t min_free_bytes = std::numeric_limits<std::uint64_t>::max();  ///< Of any memory budget.
  std::vector<NodeLoad> busiest_nodes;                                       ///< Latest finish time first.
  NUDGE_FIELDS(horizon, node_count, capacity, work, step_work, patch_count, has_movable_patches, has_pulled_patches,
               stage_count, reduction_count, finish_variance, max_pull_seconds, max_local_pull_seconds, min_free_bytes,
               busiest_nodes)
};

/// The right to pull `work` from `victim`.
struct Ticket {
  NodeId victim;
  float work = 0;
  float grain = 0;     ///< The ticket is split only into multiples of this. Zero means freely.
  float min_work = 0;  ///< Of each part, if the ticket is split.
  NUDGE_FIELDS(victim, work, grain, min_work)
};

/// The work that crosses a group's boundary in one round.
struct Transfers {
  std::vector<Ticket> imports;
  std::vector<Ticket> exports;
  NUDGE_FIELDS(imports, exports)
};

/// The whole cluster's aim in one round.
struct BalanceTarget {
  float finish_seconds = 0;           ///< The mean finish time.
  float tolerance_seconds = 0;        ///< How much later a node may finish.
  float group_tolerance_seconds = 0;  ///< How much later a group may finish on average.
  float min_ticket_work = 0;          ///< A smaller move does not repay its messages.
  float min_victim_seconds = 0;       ///< A node that finishes sooner runs its work before a pull may have arrived.
  NUDGE_FIELDS(finish_seconds, tolerance_seconds, group_tolerance_seconds, min_ticket_work, min_victim_seconds)
};

/// Adds the work of the steps after `load.horizon`, up to `step`.
void extend_horizon(GroupLoad& load, Step step);

/// Sums `children` at the latest of their horizons.
[[nodiscard]] GroupLoad merge_loads(std::span<const GroupLoad> children);

/// Splits a group's `transfers` among its `children`, which have one horizon, and adds the transfers between them.
/// Returns one entry per child.
[[nodiscard]] std::vector<Transfers> match_loads(std::span<const GroupLoad> children, const Transfers& transfers,
                                                 const BalanceTarget& target);

}  // namespace nudge
