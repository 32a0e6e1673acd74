// The failures of scale, on clusters small enough for a test. All times are virtual, so the results are exact for a
// seed. benchmarks/stealing/measure_scale.py runs the same cases on thousands of nodes.
#include <gtest/gtest.h>

#include <filesystem>

#include "simulator/simulation_run.h"
#include "simulator/testing/fault_scenario.h"
#include "simulator/traffic.h"
#include "stencil/application.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// With small patches, which keeps the task costs and saves real time.
stencil::Workload load_public_workload(const std::string& name, int patch_cells) {
  stencil::Workload workload = stencil::load_workload(std::filesystem::path(NUDGE_WORKLOAD_DIRECTORY) / name);
  workload.mesh.patch_cells = patch_cells;
  workload.mesh.fields = 1;
  return workload;
}

SimulationOptions make_options(std::size_t node_count, std::uint64_t step_count) {
  SimulationOptions options;
  options.cluster.node_count = node_count;
  options.cluster.node.control.settings = {.final_step = Step{step_count}, .keep_last = 2};
  return options;
}

Json simulate_report(const stencil::Workload& workload, const SimulationOptions& options) {
  const auto application = stencil::create_application(workload, options.cluster.node_count);
  SimulationRun run(*application, options);
  run.start();
  run.run_until_finished();
  const RunTotals totals = run.collect_totals();
  Json report = build_report(totals);
  report["traffic"] = build_traffic_report(run.get_cluster().list_traffic(), totals.step_count, totals.wall_time);
  return report;
}

class NodeCountTest : public testing::TestWithParam<std::size_t> {};
// The aggregation tree has fan-out 16. 7, 17, 31, 67 and 257 are primes.
INSTANTIATE_TEST_SUITE_P(AroundEachFanOut, NodeCountTest,
                         testing::Values(7, 8, 9, 15, 16, 17, 31, 63, 64, 65, 67, 256, 257));

TEST_P(NodeCountTest, RefiningMeshMatchesTheReference) {
  FaultScenario scenario{.workload = load_public_workload("campaign.toml", 4),
                         .simulation = make_options(GetParam(), 4)};
  scenario.workload.mesh.patches_per_node = 4 * static_cast<int>(GetParam());  // A scenario has scale 1.
  scenario.workload.steps.count = 4;
  EXPECT_NO_THROW(run_fault_scenario(scenario));
}

TEST(StealStormTest, VictimsAreNotFlooded) {
  const stencil::Workload workload = load_public_workload("steal_storm.toml", 4);
  const auto simulate_value = [&](std::size_t node_count, const char* path) -> double {
    return simulate_report(workload, make_options(node_count, 2)).at(Json::json_pointer(path));
  };
  const double fraction = simulate_value(128, "/steal_cpu_fraction_max");
  EXPECT_GT(fraction, 0);
  EXPECT_LT(fraction, 0.02);
  EXPECT_LT(fraction, 1.5 * simulate_value(32, "/steal_cpu_fraction_max"));
  // The nodes estimate that fraction themselves, and the simulated network counts the messages. Under 64 nodes there is
  // only one flare, which the lattice spreads evenly.
  const char* path = "/traffic/stealing/received_messages_per_step/max";
  EXPECT_LT(simulate_value(256, path), 1.5 * simulate_value(64, path));
}

constexpr const char* kSolverWorkload =
    "mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}\n"
    "steps = {interior_tasks = 0, dt_reduction = \"every_step\", solver_iterations = [6, 6]}\n"
    "cost = {min_ms = 10.0, max_ms = 14.0}";

TEST(MirrorTest, AreUsedOnlyOnASlowNetwork) {
  constexpr double kRoundCount = 7;
  SimulationOptions options = make_options(40, 4);
  const auto count_packets_per_round = [&]() -> double {
    const Json report = simulate_report(stencil::parse_workload(kSolverWorkload), options);
    return report.at(Json::json_pointer("/traffic/reduction/sent_packets_per_step/mean")).get<double>() / kRoundCount;
  };
  EXPECT_LT(count_packets_per_round(), 2.5);
  options.cluster.simulator.profile = get_hardware_profile("slow");
  EXPECT_GT(count_packets_per_round(), 3.5);
}

TEST(MirrorTest, ResultsSurviveTheLossOfHeadsAndMirrors) {
  constexpr std::size_t kNodeCount = 40;
  const auto application = stencil::create_application(stencil::parse_workload(kSolverWorkload), kNodeCount);
  SimulationOptions options = make_options(kNodeCount, 5);
  options.cluster.simulator.profile = get_hardware_profile("slow");
  const ExpectedRun expected = compute_expected_run(*application, Step{5}, 1);
  for (const MachineIndex victim : {0, 1, 16, 17}) {
    SimulationRun run(*application, options);
    run.add_checkers(expected);
    run.start();
    SimulatedCluster& cluster = run.get_cluster();
    cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= Step{2}; }, 1min);
    cluster.get_simulator().run_for(100ms + 7ms * victim);
    cluster.get_simulator().get_machine(victim).kill();
    EXPECT_NO_THROW(run.run_until_finished()) << "machine " << victim;
  }
}

stencil::Workload create_backlog_workload(int interior_task_count) {
  stencil::Workload workload = load_public_workload("interior_backlog.toml", 24);
  workload.steps.interior_tasks = interior_task_count;
  return workload;
}

TEST(StarvedBoundaryTest, HaloTasksDoNotWaitForTheBacklog) {
  SimulationOptions options = make_options(6, 2);
  for (const int interior_task_count : {10, 50, 200}) {
    EXPECT_LE(simulate_report(create_backlog_workload(interior_task_count), options)["halo_task_wait_ms_p99"], 10)
        << interior_task_count << " interior tasks";
  }
  options.cluster.node.has_task_priorities = false;
  EXPECT_GT(simulate_report(create_backlog_workload(50), options)["halo_task_wait_ms_p99"], 100);
}

TEST(StarvedBoundaryTest, InteriorWorkHidesALinkDelay) {
  SimulationOptions options = make_options(6, 4);
  const double steps_per_hour = simulate_report(create_backlog_workload(50), options)["steps_per_hour"];
  options.cluster.link_delay = 20ms;
  EXPECT_GT(simulate_report(create_backlog_workload(50), options)["steps_per_hour"], 0.97 * steps_per_hour);
}

struct Reexecution {
  std::uint64_t reported_count = 0;
  std::uint64_t actual_count = 0;
  std::uint64_t node_step_task_count = 0;  ///< The mean number of tasks per node and step.
};

/// Kills a node `delay` after the commit of step 3.
Reexecution simulate_kill(const stencil::Workload& workload, std::size_t node_count, Duration delay) {
  constexpr std::uint64_t kStepCount = 8;
  const auto application = stencil::create_application(workload, node_count);
  SimulationRun run(*application, make_options(node_count, kStepCount));
  SimulatedCluster& cluster = run.get_cluster();
  run.start();
  cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= Step{3}; }, 1min);
  cluster.get_simulator().run_for(delay);
  Machine& victim = cluster.get_simulator().get_machine(node_count - 2);
  std::uint64_t executed_count = SimulatedCluster::find_node(victim)->get_counters().tasks_executed;
  victim.kill();
  run.run_until_finished();
  const RunTotals totals = run.collect_totals();
  for (const Machine* machine : cluster.list_running_machines()) {
    executed_count += SimulatedCluster::find_node(*machine)->get_counters().tasks_executed;
  }
  return {totals.usage.counters.tasks_reexecuted, executed_count - totals.work.task_count,
          totals.work.task_count / kStepCount / node_count};
}

TEST(ReexecutionTest, StaysWithinTheDeadNodesUncommittedStepAtAnyClusterSize) {
  stencil::Workload workload = load_public_workload("campaign.toml", 4);
  workload.mesh.patches_per_node = 25;
  workload.flares.clear();
  for (const std::size_t node_count : {4, 16, 64}) {
    for (const Duration delay : {10ms, 100ms}) {
      const Reexecution result = simulate_kill(workload, node_count, delay);
      SCOPED_TRACE(fmt::format("{} nodes: {} reported, {} actual, {} per node and step", node_count,
                               result.reported_count, result.actual_count, result.node_step_task_count));
      EXPECT_GT(result.actual_count, 0U);
      EXPECT_LE(result.actual_count, result.reported_count);
      EXPECT_LE(result.reported_count, result.node_step_task_count * 3 / 2);
    }
  }
}

}  // namespace
}  // namespace nudge
