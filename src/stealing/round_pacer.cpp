#include "stealing/round_pacer.h"

#include <algorithm>
#include <cmath>

namespace nudge {
namespace {

/// A node may exceed the mean finish time by this share. Later rounds correct the rest, with better estimates.
constexpr float kRelativeTolerance = 0.1F;
/// With this many stages per step, whole steps are balanced. Any excess is then lost, so the tolerance is tighter.
constexpr float kMinWholeStepStageCount = 6;
constexpr float kWholeStepTolerance = 0.02F;
/// Whole steps are balanced once per stage, but at most once in this multiple of a message's CPU time.
constexpr double kWholeStepPeriodMessages = 4000;

/// The next round comes when the mean remaining time has fallen to this many standard deviations, within the limits.
constexpr double kDeviationMargin = 6;
constexpr double kMinRoundFraction = 0.3;
constexpr double kMaxRoundFraction = 0.8;
/// With fewer round trips than this remaining, a round's own cost matters, and the lower limit rises.
constexpr double kCostlyRoundTrips = 200;
constexpr double kMinCostlyRoundFraction = 0.5;
/// A deviation above this share of the mean shows a jump in costs, of which each round uncovers only a part.
constexpr double kUpsetDeviationShare = 0.4;
constexpr double kUpsetRoundFraction = 0.12;
/// A step's first round comes this far into it, when the first tasks have been measured.
constexpr double kFirstRoundFraction = 0.15;
constexpr double kUnmeasuredFraction = 0.08;
constexpr double kMinPeriodSeconds = 1e-3;
constexpr double kMinPeriodRoundTrips = 8;
constexpr double kMaxIdlePeriodSeconds = 0.1;
/// Bounds the reaction time when estimates are far too high.
constexpr double kMaxPeriodSeconds = 1;

/// A pull that takes longer than this has stalled, as on a retransmission timeout.
constexpr float kMinStallSeconds = 0.1F;
constexpr float kMaxStallSeconds = 0.3F;
constexpr float kStallWeight = 0.05F;

constexpr double kMinTicketSeconds = 0.4e-3;

double get_round_trip_seconds(const LinkEstimate& link) {
  return to_seconds(link.round_trip + 4 * link.message_cpu_time);
}

double get_min_period_seconds(const LinkEstimate& link) {
  return kMinPeriodSeconds + kMinPeriodRoundTrips * get_round_trip_seconds(link);
}

float divide_by_capacity(float work, const GroupLoad& cluster) { return work / std::max(cluster.capacity, 1.0F); }

float get_mean_stage_count(const GroupLoad& cluster) {
  return cluster.stage_count / static_cast<float>(std::max(cluster.patch_count, 1U));
}

}  // namespace

RoundDecision RoundPacer::decide_round(const GroupLoad& cluster, const LinkEstimate& link) {
  if (first_step_ == Step{}) first_step_ = cluster.horizon.step;
  if (cluster.max_pull_seconds > 0) {
    const float seconds =
        cluster.max_pull_seconds < kMinStallSeconds ? 0 : std::min(cluster.max_pull_seconds, kMaxStallSeconds);
    stall_seconds_ = std::lerp(stall_seconds_, seconds, kStallWeight);
  }
  double delay_seconds =
      std::max(std::min(choose_delay_seconds(cluster, link), kMaxPeriodSeconds), get_min_period_seconds(link));
  previous_step_ = cluster.horizon.step;
  if (cluster.work > 0) {
    idle_seconds_ = 0;
  } else {
    delay_seconds = std::max(delay_seconds, std::min(idle_seconds_ / 2, kMaxIdlePeriodSeconds));
    idle_seconds_ += delay_seconds;
  }
  BalanceTarget target{.finish_seconds = divide_by_capacity(cluster.work, cluster),
                       .min_ticket_work = static_cast<float>(kMinTicketSeconds + get_round_trip_seconds(link))};
  const float relative_tolerance = cluster.horizon.counts_whole_step ? kWholeStepTolerance : kRelativeTolerance;
  // A stalled migration delays the step by what it lasts beyond the step's end, so a late move must gain more than
  // that.
  const float risk_seconds = cluster.horizon.counts_whole_step ? 0 : stall_seconds_ - target.finish_seconds;
  target.tolerance_seconds =
      std::max({target.min_ticket_work, relative_tolerance * target.finish_seconds, risk_seconds});
  target.feeds_starving_nodes = risk_seconds <= 0;
  return {.horizon = cluster.horizon,
          .counts_whole_step_next = get_mean_stage_count(cluster) >= kMinWholeStepStageCount,
          .target = target,
          .step_seconds = divide_by_capacity(cluster.step_work, cluster),
          .max_memory_fraction = cluster.max_memory_fraction,
          .report_delay = from_seconds(delay_seconds)};
}

double RoundPacer::choose_delay_seconds(const GroupLoad& cluster, const LinkEstimate& link) const {
  const double step_seconds = divide_by_capacity(cluster.step_work, cluster);
  if (cluster.horizon.counts_whole_step) {
    return std::max(step_seconds / std::max(get_mean_stage_count(cluster), 1.0F),
                    kWholeStepPeriodMessages * to_seconds(link.message_cpu_time));
  }
  const double mean_seconds = divide_by_capacity(cluster.work, cluster);
  if (cluster.horizon.step == first_step_ || cluster.busiest_nodes.empty()) return kMinRoundFraction * mean_seconds;

  const double latest_seconds = cluster.busiest_nodes.front().work / cluster.busiest_nodes.front().capacity;
  const bool is_last_round = mean_seconds < std::max<double>(get_min_period_seconds(link), stall_seconds_ / 2) &&
                             latest_seconds < kFirstRoundFraction * step_seconds;
  if (is_last_round) return latest_seconds + kFirstRoundFraction * step_seconds;
  // At the very start of a step nothing is measured yet, so equal estimates mean nothing.
  if (std::abs(mean_seconds - step_seconds) < kUnmeasuredFraction * step_seconds &&
      cluster.horizon.step > previous_step_)
    return kFirstRoundFraction * step_seconds;
  const bool is_costly = mean_seconds < kCostlyRoundTrips * get_round_trip_seconds(link);
  const double deviation_seconds = std::sqrt(cluster.finish_variance);
  if (!is_costly && deviation_seconds > kUpsetDeviationShare * mean_seconds) return kUpsetRoundFraction * mean_seconds;
  return std::clamp(mean_seconds - kDeviationMargin * deviation_seconds,
                    (is_costly ? kMinCostlyRoundFraction : kMinRoundFraction) * mean_seconds,
                    kMaxRoundFraction * mean_seconds);
}

}  // namespace nudge
