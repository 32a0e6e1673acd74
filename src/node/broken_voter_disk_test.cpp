// Membership changes while voters have disks that have just failed or hang.
#include <gmock/gmock.h>

#include "graph/testing/ring_application.h"
#include "simulator/simulated_cluster.h"
#include "simulator/voter_disks.h"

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

/// A disk is full for `full_time`, and a second one for all or the end of that time. One more node joins after
/// `join_delay`.
void check_two_losses_after_full_disks(std::size_t node_count, Duration full_time, Duration join_delay,
                                       std::uint64_t seed) {
  SCOPED_TRACE(fmt::format("{} nodes, full for {} s, joined after {} s, seed {}", node_count, to_seconds(full_time),
                           to_seconds(join_delay), seed));
  const RingApplication application({.pair_count = 3});
  ClusterOptions options{.simulator = {.seed = seed}, .node_count = node_count, .link_delay = 10ms};
  options.node.control.settings = {.final_step = Step{1'000'000}, .keep_last = 2};
  SimulatedCluster cluster(application, options);
  Simulator& simulator = cluster.get_simulator();
  cluster.start_nodes();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() > Step{3}; }, 60s));
  Volume& first_volume = simulator.get_machine(seed % node_count).get_volume();
  Volume& second_volume = simulator.get_machine((seed + 1) % node_count).get_volume();
  first_volume.capacity_bytes = 0;
  simulator.schedule(seed % 3 * full_time / 3, [&] { second_volume.capacity_bytes = 0; });
  simulator.schedule(join_delay, [&] { cluster.add_node(); });
  simulator.run_for(full_time);
  first_volume.capacity_bytes = second_volume.capacity_bytes = Volume().capacity_bytes;
  simulator.run_for(3s);
  ASSERT_EQ(cluster.get_newest_view()->get_size(), node_count + 1);
  const std::vector<Machine*> voters = list_voter_machines(cluster.list_running_machines());
  EXPECT_EQ(voters.size(), 5U);
  for (Machine* machine : {voters.at(0), voters.at(1)}) machine->cut_power();
  const Step step = cluster.get_acknowledged_step() + 10;
  EXPECT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() > step; }, 120s));
}

TEST(FullVoterDisk, RunSurvivesTwoLossesSoonAfterTheDisksAreWritableAgain) {
  std::uint64_t seed = 0;
  for (const std::size_t node_count : {4, 5}) {
    for (const Duration full_time : {2s, 5s, 12s, 40s}) {
      for (const Duration join_delay : {Duration{}, full_time / 2, full_time - 100ms, full_time + 500ms})
        check_two_losses_after_full_disks(node_count, full_time, join_delay, ++seed);
    }
  }
}

}  // namespace
}  // namespace nudge
