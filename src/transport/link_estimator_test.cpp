#include "transport/link_estimator.h"

#include <gtest/gtest.h>

#include "simulator/random.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// One worker that loses 500 us per message and 5 ns per byte, of which the writes show a fifth.
class LinkEstimatorTest : public testing::Test, private WorkerMonitor {
 protected:
  void run_windows(int window_count, Duration max_background_time = 3ms) {
    for (int index = 0; index < window_count; ++index) {
      Duration lost_time = random.draw_duration(max_background_time);
      for (std::uint64_t count = random.draw_index(8); count > 0; --count) {
        const std::size_t size_bytes = random.draw_boolean(0.2) ? 250'000 : 300;
        const Duration cost = 500us + size_bytes * 5ns;
        estimator.record_message();
        estimator.record_write(size_bytes, cost / 5);
        lost_time += cost;
      }
      end_window(40ms, lost_time);
    }
  }
  /// A window has 20 messages on average, and loses 12 ms.
  void run_windows_with_constant_loss(Duration write_time) {
    for (int index = 0; index < 200; ++index) {
      for (std::uint64_t count = random.draw_integer(10, 30); count > 0; --count) {
        estimator.record_message();
        estimator.record_write(300, write_time);
      }
      end_window(40ms, 12ms);
    }
  }
  void end_window(Duration elapsed, Duration lost_time) {
    if (is_awake) times = {times.awake_time + elapsed, times.lost_time + lost_time};
    estimator.advance_window(now += elapsed);
  }
  void expect_true_costs(double tolerance) const {
    EXPECT_NEAR(to_seconds(estimator.get_estimate().message_cpu_time) / 500e-6, 1, tolerance);
    EXPECT_NEAR(estimator.get_estimate().cpu_seconds_per_byte / 5e-9, 1, tolerance);
  }
  [[nodiscard]] bool are_all_workers_awake() const override { return is_awake; }
  [[nodiscard]] WorkerTimes measure_worker_times() const override { return times; }

  LinkEstimator estimator{this};
  SeededRandom random{1};
  TimePoint now;
  WorkerTimes times;
  bool is_awake = true;
};

TEST_F(LinkEstimatorTest, FindsTheCostsOutsideTheSystemCallsWithinASecond) {
  run_windows(25);
  expect_true_costs(0.3);
}

TEST_F(LinkEstimatorTest, DoesNotChargeMessagesForABackgroundLoadOrAPause) {
  run_windows(1000, 20ms);
  estimator.record_message();
  end_window(10s, 10s);
  expect_true_costs(0.1);
}

TEST_F(LinkEstimatorTest, AddsBothEndsToTheRoundTripAndIgnoresAPreemptedWrite) {
  run_windows(200, 300us);
  for (int index = 0; index < 100; ++index) estimator.record_round_trip(820us);
  const LinkEstimate estimate = estimator.get_estimate();
  EXPECT_NEAR(to_seconds(estimate.round_trip - 2 * estimate.message_cpu_time), 820e-6, 1e-5);
  estimator.record_write(100, 1s);
  expect_true_costs(0.03);
}

TEST_F(LinkEstimatorTest, ChargesSteadyTrafficWhoseCostDoesNotFollowItsBursts) {
  run_windows_with_constant_loss(100us);
  EXPECT_NEAR(to_seconds(estimator.get_estimate().message_cpu_time), 500e-6, 75e-6);
}

TEST_F(LinkEstimatorTest, BoundsTheCostOfFastWritesOnAnOverloadedMachine) {
  run_windows_with_constant_loss(5us);
  EXPECT_LT(estimator.get_estimate().message_cpu_time, 100us);
}

TEST_F(LinkEstimatorTest, IgnoresTrafficWhileAWorkerSleeps) {
  run_windows(200, 300us);
  is_awake = false;
  run_windows(5000);
  expect_true_costs(0.03);
}

TEST_F(LinkEstimatorTest, BandwidthIsThatOfAllLinksAndIgnoresASlowReceiver) {
  std::array<LinkEstimator::Backlog, 4> backlogs;
  const auto write_frame = [&](LinkEstimator::Backlog& backlog, Duration elapsed) {
    estimator.record_write(100'000, 50us);
    estimator.update_backlog(backlog, 100'000, true, now += elapsed);
  };
  for (std::size_t index = 0; index < 100; ++index) write_frame(backlogs[index % backlogs.size()], 1ms);
  for (int index = 0; index < 50; ++index) write_frame(backlogs[0], 20ms);
  EXPECT_NEAR(estimator.get_estimate().bytes_per_second, 100e6, 1e6);
}

}  // namespace
}  // namespace nudge
