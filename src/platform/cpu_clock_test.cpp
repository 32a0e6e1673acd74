#include "platform/cpu_clock.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <thread>
#include <vector>

namespace nudge {
namespace {

using namespace std::chrono_literals;

void spin_for(Duration duration) {
  const TimePoint deadline = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < deadline) continue;
}

TEST(ThreadCpuClock, ExcludesShortPreemptions) {
  std::vector<Duration> errors;
  std::jthread([&] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    const std::jthread competitor([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        std::this_thread::sleep_for(400us);
        spin_for(200us);
      }
    });
    ThreadCpuClock clock;
    for (int index = 0; index < 1000; ++index) {
      spin_for(200us);
      const Duration lower_bound = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
      const Duration time = clock.get_time();
      errors.push_back(std::max(lower_bound - time, time - read_cpu_clock(CLOCK_THREAD_CPUTIME_ID)));
    }
  }).join();
  std::ranges::sort(errors);
  EXPECT_LT(errors[errors.size() / 2], 50us);
}

}  // namespace
}  // namespace nudge
