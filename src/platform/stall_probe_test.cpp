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

/// Suspends this process from a child process.
void suspend_process(Duration duration) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) {
    kill(parent, SIGSTOP);
    std::this_thread::sleep_for(duration);
    kill(parent, SIGCONT);
    _exit(0);
  }
  if (child > 0) waitpid(child, nullptr, 0);
}

/// Returns 0 once a probe has found a suspension of this process.
int wait_for_probed_stall() {
  StallProbe probe;
  // The probe's thread may not have started before the first attempts.
  for (int attempt = 0; attempt < 20; ++attempt) {
    std::this_thread::sleep_for(50ms);
    if (std::ranges::any_of(probe.take_stalls(), [](Duration stall) { return stall >= 280ms; })) return 0;
    suspend_process(300ms);
  }
  return 1;
}

TEST(StallProbeTest, FindsTheSuspensionOfAProcessWithoutWork) {
  // A new process, because a shell would take the suspension of its own child for that of the job.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(wait_for_probed_stall()), testing::ExitedWithCode(0), "");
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
