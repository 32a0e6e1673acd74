// Loads travel up a tree to the member that plans their group's loans, and each member's part of the plan comes down.
#pragma once

#include <algorithm>
#include <vector>

#include "collective/predicted_load.h"
#include "collective/tree.h"

namespace nudge {

/// What a member needs to know about one of its partners.
struct PartnerPlan {
  CompactFloat lent_seconds;  ///< Of the member's tasks, in one step.
  CompactFloat slowdown;
  bool has_lendable_tasks = true;
  NUDGE_FIELDS(lent_seconds, slowdown, has_lendable_tasks)
};

struct MemberPlan {
  Rank rank = 0;
  CompactFloat median_slowdown;  ///< Of the group.
  /// Of the member's load from which the plan was made.
  CompactFloat lendable_seconds;
  CompactFloat message_seconds;
  std::vector<PartnerPlan> partners;  ///< In the order of PartnerGraph::list_partners.
  NUDGE_FIELDS(rank, median_slowdown, lendable_seconds, message_seconds, partners)
};

using MemberPlans = std::vector<MemberPlan>;

[[nodiscard]] inline MemberPlans select_plans(const MemberPlans& plans, RankRange ranks) {
  MemberPlans selected;
  std::ranges::copy_if(plans, std::back_inserter(selected),
                       [&](const MemberPlan& plan) { return ranks.contains(plan.rank); });
  return selected;
}

class LoadExchange {
 public:
  [[nodiscard]] virtual PredictedLoad predict_load() = 0;
  /// Keeps the loads of the groups that lie wholly in the subtree of `tree`. The others are for take_unsent_loads.
  virtual void add_loads(const RankedLoads& loads, Step step, const TreePosition& tree) = 0;
  /// For the parent. Passes a load once, however often it was added.
  [[nodiscard]] virtual RankedLoads take_unsent_loads() = 0;
  /// Appends the plans of the groups whose loads this node keeps.
  virtual void add_plans(MemberPlans& plans, Step step) = 0;
  /// Applies this node's plan, if `plans` has it. Called before the tasks that await the reduction become ready.
  virtual void apply_plan(const MemberPlans& plans) = 0;

 protected:
  ~LoadExchange() = default;
};

}  // namespace nudge
