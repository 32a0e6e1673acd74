#include "transport/link_estimator.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;

TEST(LinkEstimator, ConvergesToASlowLinkAndIgnoresAPreemption) {
  LinkEstimator estimator;
  for (int sample_index = 0; sample_index < 100; ++sample_index) {
    estimator.add_write_sample(100, 90us);
    estimator.add_write_sample(200'000, 690us);
    estimator.add_throughput_sample(1'550'000, 10ms);
    estimator.add_round_trip_sample(820us);
  }
  const LinkEstimate estimate = estimator.get_estimate();
  EXPECT_NEAR(to_seconds(estimate.message_cpu_time), 90e-6, 1e-6);
  EXPECT_NEAR(to_seconds(estimate.round_trip), 1e-3, 1e-5);
  EXPECT_NEAR(estimate.cpu_seconds_per_byte, 3e-9, 1e-10);
  EXPECT_NEAR(estimate.bytes_per_second, 155e6, 1e6);

  estimator.add_write_sample(100, 1s);
  EXPECT_LT(estimator.get_estimate().message_cpu_time, 130us);
}

}  // namespace
}  // namespace nudge
