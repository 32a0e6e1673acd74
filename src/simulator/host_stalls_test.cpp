#include "simulator/host_stalls.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "nudge/core.h"
#include "simulator/degradation.h"
#include "simulator/simulator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::DoubleNear;

constexpr Duration kSampleWindow = 10s;

/// The stalled share of each of `window_count` consecutive windows, on one core.
std::vector<double> measure_stalled_fractions(const HostStallProfile& profile, std::uint64_t seed, int window_count) {
  HostStallSequence stalls(profile, 1, seed);
  std::vector<double> fractions(window_count);
  for (int index = 0; index < window_count; ++index) {
    while (const auto stall = stalls.take_stall(kSampleWindow * (index + 1)))
      fractions[index] += to_seconds(stall->duration) / to_seconds(kSampleWindow);
  }
  return fractions;
}

TEST(HostStallTest, StalledFractionsAreUnevenAndPersistent) {
  constexpr std::size_t kMachineCount = 1000;
  const HostStallProfile profile;
  std::vector<std::vector<double>> machines;
  std::vector<double> first_fractions;
  for (std::uint64_t seed = 0; seed < kMachineCount; ++seed)
    first_fractions.push_back(machines.emplace_back(measure_stalled_fractions(profile, seed, 31)).front());
  const double mean = std::accumulate(first_fractions.begin(), first_fractions.end(), 0.0) / kMachineCount;
  const auto compute_covariance = [&](std::size_t lag) {
    double sum = 0;
    for (const std::vector<double>& fractions : machines) sum += (fractions[0] - mean) * (fractions[lag] - mean);
    return sum / kMachineCount;
  };
  EXPECT_THAT(mean, DoubleNear(compute_mean_stolen_fraction(profile), 0.1 * mean));
  EXPECT_THAT(compute_covariance(1) / compute_covariance(0), DoubleNear(0.85, 0.1));
  EXPECT_THAT(compute_covariance(6) / compute_covariance(0), DoubleNear(0.5, 0.15));
  EXPECT_THAT(compute_covariance(30) / compute_covariance(0), DoubleNear(0.2, 0.15));
  std::ranges::sort(first_fractions);
  EXPECT_GT(first_fractions[kMachineCount * 99 / 100], 5 * first_fractions[kMachineCount / 2]);
}

/// Keeps every worker busy with jobs of 1 ms, and counts them and the expiries of a timer of 1 ms.
struct BusyProgram final : JobSource, Job {
  explicit BusyProgram(const Platform& program_platform)
      : platform(program_platform), job_counts(platform.executor.get_worker_count()) {
    platform.executor.set_job_source(*this);
    for (std::size_t index = 0; index < job_counts.size(); ++index) platform.executor.wake_worker();
    start_timer();
  }
  void start_timer() {
    platform.clock.start_timer(1ms, [this] {
      ++timer_count;
      start_timer();
    });
  }
  Job* acquire_job(std::size_t /*worker_index*/) override { return this; }
  void complete_job(std::size_t worker_index, Duration /*cpu_time*/) override { ++job_counts[worker_index]; }
  void run() override { charge_simulated_time(1ms); }
  [[nodiscard]] bool is_measured() const override { return true; }

  Platform platform;
  std::vector<int> job_counts;
  int timer_count = 0;
};

BusyProgram& start_busy_program(Machine& machine) {
  machine.start([](const Platform& platform) { return std::make_shared<BusyProgram>(platform); });
  return *machine.get_program<BusyProgram>();
}

/// Each core is stalled for half of the time.
SimulatorOptions build_stalling_options() {
  return {.profile = {.host_stalls = HostStallProfile{.median_ratio = 1, .ratio_sigma = 0, .median_duration = 20ms}}};
}

TEST(HostStallTest, JobsAndTimersWait) {
  Simulator simulator(build_stalling_options());
  const BusyProgram& program = start_busy_program(simulator.add_machine());
  simulator.run_for(100s);
  EXPECT_NEAR(program.job_counts[0], 50'000, 5'000);
  EXPECT_NEAR(program.timer_count, 50'000, 5'000);
}

TEST(HostStallTest, CoresStallSeparately) {
  Simulator simulator(build_stalling_options());
  BusyProgram& program = start_busy_program(simulator.add_machine({.worker_count = 2}));
  int single_core_window_count = 0;
  for (int window = 0; window < 2000; ++window) {
    program.job_counts = {0, 0};
    simulator.run_for(5ms);
    single_core_window_count += (program.job_counts[0] == 0) != (program.job_counts[1] == 0) ? 1 : 0;
  }
  EXPECT_GT(single_core_window_count, 600);
}

TEST(HostStallTest, StallsDuringAPauseDoNotDelayJobs) {
  Simulator simulator(build_stalling_options());
  Machine& machine = simulator.add_machine();
  const BusyProgram& program = start_busy_program(machine);
  machine.pause();
  simulator.run_for(100s);
  machine.resume();
  simulator.run_for(5s);
  EXPECT_GT(program.job_counts[0], 1'000);
}

TEST(StallRotationTest, OtherNodesStallInEachPeriod) {
  Simulator simulator;
  std::vector<BusyProgram*> programs;
  while (programs.size() < 4) programs.push_back(&start_busy_program(simulator.add_machine()));
  start_stall_rotation(simulator, {2, build_random_freezes(0.3, 10ms, 200ms), 60s});
  std::vector<int> stalled_period_counts(programs.size());
  for (int period = 0; period < 2; ++period) {
    simulator.run_for(60s);
    std::vector<double> fractions;
    for (std::size_t index = 0; index < programs.size(); ++index) {
      fractions.push_back(1 - std::exchange(programs[index]->job_counts[0], 0) / 60e3);
      stalled_period_counts[index] += fractions.back() > 0.1 ? 1 : 0;
    }
    EXPECT_THAT(fractions, testing::UnorderedElementsAre(DoubleNear(0, 0.02), DoubleNear(0, 0.02),
                                                         DoubleNear(0.3, 0.07), DoubleNear(0.3, 0.07)));
  }
  EXPECT_THAT(stalled_period_counts, testing::Each(1));
}

}  // namespace
}  // namespace nudge
