#include "transport/link_estimator.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace nudge {
namespace {

constexpr std::size_t kMaxSmallWriteBytes = std::size_t{8} << 10U;
/// On every network measured, these bytes cost about as much as a message.
constexpr std::size_t kBytesPerMessageCost = std::size_t{64} << 10U;
constexpr std::size_t kThroughputSampleBytes = std::size_t{1} << 20U;

/// Longer than the work that follows a write, and shorter than a step, whose bursts tell the regressors apart.
constexpr Duration kMinWindow = std::chrono::milliseconds(20);
constexpr double kWindowDecay = 0.998;
/// The prior cost of a message over the time of its write.
constexpr double kPriorCostRatio = 3;
/// Standard deviations of the priors: of a cost relative to its mean, and of a lost fraction of the time.
constexpr double kPriorMessageDeviation = 2;
constexpr double kPriorByteDeviation = 0.7;
constexpr double kPriorFractionDeviation = 0.3;
/// Steady traffic looks like a constant load. So constant losses beyond this share of the time are charged to it, up to
/// kMaxSteadyCostRatio times the time of its writes.
constexpr double kSteadyBackgroundFraction = 0.05;
constexpr double kMaxSteadyCostRatio = 5;
/// The highest cost over the time of its write, for losses that follow the traffic.
constexpr double kMaxCostRatio = 12;
constexpr int kFitIterationCount = 32;

/// An exponential average. A preemption can inflate a sample by any factor, so its influence is bounded.
void update_average(double& average, double sample) {
  constexpr double kSampleWeight = 0.125;
  constexpr double kMaxRatio = 4;
  average += kSampleWeight * (std::clamp(sample, average / kMaxRatio, average * kMaxRatio) - average);
}

}  // namespace

void LinkEstimator::add_traffic(Variable variable, double amount) {
  if (workers_ != nullptr && workers_->are_all_workers_awake()) window_[variable] += amount;
}

void LinkEstimator::record_message() {
  const std::lock_guard guard(mutex_);
  add_traffic(kMessages, 1);
}

void LinkEstimator::record_read(std::size_t size_bytes) {
  const std::lock_guard guard(mutex_);
  add_traffic(kBytes, static_cast<double>(size_bytes));
}

void LinkEstimator::record_write(std::size_t size_bytes, Duration elapsed) {
  const std::lock_guard guard(mutex_);
  written_bytes_ += size_bytes;
  add_traffic(kBytes, static_cast<double>(size_bytes));
  if (size_bytes <= kMaxSmallWriteBytes) {
    update_average(write_seconds_, to_seconds(elapsed));
  } else if (size_bytes >= kBytesPerMessageCost) {
    const double byte_seconds = std::max(to_seconds(elapsed) - write_seconds_, to_seconds(elapsed) / 2);
    update_average(write_seconds_per_byte_, byte_seconds / static_cast<double>(size_bytes));
  }
}

void LinkEstimator::update_backlog(Backlog& backlog, std::size_t size_bytes, bool has_output, TimePoint now) {
  const std::lock_guard guard(mutex_);
  if (backlog.written_bytes == 0) backlog = {now, written_bytes_};
  backlog.written_bytes += size_bytes;
  const bool is_complete = backlog.written_bytes >= kThroughputSampleBytes && now > backlog.start_time;
  if (is_complete) {
    // Links share the bandwidth, so the bytes of all of them count.
    recent_throughputs_[throughput_count_++ % recent_throughputs_.size()] =
        static_cast<double>(written_bytes_ - backlog.start_node_bytes) / to_seconds(now - backlog.start_time);
  }
  if (is_complete || !has_output) backlog = {};
}

void LinkEstimator::record_round_trip(Duration round_trip) {
  const std::lock_guard guard(mutex_);
  update_average(round_trip_seconds_, to_seconds(round_trip));
}

bool LinkEstimator::advance_window(TimePoint now) {
  const std::lock_guard guard(mutex_);
  if (window_start_time_ && now - *window_start_time_ < kMinWindow) return false;
  const std::optional<TimePoint> start_time = std::exchange(window_start_time_, now);
  const WorkerTimes times = workers_ == nullptr ? WorkerTimes{} : workers_->measure_worker_times();
  const WorkerTimes start_times = std::exchange(window_start_worker_times_, times);
  Vector sample = std::exchange(window_, {});
  if (!start_time || times.awake_time <= start_times.awake_time) return true;

  sample[kAwakeSeconds] = to_seconds(times.awake_time - start_times.awake_time);
  sample[kLostSeconds] = std::clamp(to_seconds(times.lost_time - start_times.lost_time), 0.0, sample[kAwakeSeconds]);
  // As rates, so that a long pause weighs no more than any other window.
  for (double& value : sample) value /= to_seconds(now - *start_time);
  for (std::size_t row = 0; row < kVariableCount; ++row) {
    for (std::size_t column = 0; column < kVariableCount; ++column)
      moments_[row][column] = kWindowDecay * moments_[row][column] + sample[row] * sample[column];
  }
  window_count_ = kWindowDecay * window_count_ + 1;
  return true;
}

/// Ridge regression with lower bounds, by coordinate descent. The noisier the windows are, the more the priors count.
LinkEstimator::Vector LinkEstimator::fit_costs(double max_background_fraction, double max_cost_ratio) const {
  Vector costs{kPriorCostRatio * write_seconds_, 0, 0, -1};
  const auto multiply_row = [&](std::size_t row) {
    return std::inner_product(costs.begin(), costs.end(), moments_[row].begin(), 0.0);
  };
  for (int iteration = 0; iteration < kFitIterationCount; ++iteration) {
    double residual_squares = kPriorFractionDeviation * kPriorFractionDeviation;
    for (std::size_t row = 0; row < kVariableCount; ++row) residual_squares += costs[row] * multiply_row(row);
    const auto update_cost = [&](Variable variable, double prior, double deviation, double minimum, double maximum) {
      const double weight = residual_squares / (window_count_ + 1) / (deviation * deviation);
      const double gradient = multiply_row(variable) + weight * (costs[variable] - prior);
      costs[variable] =
          std::clamp(costs[variable] - gradient / (moments_[variable][variable] + weight), minimum, maximum);
    };
    const double byte_prior = costs[kMessages] / kBytesPerMessageCost;
    update_cost(kBytes, byte_prior, kPriorByteDeviation * byte_prior, write_seconds_per_byte_,
                std::max(byte_prior, max_cost_ratio * write_seconds_per_byte_));
    update_cost(kAwakeSeconds, 0, kPriorFractionDeviation, 0, max_background_fraction);
    const double message_prior = kPriorCostRatio * write_seconds_;
    update_cost(kMessages, message_prior, kPriorMessageDeviation * message_prior, write_seconds_,
                max_cost_ratio * write_seconds_);
  }
  return costs;
}

LinkEstimate LinkEstimator::get_estimate() const {
  const std::lock_guard guard(mutex_);
  Vector costs = fit_costs(1, kMaxCostRatio);
  costs[kMessages] = std::max(costs[kMessages], fit_costs(kSteadyBackgroundFraction, kMaxSteadyCostRatio)[kMessages]);
  // A busy receiver lowers a sample, so the highest one is nearest to the bandwidth.
  const double throughput = throughput_count_ > 0 ? std::ranges::max(recent_throughputs_) : 1 / costs[kBytes];
  // The kernel's round trip excludes the work at both ends.
  return {.round_trip = from_seconds(round_trip_seconds_ + 2 * costs[kMessages]),
          .message_cpu_time = from_seconds(costs[kMessages]),
          .bytes_per_second = std::min(throughput, 1 / costs[kBytes]),
          .cpu_seconds_per_byte = costs[kBytes],
          .bulk_bytes_per_second = std::min(throughput, std::max<double>(link_thread_count_, 1) / costs[kBytes])};
}

}  // namespace nudge
