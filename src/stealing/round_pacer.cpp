#include "stealing/round_pacer.h"

#include <algorithm>
#include <cmath>

#include "scheduler/patch_cost.h"
#include "stealing/broker_tree.h"

namespace nudge {
namespace {

/// A node may exceed the mean finish time by this share. Later rounds correct the rest, with better estimates.
constexpr float kRelativeTolerance = 0.1F;
/// A group's mean has a tighter tolerance than a node, since the excesses of all levels add up.
constexpr float kGroupToleranceShare = 0.2F;
/// With this many stages per step, whole steps are balanced. Any excess is then lost, so the tolerance is tighter.
constexpr float kMinWholeStepStageCount = 6;
/// Without frequent reductions a node can work many stages ahead, and balancing the remaining work is better up to
/// here.
constexpr float kMinUnsynchronizedStageCount = 48;
constexpr float kWholeStepTolerance = 0.02F;
/// Whole steps are balanced once per stage, but at most once in this multiple of a message's CPU time.
constexpr double kWholeStepPeriodMessages = 4000;

/// The next round comes when the mean remaining time has fallen to this many standard deviations, within the limits.
constexpr double kDeviationMargin = 6;
constexpr double kMinRoundFraction = 0.4;
constexpr double kMaxRoundFraction = 0.8;
/// With fewer round trips than this remaining, a round's own cost matters, and the lower limit rises.
constexpr double kCostlyRoundTrips = 200;
constexpr double kMinCostlyRoundFraction = 0.5;
/// A node that is behind by a whole step shows a jump in costs, of which each round uncovers only a part. The next
/// round then follows after this share of a step, if that is sooner.
constexpr double kCostJumpRoundFraction = 0.12;
/// Once the mean is nearly finished, only a node with this share of a step remaining causes another round.
constexpr double kLateNodeFraction = 0.3;
/// After the last round, a node that is late by this share of a step requests another.
constexpr double kDeadlineFraction = 0.08;
/// A step's first round comes this far into it, when the first tasks have been measured.
constexpr double kFirstRoundFraction = 0.15;
constexpr double kUnmeasuredFraction = 0.08;
constexpr double kMinPeriodSeconds = 1e-3;
constexpr double kMinPeriodRoundTrips = 8;
constexpr double kMaxIdlePeriodSeconds = 0.1;
/// Bounds the reaction time when estimates are far too high.
constexpr double kMaxPeriodSeconds = 1;

/// Per global round. A stall is remembered for tens of steps, since one in any step delays every node.
constexpr float kSlowestPullDecay = 0.995F;
/// A longer pull has met a pause or a failure, not a cold link.
constexpr float kMaxPullSeconds = 0.3F;
/// The last global round comes this many slow pulls before the mean finish time, as the round itself takes time.
constexpr float kCutoffPullFactor = 1.25F;
/// The share of a step that may be left to local rounds.
constexpr float kMaxLocalFraction = 0.35F;
/// A global round within this factor of the cut-off is the last one.
constexpr double kCutoffSlack = 1.3;
/// Rounds stay global while some node is behind by this many slow pulls.
constexpr double kMaxLeadFactor = 2;
constexpr float kLocalPullWeight = 0.25F;
/// Only a few pulls are late in a step, and the slowest of them is faster than the slowest of all.
constexpr float kLocalPullShare = 0.8F;
constexpr double kLocalRoundFraction = 0.6;
constexpr std::uint32_t kMaxLocalRoundCount = 6;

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

bool should_balance_whole_steps(const GroupLoad& cluster) {
  const bool is_synchronized = are_reductions_frequent(cluster.stage_count, cluster.reduction_count);
  return get_mean_stage_count(cluster) >= (is_synchronized ? kMinWholeStepStageCount : kMinUnsynchronizedStageCount);
}

float get_latest_seconds(const GroupLoad& load) {
  return load.busiest_nodes.empty() ? 0 : load.busiest_nodes.front().work / load.busiest_nodes.front().capacity;
}

BalanceTarget make_target(float finish_seconds, Horizon horizon, const LinkEstimate& link) {
  const auto min_ticket_work = static_cast<float>(kMinTicketSeconds + get_round_trip_seconds(link));
  const float relative_tolerance = horizon.counts_whole_step ? kWholeStepTolerance : kRelativeTolerance;
  const float tolerance_seconds = std::max(min_ticket_work, relative_tolerance * finish_seconds);
  return {.finish_seconds = finish_seconds,
          .tolerance_seconds = tolerance_seconds,
          .group_tolerance_seconds = kGroupToleranceShare * tolerance_seconds,
          .min_ticket_work = min_ticket_work};
}

/// The last local round comes when a slow pull can just arrive in time.
Duration choose_local_delay(double mean_seconds, double local_pull_seconds, const LinkEstimate& link) {
  double seconds = kLocalRoundFraction * mean_seconds;
  if (mean_seconds > kCutoffSlack * local_pull_seconds) seconds = std::min(seconds, mean_seconds - local_pull_seconds);
  return from_seconds(std::max(std::min(seconds, kMaxPeriodSeconds), get_min_period_seconds(link)));
}

/// The delay is a fallback for nodes that get no task of the next step.
void end_rounds_of_step(const GroupLoad& load, RoundDecision& decision) {
  decision.is_last_of_step = true;
  decision.is_next_local = false;
  const Duration finish_delay = from_seconds(std::min<double>(get_latest_seconds(load), kMaxPeriodSeconds));
  decision.report_delay = std::max(decision.report_delay, finish_delay + 2 * get_first_round_delay(decision));
}

}  // namespace

Duration get_first_round_delay(const RoundDecision& previous) {
  return from_seconds(std::min(kFirstRoundFraction * previous.step_seconds, kMaxPeriodSeconds));
}

Duration get_step_deadline(const RoundDecision& last, const LinkEstimate& link) {
  return from_seconds(last.target.finish_seconds + last.local_pull_seconds + 2 * get_min_period_seconds(link) +
                      kDeadlineFraction * last.step_seconds);
}

RoundDecision decide_local_round(const GroupLoad& group, const LinkEstimate& link, const RoundDecision& previous,
                                 Duration elapsed) {
  const float mean_seconds = divide_by_capacity(group.work, group);
  const float cluster_seconds = previous.target.finish_seconds - static_cast<float>(to_seconds(elapsed));
  RoundDecision decision = previous;
  decision.horizon = group.horizon;
  decision.target = make_target(std::max(mean_seconds, cluster_seconds), group.horizon, link);
  decision.target.min_victim_seconds = previous.local_pull_seconds;
  ++decision.local_round_count;
  if (group.horizon.step > previous.horizon.step) {
    decision.is_next_local = false;
    decision.report_delay = get_first_round_delay(previous);
    return decision;
  }
  const double min_period_seconds = get_min_period_seconds(link);
  decision.report_delay = choose_local_delay(mean_seconds, previous.local_pull_seconds, link);
  if (mean_seconds < to_seconds(decision.report_delay) + min_period_seconds ||
      get_latest_seconds(group) < previous.local_pull_seconds || decision.local_round_count == kMaxLocalRoundCount) {
    end_rounds_of_step(group, decision);
  }
  return decision;
}

RoundDecision RoundPacer::decide_round(const GroupLoad& cluster, const LinkEstimate& link) {
  if (round_count_++ == 0 && cluster.horizon.step > Step{1}) recovery_step_ = cluster.horizon.step;
  step_seconds_ = std::max(cluster.horizon.step == previous_step_ ? step_seconds_ : 0,
                           divide_by_capacity(cluster.step_work, cluster));
  slowest_pull_seconds_ =
      std::max(kSlowestPullDecay * slowest_pull_seconds_, std::min(cluster.max_pull_seconds, kMaxPullSeconds));
  if (cluster.max_local_pull_seconds > 0) {
    slowest_local_pull_seconds_ = std::lerp(
        slowest_local_pull_seconds_, std::min(cluster.max_local_pull_seconds, kMaxPullSeconds), kLocalPullWeight);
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
  const std::uint64_t push_reserve_bytes = cluster.min_free_bytes / 2;
  RoundDecision decision{.horizon = cluster.horizon,
                         .counts_whole_step_next = should_balance_whole_steps(cluster),
                         .target = make_target(divide_by_capacity(cluster.work, cluster), cluster.horizon, link),
                         .step_seconds = divide_by_capacity(cluster.step_work, cluster),
                         // The pushes of two rounds, from every node, can be in transit at once.
                         .max_push_bytes = push_reserve_bytes / 2 / std::max(cluster.node_count, 1U),
                         .push_reserve_bytes = push_reserve_bytes,
                         .report_delay = from_seconds(delay_seconds)};
  // In the first round of a run, most nodes are still creating their patches.
  if (round_count_ == 1 && cluster.horizon.step == Step{1}) decision.target.min_victim_seconds = INFINITY;
  decision.is_dormant = update_dormancy(cluster);
  if (decision.is_dormant || cluster.horizon.counts_whole_step || decision.counts_whole_step_next) return decision;
  if (cluster.horizon.step > recovery_step_ && is_last_round(cluster, link, delay_seconds)) {
    decision.step_seconds = step_seconds_;
    end_rounds_of_step(cluster, decision);
  } else if (cluster.node_count > kMaxBrokerFanOut) {
    plan_local_rounds(cluster, link, decision);
  }
  return decision;
}

bool RoundPacer::is_last_round(const GroupLoad& cluster, const LinkEstimate& link, double delay_seconds) const {
  const auto needs_next_round = [&](const NodeLoad& node) {
    return node.work > kLateNodeFraction * step_seconds_ * node.capacity &&
           node.coarse_work + node.fine_work > delay_seconds * node.capacity;
  };
  return divide_by_capacity(cluster.work, cluster) < delay_seconds + get_min_period_seconds(link) &&
         std::ranges::none_of(cluster.busiest_nodes, needs_next_round);
}

bool RoundPacer::update_dormancy(const GroupLoad& cluster) {
  if (was_dormant_ || cluster.has_pulled_patches) active_step_ = cluster.horizon.step;
  const bool has_step_without_pulls = cluster.horizon.step > active_step_ + 1;
  was_dormant_ = cluster.horizon.step > recovery_step_ && (has_step_without_pulls || !cluster.has_movable_patches);
  return was_dormant_;
}

void RoundPacer::plan_local_rounds(const GroupLoad& cluster, const LinkEstimate& link, RoundDecision& decision) const {
  const double cutoff_seconds = std::min(kCutoffPullFactor * slowest_pull_seconds_, kMaxLocalFraction * step_seconds_);
  const double mean_seconds = decision.target.finish_seconds;
  if (mean_seconds == 0 || mean_seconds - to_seconds(decision.report_delay) >= cutoff_seconds) return;
  if (mean_seconds > kCutoffSlack * cutoff_seconds + get_min_period_seconds(link)) {
    decision.report_delay = from_seconds(mean_seconds - cutoff_seconds);
    return;
  }
  if (get_latest_seconds(cluster) > mean_seconds + kMaxLeadFactor * cutoff_seconds) return;
  decision.is_next_local = true;
  decision.local_pull_seconds = kLocalPullShare * slowest_local_pull_seconds_;
  decision.report_delay = choose_local_delay(mean_seconds, decision.local_pull_seconds, link);
}

double RoundPacer::choose_delay_seconds(const GroupLoad& cluster, const LinkEstimate& link) const {
  const double step_seconds = divide_by_capacity(cluster.step_work, cluster);
  if (cluster.horizon.counts_whole_step) {
    return std::max(step_seconds / std::max(get_mean_stage_count(cluster), 1.0F),
                    kWholeStepPeriodMessages * to_seconds(link.message_cpu_time));
  }
  const double mean_seconds = divide_by_capacity(cluster.work, cluster);
  // At the very start of a step nothing is measured yet, so equal estimates mean nothing.
  if (std::abs(mean_seconds - step_seconds) < kUnmeasuredFraction * step_seconds &&
      cluster.horizon.step > previous_step_)
    return kFirstRoundFraction * step_seconds;
  const bool is_costly = mean_seconds < kCostlyRoundTrips * get_round_trip_seconds(link);
  const double delay_seconds = std::clamp(mean_seconds - kDeviationMargin * std::sqrt(cluster.finish_variance),
                                          (is_costly ? kMinCostlyRoundFraction : kMinRoundFraction) * mean_seconds,
                                          kMaxRoundFraction * mean_seconds);
  const bool has_cost_jump = !is_costly && get_latest_seconds(cluster) > mean_seconds + step_seconds_;
  return has_cost_jump ? std::min(delay_seconds, kCostJumpRoundFraction * step_seconds_) : delay_seconds;
}

}  // namespace nudge
