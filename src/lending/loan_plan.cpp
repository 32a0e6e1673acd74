#include "lending/loan_plan.h"

#include <algorithm>
#include <queue>

#include "health/wait_meter.h"
#include "lending/loan_costs.h"
#include "nudge/core.h"

namespace nudge {
namespace {

/// Predictions are not more exact than this share of a step. Requests even out the rest.
constexpr double kPlanTolerance = 0.01;
constexpr int kPassCount = 4;
constexpr Duration kPlanTimePerMember = std::chrono::nanoseconds(400);

struct PlannedMember {
  double seconds_per_task_second = 0;
  double finish_seconds = 0;
  double lendable_seconds = 0;
  bool may_borrow = true;
};

/// The time at which the members would finish together, with the transfers that this takes. A member that cannot reach
/// that time, by lending or by borrowing, takes no part.
double compute_target_seconds(std::span<const PlannedMember> members, std::span<const PredictedLoad> loads) {
  constexpr int kIterationCount = 3;
  std::optional<double> target_seconds;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    double speed = 0;
    double task_seconds = 0;
    for (Rank rank = 0; rank < members.size(); ++rank) {
      const PlannedMember& member = members[rank];
      const double surplus_seconds =
          (member.finish_seconds - target_seconds.value_or(member.finish_seconds)) / member.seconds_per_task_second;
      const double lent_seconds = std::clamp(surplus_seconds, 0.0, member.lendable_seconds);
      const bool reaches_target =
          surplus_seconds <= member.lendable_seconds && (member.may_borrow || surplus_seconds >= 0);
      speed += reaches_target ? 1 / member.seconds_per_task_second : 0;
      task_seconds +=
          (reaches_target ? loads[rank].task_seconds.get_value() : lent_seconds) +
          2 * (loads[rank].transfer_share.get_value() * lent_seconds + loads[rank].message_seconds.get_value());
    }
    if (speed > 0) target_seconds = task_seconds / speed;
  }
  return target_seconds.value();
}

/// A thief may be loaded beyond the target: by what it can pass on to its own partners, or if it has to share the
/// victim's surplus anyway.
double compute_capacity_seconds(const PlannedMember& thief, double victim_finish_seconds, double target_seconds) {
  const double free_seconds = (target_seconds - thief.finish_seconds) / thief.seconds_per_task_second;
  const double gap_seconds = (victim_finish_seconds - thief.finish_seconds) / thief.seconds_per_task_second;
  return std::max({free_seconds, std::min(gap_seconds / 4, free_seconds + thief.lendable_seconds / 2),
                   gap_seconds / (PartnerGraph::kMaxPartnerCount + 1)});
}

}  // namespace

GroupPlanner::GroupPlanner(const PartnerGraph& graph, RankRange group, const std::set<NodeId>& late_nodes)
    : roster_(std::span(graph.get_view().get_members()).subspan(group.begin, group.get_size())), group_(group) {
  for (Rank rank = group.begin; rank < group.end; ++rank) {
    for (Rank& partner : partners_.emplace_back(graph.list_partners(rank))) partner -= group.begin;
  }
  set_late_nodes(late_nodes);
}

void GroupPlanner::set_late_nodes(const std::set<NodeId>& late_nodes) {
  may_borrow_.clear();
  for (const Member& member : roster_) may_borrow_.push_back(member.is_active() && !late_nodes.contains(member.id));
}

MemberPlans GroupPlanner::plan_loans(std::span<const PredictedLoad> loads) const {
  NUDGE_CHECK(loads.size() == roster_.size());
  charge_simulated_time(kPlanTimePerMember * std::ssize(loads));
  std::vector<double> slowdowns(loads.size());
  std::ranges::transform(loads, slowdowns.begin(), [](const PredictedLoad& load) { return load.slowdown.get_value(); });
  const CompactFloat median_slowdown(std::max(1.0, compute_median(std::move(slowdowns))));
  const auto can_lend = [](const PredictedLoad& load) { return load.lendable_seconds.get_value() > 0; };
  const bool can_any_lend = std::ranges::any_of(loads, can_lend);
  // The other groups are taken to be like this one, unless it has no work.
  const bool can_others_lend =
      can_any_lend || std::ranges::all_of(loads, [](const auto& load) { return load.task_seconds.get_value() == 0; });
  const auto can_member_lend = [&](Rank rank) { return rank < loads.size() ? can_lend(loads[rank]) : can_others_lend; };
  const auto has_lendable_tasks = [&](Rank rank) {
    if (rank >= loads.size() || loads[rank].task_seconds.get_value() > 0) return can_member_lend(rank);
    // A member without work of its own may have borrowed some.
    return std::ranges::any_of(partners_[rank], can_member_lend);
  };

  const LentSeconds lent_seconds = can_any_lend ? compute_lent_seconds(loads) : LentSeconds(loads.size());
  MemberPlans plans;
  plans.reserve(loads.size());
  for (const PredictedLoad& load : loads) {
    const auto rank = static_cast<Rank>(plans.size());
    std::vector<PartnerPlan> partners;
    partners.reserve(partners_[rank].size());
    for (const Rank partner : partners_[rank]) {
      partners.push_back({CompactFloat(lent_seconds[rank][partners.size()]),
                          partner < loads.size() ? loads[partner].slowdown : median_slowdown,
                          has_lendable_tasks(partner)});
    }
    plans.push_back(
        {group_.begin + rank, median_slowdown, load.lendable_seconds, load.message_seconds, std::move(partners)});
  }
  return plans;
}

GroupPlanner::LentSeconds GroupPlanner::compute_lent_seconds(std::span<const PredictedLoad> loads) const {
  std::vector<PlannedMember> members;
  members.reserve(loads.size());
  for (const PredictedLoad& load : loads) {
    const double rate = std::max(load.slowdown.get_value(), 1.0) / std::max(roster_[members.size()].worker_count, 1U);
    members.push_back(
        {rate, rate * load.task_seconds.get_value(), load.lendable_seconds.get_value(), may_borrow_[members.size()]});
  }
  const double target_seconds = compute_target_seconds(members, loads);
  std::priority_queue<std::pair<double, Rank>> overloaded;
  const auto push_if_overloaded = [&](Rank rank) {
    if (members[rank].finish_seconds > target_seconds) overloaded.emplace(members[rank].finish_seconds, rank);
  };
  // A victim whose partners were all loaded gets another turn after they have passed work on.
  int pass_count = 0;
  const auto has_victim = [&] {
    if (overloaded.empty() && pass_count++ < kPassCount) {
      for (Rank rank = 0; rank < members.size(); ++rank) push_if_overloaded(rank);
    }
    return !overloaded.empty();
  };

  LentSeconds lent_seconds(members.size());
  const auto add_loan = [&](Rank owner, Rank thief, double seconds) {
    lent_seconds[owner][std::ranges::find(partners_[owner], thief) - partners_[owner].begin()] += seconds;
  };
  while (has_victim()) {
    const auto [finish_seconds, victim_rank] = overloaded.top();
    overloaded.pop();
    PlannedMember& victim = members[victim_rank];
    const double message_seconds = loads[victim_rank].message_seconds.get_value();
    const double transfer_share =
        std::min(loads[victim_rank].transfer_share.get_value(), 1 / LoanCosts::kMinGainFactor);
    const double min_seconds =
        LoanCosts::kMinGainFactor * message_seconds + kPlanTolerance * target_seconds / victim.seconds_per_task_second;
    const double surplus_seconds = (finish_seconds - target_seconds) / victim.seconds_per_task_second;
    if (finish_seconds != victim.finish_seconds || surplus_seconds <= min_seconds) continue;

    Rank thief_rank = victim_rank;
    for (const Rank partner : partners_[victim_rank]) {
      if (partner >= members.size() || !members[partner].may_borrow) continue;
      if (members[partner].finish_seconds < members[thief_rank].finish_seconds) thief_rank = partner;
    }
    if (thief_rank == victim_rank) continue;
    PlannedMember& thief = members[thief_rank];
    const double capacity_seconds = compute_capacity_seconds(thief, finish_seconds, target_seconds);
    const double seconds = std::min({(surplus_seconds + message_seconds) / (1 - transfer_share),
                                     capacity_seconds / (1 + transfer_share), victim.lendable_seconds});
    if (seconds <= min_seconds) continue;
    victim.lendable_seconds -= seconds;
    victim.finish_seconds += victim.seconds_per_task_second * (message_seconds - seconds * (1 - transfer_share));
    thief.finish_seconds += thief.seconds_per_task_second * (message_seconds + seconds * (1 + transfer_share));
    push_if_overloaded(victim_rank);
    push_if_overloaded(thief_rank);
    add_loan(victim_rank, thief_rank, seconds);
    add_loan(thief_rank, victim_rank, -seconds);
  }
  return lent_seconds;
}

}  // namespace nudge
