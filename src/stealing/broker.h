// The broker of one group: collects its children's loads, and hands each child its transfers.
#pragma once

#include <optional>
#include <vector>

#include "stealing/broker_tree.h"
#include "stealing/matching.h"
#include "stealing/messages.h"

namespace nudge {

/// From the broker of a group at `level` to the broker of the group above. Each group sends one per Plan it gets.
struct LoadReport {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kLoadReport);
  std::uint32_t level = 0;
  Rank first_rank = 0;
  GroupLoad load;
  NUDGE_FIELDS(level, first_rank, load)
};

/// What the root decides for the whole cluster in one round.
struct RoundDecision {
  Step horizon;
  BalanceTarget target;
  float step_seconds = 0;            ///< The length of a perfectly balanced step.
  float patch_overhead_seconds = 0;  ///< The cluster's mean per patch and step.
  float max_memory_fraction = 0;
  Duration report_delay{};  ///< Until the next round.
  NUDGE_FIELDS(horizon, target, step_seconds, patch_overhead_seconds, max_memory_fraction, report_delay)
};

/// To the broker of a group at `level`. At level 0 the imports are the node's tickets.
struct Plan {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kPlan);
  std::uint32_t level = 0;
  RoundDecision decision;
  Transfers transfers;
  NUDGE_FIELDS(level, decision, transfers)
};

class Broker {
 public:
  explicit Broker(const BrokerGroup& group);

  /// Returns the group's report once every child has reported.
  [[nodiscard]] std::optional<LoadReport> add_report(const LoadReport& report);
  /// Ends the round. Returns the plan of each child, with the rank of its broker.
  [[nodiscard]] std::vector<std::pair<Rank, Plan>> split_plan(const Plan& plan);

 private:
  BrokerGroup group_;
  std::vector<BrokerGroup> children_;
  std::vector<GroupLoad> loads_;
  std::size_t report_count_ = 0;
};

/// Paces the rounds: they come faster as the end of the horizon nears, and slow down while nobody has work.
class RoundPacer {
 public:
  [[nodiscard]] RoundDecision decide_round(const GroupLoad& cluster, const LinkEstimate& link);

 private:
  Step first_horizon_;
  double idle_seconds_ = 0;
};

}  // namespace nudge
