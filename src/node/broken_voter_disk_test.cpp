// Membership changes while voters have disks that have just failed or hang.
#include <gmock/gmock.h>

#include "graph/testing/ring_application.h"
#include "simulator/simulated_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// A voter restarts while two of the five have failed disks.
class BrokenVoterDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_nodes();
    simulator_.run_for(20s);
    ASSERT_TRUE(wait_for_commits());
    std::vector<Machine*> followers = cluster_.list_running_machines();
    std::erase_if(followers, [](const Machine* machine) {
      return SimulatedCluster::find_node(*machine)->get_control().get_status().coordinator == machine->get_name();
    });
    broken_machines_ = {followers.at(0), followers.at(1)};
    for (Machine* machine : broken_machines_) machine->get_volume().is_failing = true;
    followers.at(2)->restart();
    simulator_.run_for(5s);
  }

  static ClusterOptions create_options() {
    ClusterOptions options;
    options.node_count = 5;
    options.link_delay = 10ms;
    options.node.control.settings = {.final_step = Step{1'000'000}, .keep_last = 2};
    return options;
  }

  bool wait_for_commits() {
    const Step step = cluster_.get_acknowledged_step();
    return simulator_.run_until([&] { return cluster_.get_acknowledged_step() > step + 10; }, 120s);
  }

  RingApplication application_{{.pair_count = 3}};
  SimulatedCluster cluster_{application_, create_options()};
  Simulator& simulator_ = cluster_.get_simulator();
  std::vector<Machine*> broken_machines_;
};

TEST_F(BrokenVoterDiskTest, RunContinuesOnTheThreeWorkingDisks) { EXPECT_TRUE(wait_for_commits()); }

TEST_F(BrokenVoterDiskTest, RunContinuesOnceTheNodesWithTheFailedDisksAreStopped) {
  for (Machine* machine : broken_machines_) machine->kill();
  EXPECT_TRUE(wait_for_commits());
}

TEST(HungVoterDisk, DrainedNodeExits) {
  const RingApplication application({.pair_count = 3});
  ClusterOptions options;
  options.node_count = 5;
  options.link_delay = 10ms;
  options.node.control.settings = {.final_step = Step{1'000'000}, .keep_last = 2};
  SimulatedCluster cluster(application, options);
  Simulator& simulator = cluster.get_simulator();
  cluster.start_nodes();
  simulator.run_for(20s);
  Machine& machine = simulator.get_machine(3);
  machine.get_volume().is_hung = true;
  ControlPlane& control = SimulatedCluster::find_node(machine)->get_control();
  control.request_drain(control.get_disk_id());
  EXPECT_TRUE(simulator.run_until([&] { return machine.get_exit_status().has_value(); }, 90s));
}

}  // namespace
}  // namespace nudge
