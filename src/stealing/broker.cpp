#include "stealing/broker.h"

#include <algorithm>
#include <cmath>

namespace nudge {
namespace {

/// The next round comes when the mean remaining time has fallen to this many standard deviations, within the limits.
constexpr double kDeviationMargin = 6;
constexpr double kMinRoundFraction = 0.3;
constexpr double kMaxRoundFraction = 0.8;
/// A step's first round comes this far into it, when the first tasks have been measured.
constexpr double kFirstRoundFraction = 0.15;
/// The rest of the overhead is fixed per node, or falls on the replicas.
constexpr float kOverheadShare = 0.7F;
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
  const double step_seconds = cluster.step_work / capacity;
  const double latest_seconds =
      cluster.busiest_nodes.empty() ? 0 : cluster.busiest_nodes.front().work / cluster.busiest_nodes.front().capacity;
  if (first_horizon_ == Step{}) first_horizon_ = cluster.horizon;
  double delay_seconds = std::clamp(finish_seconds - kDeviationMargin * std::sqrt(cluster.finish_variance),
                                    kMinRoundFraction * finish_seconds, kMaxRoundFraction * finish_seconds);
  if (cluster.horizon == first_horizon_) {
    delay_seconds = kMinRoundFraction * finish_seconds;
  } else if (finish_seconds < min_period_seconds && latest_seconds < kFirstRoundFraction * step_seconds) {
    delay_seconds = latest_seconds + kFirstRoundFraction * step_seconds;
  }
  delay_seconds = std::clamp(delay_seconds, min_period_seconds, min_period_seconds + kMaxPeriodSeconds);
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
          .patch_overhead_seconds =
              kOverheadShare * cluster.step_overhead / static_cast<float>(std::max(cluster.patch_count, 1U)),
          .max_memory_fraction = cluster.max_memory_fraction,
          .report_delay = from_seconds(delay_seconds)};
}

}  // namespace nudge
