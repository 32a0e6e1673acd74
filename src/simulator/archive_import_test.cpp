// A resume from the archive copies the commit history in the background.
#include <gtest/gtest.h>

#include "simulator/simulation_run.h"
#include "stencil/application.h"
#include "storage/history_audit.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

TEST(ArchiveImport, CommitsOfAnUnmountedArchiveAreNotReportedAsLost) {
  const auto application = stencil::create_application(
      stencil::parse_workload("mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}"), 1, 1);
  SimulationOptions options;
  options.cluster.node_count = 3;
  options.cluster.machine.has_archive = true;
  options.cluster.node.control.settings = {.final_step = {200}, .keep_every = 2};
  SimulationRun first_run(*application, options);
  first_run.start();
  first_run.run_until_finished();

  for (const bool restarts_nodes : {false, true}) {
    SCOPED_TRACE(restarts_nodes);
    options.cluster.node.control.settings = {.final_step = {1'000'000}, .commit_interval = 1'000'000};
    SimulationRun run(*application, options);
    SimulatedCluster& cluster = run.get_cluster();
    Simulator& simulator = cluster.get_simulator();
    simulator.get_archive().files = first_run.get_cluster().get_simulator().get_archive().files;
    run.start();
    while (!cluster.get_newest_view()) simulator.run_for(1ms);
    auto files = std::exchange(simulator.get_archive().files, {});
    simulator.run_for(2s);
    if (restarts_nodes) {
      const std::vector<Machine*> machines = cluster.list_running_machines();
      for (Machine* machine : machines) machine->cut_power();
      for (Machine* machine : machines) cluster.start_node(*machine);
    }
    const auto get_control = [&]() -> ControlPlane& {
      return SimulatedCluster::find_node(simulator.get_machine(0))->get_control();
    };
    for (int second = 0; second < 60; ++second) {
      simulator.run_for(1s);
      ASSERT_FALSE(get_control().get_variables().contains(kLostCommitsVariable));
    }
    ASSERT_FALSE(get_control().get_history_health().is_complete());
    simulator.get_archive().files = std::move(files);
    simulator.run_for(30s);
    EXPECT_TRUE(get_control().get_history_health().is_complete());
  }
}

}  // namespace
}  // namespace nudge
