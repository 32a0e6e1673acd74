// The policies on simulated clusters. All times are virtual, so the results are exact for a seed.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulator/simulation_run.h"
#include "stencil/application.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

constexpr const char* kDriftingFlare = R"(
mesh = {patches_per_node = 30, patch_cells = 8, fields = 1}
cost = {min_ms = 0.5, max_ms = 2.0}
flares = [{area_fraction = 0.1, count = 1, cost_factor = 10.0, speed = 0.5}]
)";

constexpr std::uint64_t kLargePatchBytes = 8U << 20U;

/// Every patch is large. The flare moves `speed` patch widths per step.
std::string format_large_patch_workload(double speed) {
  return fmt::format(R"(
mesh = {{patches_per_node = 9, patch_cells = 8, fields = 1}}
cost = {{min_ms = 0.2, max_ms = 0.3}}
payload = {{patch_fraction = 1.0, size_kib = {}, modified_kib = 1}}
flares = [{{area_fraction = 0.2, count = 1, cost_factor = 4.0, speed = {:.1f}, lifetime_steps = 1000}}]
)",
                     kLargePatchBytes >> 10U, speed);
}

SimulationOptions make_options(const std::string& policy, std::size_t node_count, std::uint64_t step_count) {
  SimulationOptions options;
  options.cluster.node_count = node_count;
  options.cluster.node.policy = policy;
  options.cluster.node.control.settings = {.final_step = Step{step_count}, .keep_last = 2};
  return options;
}

RunTotals simulate(const std::string& workload, const SimulationOptions& options) {
  const auto application = stencil::create_application(stencil::parse_workload(workload), options.cluster.node_count);
  SimulationRun run(*application, options);
  run.start();
  run.run_until_finished();
  return run.collect_totals();
}

double simulate_lost_fraction(const std::string& workload, const SimulationOptions& options) {
  return compute_lost_fraction(simulate(workload, options));
}

TEST(PolicyTest, BalancesADriftingFlare) {
  EXPECT_GT(simulate_lost_fraction(kDriftingFlare, make_options("barrier", 20, 30)), 0.5);
  EXPECT_LT(simulate_lost_fraction(kDriftingFlare, make_options("tiles", 20, 30)), 0.15);
}

TEST(PolicyTest, BalancesNodesOfUnequalSpeedWithSeveralWorkers) {
  SimulationOptions options = make_options("tiles", 5, 60);
  options.cluster.speed_ratio = 2;
  options.cluster.machine.worker_count = 2;
  EXPECT_LT(simulate_lost_fraction(kDriftingFlare, options), 0.15);
}

TEST(PolicyTest, BalancesStepsOfManySolverRounds) {
  const std::string workload = std::string("steps = {solver_iterations = [10, 14]}") + kDriftingFlare;
  EXPECT_LT(simulate_lost_fraction(workload, make_options("tiles", 6, 8)), 0.2);
}

TEST(PolicyTest, ShuffleDoesNotForwardTasksInCyclesBetweenBusyNodes) {
  const std::string workload = R"(
mesh = {patches_per_node = 64, patch_cells = 8, fields = 1}
cost = {min_ms = 20.0, max_ms = 20.0}
)";
  const RunTotals totals = simulate(workload, make_options("shuffle", 3, 2));
  EXPECT_LT(totals.usage.steal_cpu_time_max, totals.wall_time / 500);
}

TEST(PolicyTest, GivesWorkToAddedNodes) {
  SimulationOptions options = make_options("tiles", 4, 60);
  const Duration wall_time = simulate(kDriftingFlare, options).wall_time;
  options.added_node_count = 4;
  options.added_node_step = Step{1};
  EXPECT_LT(simulate(kDriftingFlare, options).wall_time, wall_time * 3 / 4);
}

TEST(PolicyTest, MovesNothingToNodesWithoutMemoryToSpare) {
  SimulationOptions options = make_options("tiles", 6, 10);
  options.cluster.node.memory_budget_bytes = 1000;
  EXPECT_EQ(simulate(kDriftingFlare, options).usage.counters.migrations, 0U);
}

TEST(PolicyTest, KeepsLargePatchesInPlaceUnderAPassingImbalance) {
  const std::string workload = format_large_patch_workload(2);
  EXPECT_EQ(simulate(workload, make_options("tiles", 4, 30)).usage.counters.migrations, 0U);
}

TEST(PolicyTest, MovesNothingOverALinkOnWhichNoMovePays) {
  SimulationOptions options = make_options("tiles", 4, 40);
  options.cluster.simulator.profile.link_bytes_per_second = 20e6;
  const RunTotals totals = simulate(format_large_patch_workload(0), options);
  EXPECT_EQ(totals.usage.counters.migrations, 0U);
  EXPECT_LT(totals.usage.steal_cpu_time_max, totals.wall_time / 1000);
}

TEST(PolicyTest, ReactsToALoadChangeAfterBalancedSteps) {
  const std::string workload = R"(
mesh = {patches_per_node = 64, patch_cells = 8, fields = 1}
cost = {min_ms = 1.0, max_ms = 1.0, jitter = 0.0}
flares = [{area_fraction = 0.05, count = 1, cost_factor = 10.0, start_step = 12}]
)";
  EXPECT_LT(simulate_lost_fraction(workload, make_options("tiles", 16, 16)), 0.1);
  EXPECT_GT(simulate_lost_fraction(workload, make_options("none", 16, 16)), 0.3);
}

TEST(PolicyTest, MovesLargePatchesOnceUnderALastingImbalance) {
  const TotalCounters counters = simulate(format_large_patch_workload(0), make_options("tiles", 4, 150)).usage.counters;
  EXPECT_GT(counters.migrations, 0U);
  EXPECT_LE(counters.migrations, 12U);
  EXPECT_EQ(counters.unprofitable_migrations, 0U);
}

TEST(PolicyTest, MovesFewerLargePatchesOverASlowerLink) {
  // On the fast link a move takes 45 ms, and gains 0.4 to 1.2 ms per step for at most half of the steps.
  SimulationOptions options = make_options("tiles", 4, 240);
  const RunTotals fast_totals = simulate(format_large_patch_workload(0), options);
  options.cluster.simulator.profile.link_bytes_per_second = 50e6;
  const RunTotals slow_totals = simulate(format_large_patch_workload(0), options);
  EXPECT_LT(slow_totals.usage.counters.migrations, fast_totals.usage.counters.migrations);
}

TEST(PolicyTest, BalancesAroundAFewLargePatchesWithoutMovingThem) {
  const std::string workload = fmt::format(R"(
mesh = {{patches_per_node = 25, patch_cells = 8, fields = 1}}
cost = {{min_ms = 1.0, max_ms = 2.0, jitter = 0.5}}
payload = {{patch_fraction = 0.08, size_kib = {}, modified_kib = 1}}
flares = [{{area_fraction = 0.15, count = 1, cost_factor = 3.0, speed = 2.0, lifetime_steps = 6}}]
)",
                                           2 * kLargePatchBytes >> 10U);
  const RunTotals totals = simulate(workload, make_options("tiles", 4, 20));
  EXPECT_LT(totals.usage.counters.migrated_bytes, 2 * kLargePatchBytes);
  EXPECT_LT(totals.wall_time, simulate(workload, make_options("none", 4, 20)).wall_time);
}

}  // namespace
}  // namespace nudge
