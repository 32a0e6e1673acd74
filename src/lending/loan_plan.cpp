#include "lending/loan_plan.h"

#include <algorithm>
#include <queue>

#include "base/hash.h"
#include "lending/loan_costs.h"

namespace nudge {
namespace {

/// Predictions are not more exact than this share of a step. Requests even out the rest.
constexpr double kPlanTolerance = 0.01;
constexpr int kPassCount = 4;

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

PartnerGraph::PartnerGraph(ViewPointer view) : view_(std::move(view)) {
  const Slot slot_count = view_->get_slots().get_slot_count();
  for (std::uint64_t seed = 1; offsets_.size() + 1 < std::min<std::size_t>(kMaxPartnerCount, slot_count); ++seed) {
    const auto offset = static_cast<Slot>(1 + mix_bits(seed) % (slot_count - 1));
    if (std::ranges::count(offsets_, offset) > 0) continue;
    offsets_.push_back(offset);
    if (2 * offset != slot_count) offsets_.push_back(slot_count - offset);
  }
  // Work that follows consecutive offsets must not return to where it came from.
  std::ranges::stable_partition(offsets_, [&](Slot offset) { return 2 * offset < slot_count; });
}

SmallVector<Rank, PartnerGraph::kMaxPartnerCount> PartnerGraph::list_partners(Rank rank) const {
  const SlotMap& slots = view_->get_slots();
  const Slot own_slot = slots.get_slot(rank);
  SmallVector<Rank, kMaxPartnerCount> partners;
  for (const Slot offset : offsets_) {
    const Slot slot = (own_slot + offset) % slots.get_slot_count();
    const Rank partner = slots.count_ranks_below(slot);
    if (slots.count_ranks_below(slot + 1) > partner) partners.push_back(partner);
  }
  return partners;
}

std::map<Rank, double> plan_loans(const PartnerGraph& graph, std::span<const PredictedLoad> loads, Rank owner) {
  const std::vector<Member>& roster = graph.get_view().get_members();
  NUDGE_CHECK(loads.size() == roster.size());
  std::vector<PlannedMember> members;
  members.reserve(loads.size());
  for (const PredictedLoad& load : loads) {
    const double rate = std::max(load.slowdown.get_value(), 1.0) / std::max(roster[members.size()].worker_count, 1U);
    members.push_back({rate, rate * load.task_seconds.get_value(), load.lendable_seconds.get_value(),
                       roster[members.size()].is_active()});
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

  std::map<Rank, double> lent_seconds;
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
    for (const Rank partner : graph.list_partners(victim_rank)) {
      if (members[partner].finish_seconds < members[thief_rank].finish_seconds && members[partner].may_borrow) {
        thief_rank = partner;
      }
    }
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
    if (victim_rank == owner) lent_seconds[thief_rank] += seconds;
    if (thief_rank == owner) lent_seconds[victim_rank] -= seconds;
  }
  std::erase_if(lent_seconds, [](const auto& loan) { return loan.second <= 0; });
  return lent_seconds;
}

}  // namespace nudge
