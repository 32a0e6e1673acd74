// What a simulated cluster reports about full and lost disks, and that the checkers notice a wrong report.
#include <gmock/gmock.h>

#include <bit>

#include "simulator/testing/fault_scenario.h"
#include "stencil/application.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

FaultScenario create_status_scenario(std::size_t node_count, Step final_step) {
  FaultScenario scenario;
  scenario.workload.mesh = {.patches_per_node = 16, .patch_cells = 4, .fields = 1};
  scenario.cost_scale = 30;
  scenario.simulation.cluster.node_count = node_count;
  scenario.simulation.cluster.node.policy = "none";
  scenario.simulation.cluster.node.control.settings.final_step = final_step;
  return scenario;
}

TEST(StatusTest, EveryNodeReportsAPauseWithAnyFourOrMoreOfSixDisksFull) {
  const FaultScenario scenario = create_status_scenario(6, {1000});
  const auto application = stencil::create_application(scenario.workload, 1, scenario.cost_scale);
  for (unsigned full_mask = 0; full_mask < 64; ++full_mask) {
    if (std::popcount(full_mask) < 4) continue;
    SCOPED_TRACE(fmt::format("full_mask {:06b}", full_mask));
    SimulatedCluster cluster(*application, scenario.simulation.cluster);
    Simulator& simulator = cluster.get_simulator();
    cluster.start_nodes();
    ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() >= Step{5}; }, 1min));
    for (Machine* machine : cluster.list_running_machines()) {
      if ((full_mask >> machine->get_index()) % 2 == 1) machine->get_volume().capacity_bytes = 0;
    }
    for (const Duration delay : {10s, 17s, 17s, 17s}) {
      simulator.run_for(delay);
      for (const Machine* machine : cluster.list_running_machines()) {
        const RunStatus status = SimulatedCluster::find_node(*machine)->get_control().get_status();
        ASSERT_EQ(status.state, RunState::kPaused) << cluster.describe_nodes();
        ASSERT_THAT(status.reason, testing::HasSubstr("writable disk"));
      }
    }
    for (Machine* machine : cluster.list_running_machines()) machine->get_volume().capacity_bytes = 1 << 30;
    const Step step = cluster.get_acknowledged_step();
    EXPECT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() > step + 3; }, 1min));
  }
}

TEST(StatusTest, CheckerCatchesAnOverstatedNumberOfFailureDomains) {
  // The nodes take themselves for 4 racks, and the checker is told afterwards that they are in 2.
  const FaultScenario scenario = create_status_scenario(4, {8});
  const auto application = stencil::create_application(scenario.workload, 1, scenario.cost_scale);
  const ExpectedRun expected = compute_expected_run(*application, {8}, 1);
  SimulationRun run(*application, scenario.simulation);
  run.add_checkers(expected);
  run.start();
  run.get_cluster().get_simulator().run_for(1ms);
  run.get_cluster().get_options().nodes_per_failure_domain = 2;
  EXPECT_THAT([&] { run.run_until_finished(); },
              testing::ThrowsMessage<Error>(testing::StartsWith("status: n00 reports min_copies 3")));
}

TEST(StatusTest, InspectorCountsAnErasedDiskOnlyForTheIncarnationThatHadItsData) {
  const FaultScenario scenario = create_status_scenario(3, {8});
  const auto application = stencil::create_application(scenario.workload, 1, scenario.cost_scale);
  const ExpectedRun expected = compute_expected_run(*application, {8}, 1);
  SimulatedCluster cluster(*application, scenario.simulation.cluster);
  DiskInspector inspector(cluster, expected);
  cluster.add_observer(inspector);
  cluster.start_nodes();
  Simulator& simulator = cluster.get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() >= Step{2}; }, 1min));
  const ViewPointer former_view = cluster.get_newest_view();

  Machine& machine = simulator.get_machine(2);
  machine.kill();
  inspector.record_data_loss(machine);
  std::erase_if(machine.get_volume().files, [](const auto& entry) { return is_segment_name(entry.first); });
  machine.restart();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_newest_view() != former_view; }, 1min));

  const auto find_shortage = [&](const View& view) {
    DiskSet set;
    inspector.add_member_disks(view, set);
    return inspector.find_shortage(set, {Step{2}}, 3);
  };
  EXPECT_EQ(find_shortage(*former_view), "");
  EXPECT_THAT(find_shortage(*cluster.get_newest_view()), testing::HasSubstr("only on the disks [0, 1]"));
}

TEST(StatusTest, InspectorDoesNotSpliceAReplacedFileWithItsPredecessor) {
  const FaultScenario scenario = create_status_scenario(3, {1});
  const auto application = stencil::create_application(scenario.workload, 1, scenario.cost_scale);
  const ExpectedRun expected = compute_expected_run(*application, {1}, 1);
  SimulatedCluster cluster(*application, scenario.simulation.cluster);
  DiskInspector inspector(cluster, expected);
  cluster.start_nodes();
  Machine& machine = cluster.get_simulator().get_machine(0);
  auto& files = machine.get_volume().files;
  for (const char* name : {"appended", "replaced"}) files[name].write(0, encode(std::uint8_t{1}));
  inspector.record_data_loss(machine);
  files["appended"].corrupt_byte(0);
  files["appended"].write(1, encode(std::uint8_t{2}));
  files["replaced"] = {};
  files["replaced"].write(0, encode(std::uint8_t{3}, std::uint8_t{4}));

  DiskSet set;
  inspector.add_undamaged_disks(set);
  Disk& restored_disk = *set.get_disks().at(1);
  EXPECT_EQ(decode<std::uint16_t>({restored_disk.read_blocking("appended", 0, 2)}), 0x0201);
  EXPECT_EQ(restored_disk.read_blocking("replaced", 0, 2).size(), 1);
}

TEST(StatusTest, EvictedRootReportsNoCopyCountForLaterCommits) {
  // The root is paused, is evicted, and then receives the commits of later epochs.
  EXPECT_NO_THROW(run_fault_scenario(generate_fault_scenario(5830)));
}

}  // namespace
}  // namespace nudge
