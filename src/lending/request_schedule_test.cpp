#include "lending/request_schedule.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;

class RequestScheduleTest : public testing::Test {
 protected:
  /// Returns the busy time at each request, which is negative once the work has run out.
  std::vector<double> run_stage(double work_seconds, double idle_seconds) {
    std::vector<double> busy_times;
    const TimePoint idle_time = now + from_seconds(work_seconds);
    for (; now < idle_time + from_seconds(idle_seconds); now += 100us) {
      schedule.set_busy_seconds(std::max(0.0, to_seconds(idle_time - now)));
      if (schedule.find_request_time(now) > now) continue;
      schedule.count_request(now);
      busy_times.push_back(to_seconds(idle_time - now));
    }
    return busy_times;
  }

  LoanCosts costs{{.round_trip = 2ms, .message_cpu_time = 500us}, 1, 1};
  RequestSchedule schedule{costs, 1};
  TimePoint now{1h};
};

TEST_F(RequestScheduleTest, HalvesTheBusyTimeAndThenDoublesTheInterval) {
  const std::vector<double> expected{0.512, 0.256, 0.128, 0.064, 0.032, 0.016, 0.008, 0.004, -0.004, -0.020, -0.052};
  const std::vector<double> busy_times = run_stage(1.1, 0.1);
  ASSERT_EQ(busy_times.size(), expected.size());
  for (std::size_t index = 0; index < expected.size(); ++index) {
    EXPECT_NEAR(busy_times[index] / expected[index], 1, 0.15) << index;
  }
}

TEST_F(RequestScheduleTest, SpendsAShortBudgetAtTheEndOfAStage) {
  std::vector<double> busy_times;
  for (int stage = 0; stage < 1100; ++stage) {
    if (stage == 100) busy_times.clear();
    std::ranges::copy(run_stage(0.04, 0.01), std::back_inserter(busy_times));
  }
  EXPECT_NEAR(static_cast<double>(busy_times.size()) * costs.get_message_seconds() / 50, 0.005, 0.0002);
  EXPECT_THAT(busy_times, testing::Each(testing::Lt(0.01)));

  schedule.count_loan(0.1);
  EXPECT_GE(run_stage(0.04, 0.01).size(), 3U);
}

}  // namespace
}  // namespace nudge
