#include "stealing/broker.h"

#include <algorithm>

namespace nudge {
namespace {

/// The share of the remaining time after which the next round follows.
constexpr double kRoundFraction = 0.3;
constexpr double kMinTicketSeconds = 0.4e-3;
constexpr double kMinPeriodSeconds = 1e-3;
constexpr double kPeriodRoundTrips = 4.0;
constexpr double kMaxIdlePeriodSeconds = 0.1;
/// Bounds the reaction time when estimates are far too high.
constexpr double kMaxPeriodSeconds = 1;

}  // namespace

Broker::Broker(const BrokerGroup& group) : group_(group), children_(group.list_children()), loads_(children_.size()) {}

std::optional<LoadReport> Broker::add_report(const LoadReport& report) {
  const auto child = std::ranges::find(children_, report.first_rank, &BrokerGroup::begin);
  if (child == children_.end()) return std::nullopt;
  loads_[child - children_.begin()] = report.load;
  if (++report_count_ != children_.size()) return std::nullopt;
  return LoadReport{.level = group_.level, .first_rank = group_.begin, .load = merge_loads(loads_)};
}

std::vector<std::pair<Rank, Plan>> Broker::split_plan(const Plan& plan) {
  report_count_ = 0;
  for (GroupLoad& load : loads_) extend_horizon(load, plan.decision.horizon);
  std::vector<Transfers> transfers = match_loads(loads_, plan.transfers, plan.decision.target);
  std::vector<std::pair<Rank, Plan>> plans;
  for (std::size_t index = 0; index < children_.size(); ++index) {
    plans.emplace_back(children_[index].get_broker(),
                       Plan{group_.level - 1, plan.decision, std::move(transfers[index])});
  }
  return plans;
}

RoundDecision RoundPacer::decide_round(const GroupLoad& cluster, const LinkEstimate& link) {
  const double round_trip_seconds = to_seconds(link.round_trip + 4 * link.message_cpu_time);
  const double min_period_seconds = kMinPeriodSeconds + kPeriodRoundTrips * round_trip_seconds;
  const float capacity = std::max(cluster.capacity, 1.0F);
  const float finish_seconds = cluster.work / capacity;
  double delay_seconds =
      std::clamp(kRoundFraction * finish_seconds, min_period_seconds, min_period_seconds + kMaxPeriodSeconds);
  if (cluster.work > 0) {
    idle_seconds_ = 0;
  } else {
    delay_seconds += std::min(idle_seconds_ / 2, kMaxIdlePeriodSeconds);
    idle_seconds_ += delay_seconds;
  }
  return {.horizon = cluster.horizon,
          .target = {.finish_seconds = finish_seconds,
                     .min_ticket_work = static_cast<float>(kMinTicketSeconds + round_trip_seconds)},
          .step_seconds = cluster.step_work / capacity,
          .max_memory_fraction = cluster.max_memory_fraction,
          .report_delay = from_seconds(delay_seconds)};
}

}  // namespace nudge
