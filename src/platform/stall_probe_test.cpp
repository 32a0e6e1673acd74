#include "platform/stall_probe.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sstream>

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Returns 0 once a probe has found a stall of the process.
int wait_for_probed_stall(Duration min_duration) {
  StallProbe probe;
  // The probe's thread may not have started before the first attempts.
  for (int attempt = 0; attempt < 20; ++attempt) {
    std::this_thread::sleep_for(50ms);
    if (std::ranges::any_of(probe.take_stalls(), [&](Duration stall) { return stall >= min_duration; })) return 0;
    if (raise(SIGSTOP) != 0) break;
  }
  return 1;
}

TEST(StallProbeTest, FindsTheSuspensionOfAProcessWithoutWork) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) _exit(wait_for_probed_stall(280ms));
  int status = 0;
  while (waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status)) {
    std::this_thread::sleep_for(300ms);
    kill(child, SIGCONT);
  }
  EXPECT_EQ(status, 0);
}

TEST(StallProbeTest, StealTimeIsTheMeanOfTheAllowedCores) {
  std::istringstream statistics(
      "cpu  9 9 9 9 9 9 9 1100 0 0\ncpu0 1 2 3 4 5 6 7 100 0 0\ncpu1 1 2 3 4 5 6 7 700 0 0\n"
      "cpu12 1 2 3 4 5 6 7 300 0 0\nintr 0 0 0 0 0 0 0 0 5000\n");
  cpu_set_t cores{};
  CPU_SET(0, &cores);
  CPU_SET(12, &cores);
  EXPECT_EQ(parse_steal_time(statistics, cores), 2s);
}

}  // namespace
}  // namespace nudge
