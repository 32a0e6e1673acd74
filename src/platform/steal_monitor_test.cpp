#include "platform/steal_monitor.h"

#include <gtest/gtest.h>

#include <future>

namespace nudge {
namespace {

using namespace std::chrono_literals;

TEST(StealMonitorTest, ReportsTheStolenFractionOfTheLastInterval) {
  Duration steal_time = 1h;
  StealMonitor monitor([&] { return steal_time; });
  EXPECT_FALSE(monitor.check_contention(TimePoint(1s)));
  steal_time += 60ms;
  EXPECT_FALSE(monitor.check_contention(TimePoint(1400ms)));
  EXPECT_TRUE(monitor.check_contention(TimePoint(2s)));
  EXPECT_TRUE(monitor.check_contention(TimePoint(2400ms)));
  steal_time += 60ms;
  EXPECT_FALSE(monitor.check_contention(TimePoint(4s)));
}

TEST(StealMonitorTest, StalledReadingDoesNotBlockAnotherCaller) {
  std::promise<void> reading_start;
  std::promise<void> reading_end;
  StealMonitor monitor([&] {
    reading_start.set_value();
    reading_end.get_future().wait();
    return Duration{};
  });
  auto first_result = std::async(std::launch::async, [&] { return monitor.check_contention(TimePoint(1s)); });
  reading_start.get_future().wait();
  EXPECT_FALSE(monitor.check_contention(TimePoint(2s)));
  reading_end.set_value();
  EXPECT_FALSE(first_result.get());
}

}  // namespace
}  // namespace nudge
