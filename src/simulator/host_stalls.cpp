#include "simulator/host_stalls.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace nudge {
namespace {

constexpr Duration kLoadPeriod = std::chrono::seconds(1);

double draw_normal(SeededRandom& random) {
  const double radius = std::sqrt(2 * random.draw_exponential());
  return radius * std::cos(2 * std::numbers::pi * random.draw_fraction());
}

/// `load` is a standard normal variable.
double compute_stall_ratio(const HostStallProfile& profile, double load) {
  return std::min(profile.median_ratio * std::exp(profile.ratio_sigma * load), profile.max_ratio);
}

}  // namespace

HostStallSequence::HostStallSequence(const HostStallProfile& profile, std::size_t core_count, std::uint64_t seed)
    : profile_(profile), random_(seed), stall_end_times_(core_count) {
  for (double& component : load_components_) component = draw_normal(random_);
}

std::optional<HostStall> HostStallSequence::take_stall(Duration time) {
  while (pending_stalls_.empty() && period_end_time_ <= time) draw_period();
  if (pending_stalls_.empty() || pending_stalls_.back().start_time > time) return std::nullopt;
  const HostStall stall = pending_stalls_.back();
  pending_stalls_.pop_back();
  return stall;
}

void HostStallSequence::draw_period() {
  double load = 0;
  for (std::size_t index = 0; index < load_components_.size(); ++index) {
    const double correlation = std::exp(-to_seconds(kLoadPeriod) / to_seconds(profile_.correlation_times.at(index)));
    double& component = load_components_.at(index);
    component = correlation * component + std::sqrt(1 - correlation * correlation) * draw_normal(random_);
    load += component / std::numbers::sqrt2;
  }
  const double ratio = compute_stall_ratio(profile_, load);
  const double median_s = to_seconds(profile_.median_duration) * std::pow(ratio, profile_.duration_exponent);
  const double mean_interval_s = median_s * std::exp(profile_.duration_sigma * profile_.duration_sigma / 2) / ratio;
  const Duration period_start_time = std::exchange(period_end_time_, period_end_time_ + kLoadPeriod);
  for (std::size_t core_index = 0; core_index < stall_end_times_.size(); ++core_index) {
    Duration& end_time = stall_end_times_[core_index];
    while (true) {
      const Duration start_time =
          std::max(end_time, period_start_time) + from_seconds(mean_interval_s * random_.draw_exponential());
      if (start_time >= period_end_time_) break;
      const double duration_s = median_s * std::exp(profile_.duration_sigma * draw_normal(random_));
      const Duration duration = std::min(from_seconds(duration_s), profile_.max_duration);
      pending_stalls_.push_back({start_time, duration, core_index});
      end_time = start_time + duration;
    }
  }
  std::ranges::stable_sort(pending_stalls_, std::greater(), &HostStall::start_time);
}

double compute_mean_stolen_fraction(const HostStallProfile& profile) {
  constexpr int kHalfPointCount = 50;
  constexpr double kLoadStep = 0.1;
  double mean = 0;
  for (int index = -kHalfPointCount; index <= kHalfPointCount; ++index) {
    const double load = index * kLoadStep;
    const double ratio = compute_stall_ratio(profile, load);
    mean += ratio / (1 + ratio) * std::exp(-load * load / 2) * kLoadStep / std::sqrt(2 * std::numbers::pi);
  }
  return mean;
}

}  // namespace nudge
