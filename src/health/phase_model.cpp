#include "health/phase_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

namespace nudge {
namespace {

constexpr std::size_t kDelayGridSize = 64;
/// The grid covers this multiple of the largest mean delay plus the longest stall.
constexpr double kDelayGridMargin = 1.5;
constexpr double kMaxStalledFraction = 0.8;
constexpr double kAbsorbedStallShare = 0.5;
/// Waits for transfers and for imbalances grow with a node's work too. So of the time without stalls, this multiple of
/// the busy time is taken to grow, and at least this share. The rest is latency.
constexpr double kScalingBusyFactor = 3;
constexpr double kMinScalingShare = 0.5;
/// In a cluster of more than this many nodes, moved tiles bring new halo peers and loans to the nodes that take them.
/// That multiplies the cost of the lost capacity, by up to kMaxCapacityCostFactor.
constexpr double kFullyConnectedNodeCount = 32;
constexpr double kMaxCapacityCostFactor = 3;
constexpr int kPhaseBisectionCount = 5;
constexpr double kMinBusyFraction = 0.02;

/// By grid index: the probability that a delay is at most that many grid steps.
using DelayDistribution = std::array<double, kDelayGridSize>;

double clamp_stalled_fraction(const StallRates& rates) {
  return std::min(rates.compute_stalled_fraction(), kMaxStalledFraction);
}

/// The delays of single nodes, in a phase that takes `work_seconds` without stalls.
class DelayModel {
 public:
  DelayModel(const PhaseModelInput& input, double work_seconds)
      : work_seconds_(work_seconds),
        busy_seconds_(std::min((1 - input.idle_fraction) * input.phase_seconds, work_seconds)) {
    double range_seconds = StallHistogram::get_bucket_seconds(0);
    for (const CandidateNode& node : input.candidates) {
      std::size_t index = StallHistogram::kBucketCount - 1;
      while (index > 0 && node.rates.values[index] == 0) --index;
      const double fraction = clamp_stalled_fraction(node.rates);
      range_seconds =
          std::max(range_seconds, StallHistogram::get_bucket_seconds(index) + work_seconds * fraction / (1 - fraction));
    }
    step_seconds_ = kDelayGridMargin * range_seconds / kDelayGridSize;
    ordinary_delays_ = compute_delays(input.ordinary_rates);
    for (double& probability : ordinary_delays_) probability = std::pow(probability, input.ordinary_node_count);
    for (const CandidateNode& node : input.candidates) candidate_delays_.push_back(compute_delays(node.rates));
  }

  /// Of the largest delay among the ordinary nodes.
  [[nodiscard]] const DelayDistribution& get_ordinary_delays() const { return ordinary_delays_; }
  [[nodiscard]] const DelayDistribution& get_candidate_delays(std::size_t index) const {
    return candidate_delays_[index];
  }
  [[nodiscard]] double compute_mean_seconds(const DelayDistribution& delays) const {
    double step_count = 0;
    for (const double probability : delays) step_count += 1 - probability;
    return step_count * step_seconds_;
  }

 private:
  /// The stalls arrive as a Poisson process while the node runs, so Panjer's recursion gives their sum.
  [[nodiscard]] DelayDistribution compute_delays(const StallRates& rates) const {
    const double fraction = clamp_stalled_fraction(rates);
    const double exposure_seconds =
        fraction > 0 ? work_seconds_ / (1 - fraction) * fraction / rates.compute_stalled_fraction() : 0;
    std::vector<std::pair<std::size_t, double>> counts;  // The mean number of stalls, by their grid steps.
    double total_count = 0;
    for (std::size_t index = 0; index < rates.values.size(); ++index) {
      if (rates.values[index] == 0) continue;
      const double position = StallHistogram::get_bucket_seconds(index) / step_seconds_;
      const auto lower = static_cast<std::size_t>(position);
      const double upper_share = position - static_cast<double>(lower);
      for (const auto& [steps, share] : {std::pair(lower, 1 - upper_share), std::pair(lower + 1, upper_share)}) {
        if (steps > 0) total_count += counts.emplace_back(steps, share * rates.values[index] * exposure_seconds).second;
      }
    }
    DelayDistribution masses{std::exp(-total_count)};
    DelayDistribution sums{masses[0]};
    for (std::size_t index = 1; index < kDelayGridSize; ++index) {
      for (const auto& [steps, count] : counts) {
        if (steps <= index) masses[index] += static_cast<double>(steps) * count * masses[index - steps];
      }
      masses[index] /= static_cast<double>(index);
      sums[index] = sums[index - 1] + masses[index];
    }
    // Tile moves and loans take a part of the mean of the stalls off the node's work, which gives it slack.
    const double slack_steps = kAbsorbedStallShare * fraction * busy_seconds_ / step_seconds_;
    const auto get_sum = [&](double position) {
      return sums[std::min(static_cast<std::size_t>(position), kDelayGridSize - 1)];
    };
    DelayDistribution delays{};
    for (std::size_t index = 0; index < kDelayGridSize; ++index) {
      const double position = static_cast<double>(index) + slack_steps;
      delays[index] = std::lerp(get_sum(position), get_sum(position + 1), position - std::floor(position));
    }
    return delays;
  }

  double work_seconds_;
  double busy_seconds_;
  double step_seconds_ = 0;
  DelayDistribution ordinary_delays_{};
  std::vector<DelayDistribution> candidate_delays_;
};

/// Makes `delays` the distribution of the larger of the two.
void add_node_delays(DelayDistribution& delays, const DelayDistribution& node_delays) {
  for (std::size_t index = 0; index < kDelayGridSize; ++index) delays[index] *= node_delays[index];
}

double compute_current_delay_seconds(const PhaseModelInput& input, const DelayModel& model) {
  DelayDistribution delays = model.get_ordinary_delays();
  for (std::size_t index = 0; index < input.candidates.size(); ++index) {
    if (input.candidates[index].has_work) add_node_delays(delays, model.get_candidate_delays(index));
  }
  return model.compute_mean_seconds(delays);
}

/// Returns the time without stalls that explains the measured phase. It is at least the median node's busy time.
double estimate_work_seconds(const PhaseModelInput& input) {
  double lower = std::max(1 - input.idle_fraction, kMinBusyFraction) * input.phase_seconds;
  double upper = input.phase_seconds;
  for (int iteration = 0; iteration < kPhaseBisectionCount; ++iteration) {
    const double middle = std::midpoint(lower, upper);
    const double phase_seconds = middle + compute_current_delay_seconds(input, DelayModel(input, middle));
    (phase_seconds > input.phase_seconds ? upper : lower) = middle;
  }
  return lower;
}

double compute_capacity(const StallRates& rates, double worker_count) {
  return worker_count * (1 - clamp_stalled_fraction(rates));
}

}  // namespace

void StallRates::add_histogram(const StallHistogram& histogram, double weight) {
  if (!(histogram.window_seconds > 0)) return;
  for (std::size_t index = 0; index < std::min(histogram.counts.size(), values.size()); ++index)
    values[index] += weight * histogram.counts[index] / histogram.window_seconds;
}

double StallRates::compute_stalled_fraction() const {
  double fraction = 0;
  for (std::size_t index = 0; index < values.size(); ++index)
    fraction += values[index] * StallHistogram::get_bucket_seconds(index);
  return fraction;
}

PhasePrediction minimize_phase_time(const PhaseModelInput& input) {
  const double exposure_seconds = estimate_work_seconds(input);
  const DelayModel model(input, exposure_seconds);
  const double model_seconds = compute_current_delay_seconds(input, model);
  const double stall_seconds = std::min(model_seconds, input.phase_seconds - exposure_seconds);
  // If the nodes idle for less than the model predicts, loans or slack absorb the rest.
  const double delay_weight = model_seconds > 0 ? stall_seconds / model_seconds : 1;

  double capacity = compute_capacity(input.ordinary_rates, input.ordinary_worker_count);
  double current_capacity = capacity;
  std::vector<std::pair<double, std::size_t>> ranking;  // The mean delay per worker, and the candidate's index.
  for (std::size_t index = 0; index < input.candidates.size(); ++index) {
    const CandidateNode& node = input.candidates[index];
    if (node.has_work) current_capacity += compute_capacity(node.rates, node.worker_count);
    DelayDistribution delays = model.get_ordinary_delays();
    add_node_delays(delays, model.get_candidate_delays(index));
    const double added_seconds =
        model.compute_mean_seconds(delays) - model.compute_mean_seconds(model.get_ordinary_delays());
    ranking.emplace_back(added_seconds / node.worker_count, index);
  }
  std::ranges::sort(ranking);

  const double unstalled_seconds = input.phase_seconds - stall_seconds;
  const double scaling_seconds = std::clamp(kScalingBusyFactor * (1 - input.idle_fraction) * input.phase_seconds,
                                            kMinScalingShare * unstalled_seconds, unstalled_seconds);
  const double node_count = input.ordinary_node_count + static_cast<double>(input.candidates.size());
  const double cost_factor = std::clamp(node_count / kFullyConnectedNodeCount, 1.0, kMaxCapacityCostFactor);
  PhasePrediction best{.phase_seconds = std::numeric_limits<double>::infinity(), .stall_seconds = stall_seconds};
  std::size_t best_working_count = ranking.size();
  DelayDistribution delays = model.get_ordinary_delays();
  for (std::size_t working_count = 0;; ++working_count) {
    const double seconds = unstalled_seconds + cost_factor * scaling_seconds * (current_capacity / capacity - 1) +
                           delay_weight * model.compute_mean_seconds(delays);
    if (ranking.size() - working_count <= input.max_late_count && seconds <= best.phase_seconds) {
      best.phase_seconds = seconds;
      best_working_count = working_count;
    }
    if (working_count == ranking.size()) break;
    const std::size_t index = ranking[working_count].second;
    capacity += compute_capacity(input.candidates[index].rates, input.candidates[index].worker_count);
    add_node_delays(delays, model.get_candidate_delays(index));
  }
  for (std::size_t rank = best_working_count; rank < ranking.size(); ++rank)
    best.late_nodes.insert(input.candidates[ranking[rank].second].id);
  return best;
}

}  // namespace nudge
