#include "transport/link_estimator.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr std::size_t kMaxSmallWriteBytes = std::size_t{8} << 10U;
constexpr std::size_t kMinLargeWriteBytes = std::size_t{64} << 10U;

/// An exponential average. A preemption can inflate a sample by any factor, so its influence is bounded.
void update_average(double& average, double sample) {
  constexpr double kSampleWeight = 0.125;
  constexpr double kMaxRatio = 4;
  average += kSampleWeight * (std::clamp(sample, average / kMaxRatio, average * kMaxRatio) - average);
}

}  // namespace

void LinkEstimator::add_write_sample(std::size_t size_bytes, Duration elapsed) {
  if (size_bytes <= kMaxSmallWriteBytes) {
    update_average(message_cpu_seconds_, to_seconds(elapsed));
  } else if (size_bytes >= kMinLargeWriteBytes) {
    const double byte_seconds = std::max(to_seconds(elapsed) - message_cpu_seconds_, to_seconds(elapsed) / 2);
    update_average(cpu_seconds_per_byte_, byte_seconds / static_cast<double>(size_bytes));
  }
}

void LinkEstimator::add_throughput_sample(std::size_t size_bytes, Duration elapsed) {
  update_average(seconds_per_byte_, to_seconds(elapsed) / static_cast<double>(size_bytes));
}

void LinkEstimator::add_round_trip_sample(Duration round_trip) {
  update_average(round_trip_seconds_, to_seconds(round_trip));
}

LinkEstimate LinkEstimator::get_estimate() const {
  // The kernel's round trip excludes the system calls at both ends.
  return {.round_trip = from_seconds(round_trip_seconds_ + 2 * message_cpu_seconds_),
          .message_cpu_time = from_seconds(message_cpu_seconds_),
          .bytes_per_second = 1 / std::max(seconds_per_byte_, cpu_seconds_per_byte_),
          .cpu_seconds_per_byte = cpu_seconds_per_byte_};
}

}  // namespace nudge
