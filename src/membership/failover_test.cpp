// Failures of a running cluster. Times are virtual, so the limits on them are deterministic.
#include <gmock/gmock.h>

#include "membership/messages.h"
#include "membership/testing/control_cluster.h"
#include "simulator/simulated_network.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class FailoverTest : public testing::Test {
 protected:
  ControlCluster& start_cluster(std::size_t node_count, std::uint64_t seed = 0) {
    ControlCluster& cluster = *(cluster_ = std::make_unique<ControlCluster>(ControlClusterOptions{node_count, seed}));
    cluster.start_all_nodes();
    EXPECT_TRUE(cluster.wait_until_running(node_count));
    cluster.get_simulator().run_for(1s + seed * 37ms);

    return cluster;
  }

  /// Fails the coordinator and one other node, and returns the time until the others commit in an epoch without them.
  Duration measure_recovery_time(std::uint64_t seed, void (Machine::*fail)()) {
    ControlCluster& cluster = start_cluster(24, seed);
    const MachineIndex coordinator = cluster.find_coordinator();
    const Duration failure_time = cluster.get_simulator().get_time();
    (cluster.get_machine(coordinator).*fail)();
    (cluster.get_machine((coordinator + 1 + seed) % 24).*fail)();
    EXPECT_TRUE(cluster.wait_until_running(22));
    return cluster.get_simulator().get_time() - failure_time;
  }

  void kill_coordinator_and_another_node(MachineIndex survivor_index) {
    const MachineIndex coordinator = cluster_->find_coordinator(survivor_index);
    ASSERT_NE(coordinator, survivor_index);
    cluster_->get_machine(coordinator).kill();
    MachineIndex index = 0;
    while (index == survivor_index || !cluster_->get_machine(index).is_running()) ++index;
    cluster_->get_machine(index).kill();
  }

  std::unique_ptr<ControlCluster> cluster_;
};

TEST_F(FailoverTest, KillingTheCoordinatorAndAnotherNodeNeedsNoTimeout) {
  for (std::uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_LT(to_seconds(measure_recovery_time(seed, &Machine::kill)), 0.3) << seed;
}

// The founding root still has the first join request of each node when it becomes the coordinator.
TEST_F(FailoverTest, JoinRequestOfADeadIncarnationDoesNotEvictItsSuccessor) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    ControlCluster cluster({.node_count = 3, .seed = seed, .seed_count = 3});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(3));
    for (int kill_index = 0; kill_index < 3; ++kill_index) {
      const MachineIndex coordinator = cluster.find_coordinator();
      cluster.get_machine(coordinator).kill();
      cluster.start_node(coordinator);
      ASSERT_TRUE(cluster.wait_until_running(3, 3s)) << "seed " << seed << ", kill " << kill_index;
    }
  }
}

TEST_F(FailoverTest, SilentFailureOfTheCoordinatorAndAnotherNodeIsDetected) {
  for (std::uint64_t seed = 0; seed < 23; ++seed)
    EXPECT_LT(to_seconds(measure_recovery_time(seed, &Machine::cut_power)), 2.5) << seed;
}

TEST_F(FailoverTest, ShrinksToThreeNodesThenPausesAndResumes) {
  ControlCluster& cluster = start_cluster(8);
  for (MachineIndex index = 0; index < 5; ++index) {
    cluster.get_machine(index).kill();
    ASSERT_TRUE(cluster.wait_until_running(7 - index));
  }
  cluster.get_machine(5).kill();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kPaused));
  for (const MachineIndex index : {6, 7}) {
    EXPECT_THAT(cluster.get_status(index).reason,
                HasSubstr("2 of 8 nodes are reachable, and a commit needs 3. Unreachable: n05."));
  }
  const Step paused_step = cluster.get_acknowledged_step();
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(cluster.get_acknowledged_step(), paused_step);
  cluster.start_node(0);
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST_F(FailoverTest, SurvivorsKeepTheirIncarnationsWhenALostQuorumReturns) {
  ControlCluster& cluster = start_cluster(9);
  const std::vector<MachineIndex> voters = cluster.list_machines(true);
  std::vector<MachineIndex> survivors = cluster.list_machines(false);
  survivors.insert(survivors.end(), voters.begin() + 3, voters.end());
  for (const MachineIndex index : std::span(voters).first(3)) cluster.get_machine(index).kill();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kPaused));
  cluster.get_simulator().run_for(5s);
  for (const MachineIndex index : survivors) EXPECT_THAT(cluster.get_status(index).reason, HasSubstr("no quorum"));
  cluster.start_node(voters[1]);
  ASSERT_TRUE(cluster.wait_until_running(7));
  for (const MachineIndex index : survivors) EXPECT_EQ(cluster.get_machine(index).get_incarnation_count(), 1U);
}

TEST_F(FailoverTest, ThreeOfFourVoterDisksSufficeIfTheFourthFailsUnnoticed) {
  ControlCluster& cluster = start_cluster(4);
  std::vector<MachineIndex> followers = cluster.list_machines(true);
  std::erase(followers, cluster.find_coordinator());
  cluster.get_node_options().join_addresses.push_back(cluster.get_machine(cluster.find_coordinator()).get_address());
  cluster.get_machine(followers[2]).cut_power();
  cluster.start_node(followers[0]);
  cluster.start_node(followers[1]);
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST_F(FailoverTest, EvictedNodeReturnsToAClusterThatCannotAcknowledgeItsEviction) {
  ControlCluster& cluster = start_cluster(4);
  std::vector<MachineIndex> followers = cluster.list_machines(true);
  std::erase(followers, cluster.find_coordinator());
  // The paused node is evicted and loses its vote. The slow voter holds up the acknowledgement, and then dies.
  cluster.get_machine(followers[0]).pause();
  cluster.get_machine(followers[1]).get_volume().slowdown = 1e6;
  cluster.get_simulator().run_for(2900ms);
  cluster.get_machine(followers[1]).kill();
  cluster.get_simulator().run_for(1s);
  cluster.get_machine(followers[0]).resume();
  EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST_F(FailoverTest, NodeThatDiesBeforeItsAdmissionIsAcknowledgedIsEvicted) {
  ControlCluster& cluster = start_cluster(3);
  const MachineIndex coordinator = cluster.find_coordinator();
  cluster.get_machine((coordinator + 1) % 3).kill();
  // The new node can't become a voter, so no entry is acknowledged.
  cluster.get_simulator().add_machine().get_volume().slowdown = 500;
  cluster.get_node_options().join_addresses = {cluster.get_machine(coordinator).get_address()};
  cluster.get_simulator().run_for(1s);
  cluster.start_node(3);
  ASSERT_TRUE(cluster.get_simulator().run_until(
      [&] { return cluster.get_status(coordinator).reason.find("2 of 3") == std::string::npos; }, 10s));
  cluster.get_machine(3).cut_power();
  cluster.get_simulator().run_for(10s);
  EXPECT_THAT(cluster.get_status(coordinator).reason, HasSubstr("2 of 3 nodes are reachable"));
}

TEST_F(FailoverTest, PauseOutlastsAnElectionByTwoOfThreeNodes) {
  ControlCluster& cluster = start_cluster(3);
  cluster.get_machine(2).cut_power();
  cluster.get_simulator().get_fabric().partition({0});
  cluster.get_simulator().run_for(15s);
  cluster.get_simulator().get_fabric().heal_partition();
  const auto is_pause_over = [&] {
    return cluster.get_status(0).state != RunState::kPaused || cluster.get_status(1).state != RunState::kPaused;
  };
  EXPECT_FALSE(cluster.get_simulator().run_until(is_pause_over, 30s));
  cluster.start_node(2);
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST_F(FailoverTest, FlappingLinkCostsNoEpoch) {
  ControlCluster& cluster = start_cluster(5);
  const Epoch epoch = cluster.get_latest_epoch();
  for (int round = 0; round < 200; ++round) {
    cluster.get_machine(3).reset_links(cluster.get_machine(4));
    cluster.get_simulator().run_for(100ms);
  }
  EXPECT_EQ(cluster.get_latest_epoch(), epoch);
  EXPECT_TRUE(cluster.wait_until_running(5, 100ms));
}

TEST_F(FailoverTest, SecondLinkResetDuringOneMessageStartsAnEpochWithTheSameMembers) {
  ControlCluster& cluster = start_cluster(5);
  const Epoch epoch = cluster.get_latest_epoch();
  const BufferChain payload(1024, Buffer::allocate(16 << 20));  // It takes 10 s.
  cluster.get_machine(3).get_platform().network.send(cluster.get_node(4)->get_id(), Lane::kBulk, 0, payload);
  cluster.get_machine(3).reset_links(cluster.get_machine(4));
  cluster.get_simulator().run_for(2100ms);
  EXPECT_EQ(cluster.get_latest_epoch(), epoch);
  cluster.get_machine(3).reset_links(cluster.get_machine(4));
  cluster.get_simulator().run_for(100ms);
  EXPECT_EQ(cluster.get_latest_epoch(), epoch + 1);
  EXPECT_TRUE(cluster.wait_until_running(5, 100ms));
}

TEST_F(FailoverTest, LinkBetweenTwoVotersCanStayBroken) {
  ControlCluster& cluster = start_cluster(5);
  const Epoch epoch = cluster.get_latest_epoch();
  cluster.get_simulator().get_fabric().block_direction(3, 4);
  cluster.get_simulator().get_fabric().block_direction(4, 3);
  cluster.get_simulator().run_for(100s);
  EXPECT_TRUE(cluster.wait_until_running(5, 100ms));
  cluster.get_simulator().get_fabric().heal_partition();
  cluster.get_simulator().run_for(10s);
  EXPECT_TRUE(cluster.wait_until_running(5, 100ms));
  EXPECT_EQ(cluster.get_latest_epoch(), epoch);
}

class SeededFailoverTest : public FailoverTest, public testing::WithParamInterface<int> {};

TEST_P(SeededFailoverTest, BrokenLinkCostsNoEpoch) {
  const std::uint64_t seed = GetParam();
  ControlCluster& cluster = start_cluster(24, seed);
  const MachineIndex source = seed % 4 == 0 ? cluster.find_coordinator() : seed % 24;
  const MachineIndex destination = (source + 1 + seed % 23) % 24;
  cluster.get_simulator().get_fabric().block_direction(destination, source);
  if (seed % 3 != 0) cluster.get_simulator().get_fabric().block_direction(source, destination);
  cluster.get_node(source)->get_messenger().send(cluster.get_node(destination)->get_id(), Heartbeat{});
  const Epoch epoch = cluster.get_latest_epoch();
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(cluster.wait_until_running(24, 1s));
    cluster.get_simulator().run_for(1s);
  }
  cluster.get_simulator().get_fabric().heal_partition();
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.get_latest_epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededFailoverTest, testing::Range(0, 40));

TEST_F(FailoverTest, RejectedOrStalledLinkCostsNoEpoch) {
  constexpr MachineIndex kNodeCount = 7;
  for (std::uint64_t seed = 0; seed < 4 * (kNodeCount - 1); ++seed) {
    SCOPED_TRACE(seed);
    ControlCluster& cluster = start_cluster(kNodeCount, seed);
    cluster.get_simulator().run_for(10s);
    const MachineIndex source = seed % 4 < 2 ? cluster.find_coordinator() : seed % kNodeCount;
    const MachineIndex destination = (source + 1 + seed / 4) % kNodeCount;
    Fabric& fabric = cluster.get_simulator().get_fabric();
    if (seed % 2 == 0) {
      fabric.reject_link(source, destination);
    } else {
      fabric.get_port(source).network->stall_links(destination);
      fabric.get_port(destination).network->stall_links(source);
    }
    cluster.get_node(source)->get_messenger().send(cluster.get_node(destination)->get_id(), Heartbeat{});
    const Epoch epoch = cluster.get_latest_epoch();
    cluster.get_simulator().run_for(30s);
    EXPECT_TRUE(cluster.wait_until_running(kNodeCount, 1s));
    EXPECT_EQ(cluster.get_latest_epoch(), epoch);
  }
}

TEST_F(FailoverTest, NodeThatRejectsSeveralMembersAtOnceCostsNoEpoch) {
  constexpr MachineIndex kNodeCount = 7;
  for (const MachineIndex rejected_count : {2, 3, 4, 5}) {
    for (MachineIndex node = 0; node < kNodeCount; ++node) {
      ControlCluster& cluster = start_cluster(kNodeCount, node);
      cluster.get_simulator().run_for(10s);
      for (MachineIndex offset = 1; offset <= rejected_count; ++offset)
        cluster.get_simulator().get_fabric().reject_link(node, (node + offset) % kNodeCount);
      const Epoch epoch = cluster.get_latest_epoch();
      cluster.get_simulator().run_for(30s);
      EXPECT_EQ(cluster.get_latest_epoch(), epoch) << "node " << node << " rejects " << rejected_count;
    }
  }
}

TEST_F(FailoverTest, SlowFirstContactAtTheStartOfALargeClusterEvictsNobody) {
  ControlCluster& cluster = start_cluster(100);
  const MachineIndex source = 37;
  const MachineIndex destination = 81;
  const Epoch epoch = cluster.get_latest_epoch();
  Fabric& fabric = cluster.get_simulator().get_fabric();
  fabric.block_direction(source, destination);
  cluster.get_node(source)->get_messenger().send(cluster.get_node(destination)->get_id(), Heartbeat{});
  cluster.get_simulator().run_for(5s);
  fabric.heal_partition();
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.get_latest_epoch(), epoch);
}

TEST_F(FailoverTest, SurvivorOfThreeNodesNeverSaysThatNewNodesSuffice) {
  for (MachineIndex survivor = 0; survivor < 3; ++survivor) {
    ControlCluster& cluster = start_cluster(3);
    for (const MachineIndex offset : {1, 2}) cluster.get_machine((survivor + offset) % 3).kill();
    ASSERT_TRUE(cluster.wait_until_state(RunState::kPaused));
    for (int check_index = 0; check_index < 100; ++check_index) {
      const RunStatus status = cluster.get_status(survivor);
      if (status.state == RunState::kPaused) {
        EXPECT_THAT(status.reason, HasSubstr("run `nudge recover`"));
      }
      cluster.get_simulator().run_for(100ms);
    }
  }
}

TEST_F(FailoverTest, SparseEntriesDoNotWaitForAHeartbeat) {
  ControlCluster cluster({.node_count = 7, .step_interval = 1000s});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kRunning));
  std::vector<MachineIndex> followers = cluster.list_machines(true);
  std::erase(followers, cluster.find_coordinator());
  cluster.start_node(followers.front());
  cluster.get_simulator().run_for(2s);
  ControlPlane& control = cluster.get_node(cluster.find_coordinator())->get_control();
  for (int index = 0; index < 40; ++index) {
    // A follower that answers late once gets its next heartbeats at other times than the rest.
    if (index == 5) cluster.get_machine(followers.back()).pause();
    cluster.get_simulator().run_for(700ms);
    cluster.get_machine(followers.back()).resume();
    const Duration start_time = cluster.get_simulator().get_time();
    const std::string key = std::to_string(index);
    control.set_variable(key, "set");
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return control.get_variables().contains(key); }, 1s));
    EXPECT_LT(to_seconds(cluster.get_simulator().get_time() - start_time), 0.01) << index;
  }
}

TEST_F(FailoverTest, FlappingNodeRejoinsWithBackoff) {
  ControlCluster& cluster = start_cluster(5);
  while (cluster.get_simulator().get_time() < 120s) {
    cluster.start_node(4);
    ASSERT_TRUE(cluster.wait_until_running(5));
  }
  EXPECT_LE(cluster.get_machine(4).get_incarnation_count(), 15U);
}

TEST_F(FailoverTest, ChildOfAStaleNodeNeverReportsRunning) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    ControlCluster& cluster = start_cluster(6, seed);
    Simulator& simulator = cluster.get_simulator();
    const std::vector<MachineIndex> minority{seed % 6, (seed + 1) % 6};
    simulator.get_fabric().partition(minority);
    simulator.run_for(10s);
    const Step old_step = cluster.get_acknowledged_step();
    simulator.run_for(10s);
    for (const MachineIndex index : minority) cluster.get_machine(index).get_link_conditions().delay = 100ms;
    simulator.get_fabric().heal_partition();
    const auto shows_old_step = [&](MachineIndex index) {
      if (cluster.get_node(index) == nullptr) return false;
      const RunStatus status = cluster.get_status(index);
      return status.state == RunState::kRunning && status.committed_step < old_step;
    };
    EXPECT_FALSE(simulator.run_until([&] { return std::ranges::any_of(minority, shows_old_step); }, 15s)) << seed;
    EXPECT_TRUE(cluster.wait_until_running(6));
  }
}

TEST_F(FailoverTest, StaleNodeNeverReportsRunning) {
  for (const bool is_coordinator : {false, true}) {
    ControlCluster& cluster = start_cluster(7);
    const MachineIndex index = is_coordinator ? cluster.find_coordinator() : cluster.list_machines(false).front();
    cluster.get_machine(index).pause();
    cluster.get_simulator().run_for(4s);
    cluster.get_machine(index).resume();
    const NodeId evicted_id = cluster.get_node(index)->get_id();
    EXPECT_TRUE(cluster.get_simulator().run_until(
        [&] {
          ControlNode* node = cluster.get_node(index);
          if (node == nullptr || node->get_id() != evicted_id) return true;
          EXPECT_NE(node->get_control().get_status().state, RunState::kRunning);
          return false;
        },
        10s));
    EXPECT_TRUE(cluster.wait_until_running(7));
  }
}

TEST_F(FailoverTest, MinorityPausesWhileTheMajorityContinues) {
  ControlCluster& cluster = start_cluster(12);
  const std::vector<MachineIndex> voters = cluster.list_machines(true);
  const std::vector<MachineIndex> others = cluster.list_machines(false);
  const std::vector<MachineIndex> minority{voters[0], voters[1], others[0], others[1]};
  cluster.get_simulator().get_fabric().partition(minority);
  ASSERT_TRUE(cluster.wait_until_running(8));
  cluster.get_simulator().run_for(60s);
  for (const MachineIndex index : minority) EXPECT_EQ(cluster.get_status(index).state, RunState::kPaused);
  cluster.get_simulator().get_fabric().heal_partition();
  EXPECT_TRUE(cluster.wait_until_running(12));
}

TEST_F(FailoverTest, VoterWithAFailingDiskIsReplaced) {
  for (const bool is_coordinator : {false, true}) {
    ControlCluster& cluster = start_cluster(6);
    std::vector<MachineIndex> followers = cluster.list_machines(true);
    std::erase(followers, cluster.find_coordinator());
    const MachineIndex index = is_coordinator ? cluster.find_coordinator() : followers.front();
    cluster.get_machine(index).get_volume().is_failing = true;
    cluster.get_simulator().run_for(100ms);
    const Step step = cluster.get_acknowledged_step();
    cluster.get_simulator().run_for(2s);
    EXPECT_EQ(cluster.get_acknowledged_step(), step) << "a commit must be synced on all voters";
    cluster.get_simulator().run_for(10s);
    EXPECT_GT(cluster.get_acknowledged_step(), step);
  }
}

/// A sync then takes longer than Timeouts::sync.
void slow_down_disk(Machine& machine) { machine.get_volume().slowdown = 4.0s / HardwareProfile{}.sync_latency; }

TEST_F(FailoverTest, FiveNodesWithAVerySlowDiskSurviveTwoLosses) {
  for (MachineIndex slow_index = 0; slow_index < 5; ++slow_index) {
    SCOPED_TRACE(slow_index);
    ControlCluster& cluster = start_cluster(5);
    slow_down_disk(cluster.get_machine(slow_index));
    cluster.get_simulator().run_for(20s + slow_index * 10s);
    kill_coordinator_and_another_node(slow_index);
    EXPECT_TRUE(cluster.wait_until_running(3, 120s));
  }
}

TEST_F(FailoverTest, NodeWithAVerySlowDiskBecomesTheFifthVoter) {
  ControlCluster& cluster = start_cluster(6);
  const MachineIndex slow_index = cluster.list_machines(false).front();
  slow_down_disk(cluster.get_machine(slow_index));
  cluster.get_machine((slow_index + 1) % 6).kill();
  cluster.get_simulator().run_for(60s);
  kill_coordinator_and_another_node(slow_index);
  EXPECT_TRUE(cluster.wait_until_running(3, 120s));
}

TEST_F(FailoverTest, VoterWithAVerySlowDiskKeepsItsVoteThroughABacklog) {
  ControlCluster& cluster = start_cluster(5);
  const MachineIndex slow_index = (cluster.find_coordinator() + 1) % 5;
  slow_down_disk(cluster.get_machine(slow_index));
  cluster.get_simulator().run_for(30s);
  cluster.get_machine(slow_index).get_volume().slowdown *= 5;
  cluster.get_simulator().run_for(25s);
  cluster.get_machine(slow_index).get_volume().slowdown = 1;
  kill_coordinator_and_another_node(slow_index);
  EXPECT_TRUE(cluster.wait_until_running(3, 120s));
}

TEST_F(FailoverTest, SpareVoterReplacesAVerySlowDiskAtOnce) {
  ControlCluster& cluster = start_cluster(6);
  std::vector<MachineIndex> followers = cluster.list_machines(true);
  std::erase(followers, cluster.find_coordinator());
  slow_down_disk(cluster.get_machine(followers.front()));
  cluster.get_simulator().run_for(5s);
  for (int second = 0; second < 90; ++second) {
    const Step step = cluster.get_acknowledged_step();
    cluster.get_simulator().run_for(1s);
    ASSERT_GT(cluster.get_acknowledged_step(), step + 50) << second;
  }
}

TEST_F(FailoverTest, NodeThatLooksForTheCoordinatorNamesNone) {
  ControlCluster& cluster = start_cluster(5);
  const MachineIndex index = (cluster.find_coordinator() + 1) % 5;
  cluster.get_machine(index).pause();
  cluster.get_simulator().run_for(5s);
  for (MachineIndex other = 0; other < 5; ++other) {
    if (other != index) cluster.get_machine(other).cut_power();
  }
  ASSERT_EQ(cluster.get_status(index).reason, "looking for the coordinator");
  EXPECT_EQ(cluster.get_status(index).coordinator, "");
}

TEST_F(FailoverTest, MissingVoterIsReportedUntilItsDiskWorks) {
  ControlCluster& cluster = start_cluster(5);
  const MachineIndex coordinator = cluster.find_coordinator();
  const ControlPlane& control = cluster.get_node(coordinator)->get_control();
  EXPECT_EQ(control.describe_voter_shortage(), "");
  Volume& volume = cluster.get_machine((coordinator + 1) % 5).get_volume();
  volume.is_failing = true;
  cluster.get_simulator().run_for(60s);
  EXPECT_THAT(control.describe_voter_shortage(), HasSubstr("the log has 4 of 5 voters"));
  volume.is_failing = false;
  cluster.get_simulator().run_for(2s);
  EXPECT_EQ(control.describe_voter_shortage(), "");
}

TEST_F(FailoverTest, FiveNodesContinueWithoutAFailingDisk) {
  for (MachineIndex index = 0; index < 5; ++index) {
    ControlCluster& cluster = start_cluster(5);
    cluster.get_machine(index).get_volume().is_failing = true;
    cluster.get_simulator().run_for(1s);
    EXPECT_TRUE(cluster.wait_until_running(5, 25s)) << index;
  }
}

TEST_F(FailoverTest, FiveNodesContinueWithoutASlowDiskThatFails) {
  for (bool Volume::*fault : {&Volume::is_failing, &Volume::is_hung}) {
    ControlCluster& cluster = start_cluster(5);
    const MachineIndex coordinator = cluster.find_coordinator();
    Machine& machine = cluster.get_machine((coordinator + 1) % 5);
    slow_down_disk(machine);
    cluster.get_simulator().run_for(30s);
    machine.get_volume().*fault = true;
    for (int second = 0; second < 28; ++second) {
      cluster.get_simulator().run_for(1s);
      EXPECT_THAT(cluster.get_status(coordinator).reason, testing::Not(HasSubstr("writable disk"))) << second;
    }
    const Step step = cluster.get_acknowledged_step();
    cluster.get_simulator().run_for(1s);
    EXPECT_GT(cluster.get_acknowledged_step(), step);
  }
}

TEST_F(FailoverTest, ThreeNodesShowAPauseSoonAfterTheCoordinatorsDiskHangs) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    ControlCluster& cluster = start_cluster(3, seed);
    cluster.get_machine(cluster.find_coordinator()).get_volume().is_hung = true;
    cluster.get_simulator().run_for(9s);
    for (int second = 10; second < 60; ++second) {
      cluster.get_simulator().run_for(1s);
      for (MachineIndex index = 0; index < 3; ++index)
        ASSERT_EQ(cluster.get_status(index).state, RunState::kPaused) << "seed " << seed << ", second " << second;
    }
  }
}

TEST_F(FailoverTest, PauseNamesTheDiskOfTheReplacementOfADeadVoter) {
  ControlCluster& cluster = start_cluster(4);
  const MachineIndex coordinator = cluster.find_coordinator();
  const MachineIndex failing_index = (coordinator + 1) % 4;
  cluster.get_machine(failing_index).get_volume().is_failing = true;
  cluster.get_simulator().run_for(10s);
  cluster.get_machine((coordinator + 2) % 4).kill();
  cluster.get_simulator().run_for(10s);
  EXPECT_THAT(cluster.get_status(coordinator).reason,
              HasSubstr(fmt::format("can't be synced on n{:02}, whose", failing_index)));
}

TEST_F(FailoverTest, VoterRestartAfterTwoDiskFailuresPausesBriefly) {
  ControlCluster& cluster = start_cluster(5);
  for (const MachineIndex index : {0, 1}) cluster.get_machine(index).get_volume().is_failing = true;
  cluster.get_simulator().run_for(5s);
  cluster.get_machine(2).kill();
  cluster.start_node(2);
  const Duration restart_time = cluster.get_simulator().get_time();
  ASSERT_TRUE(cluster.wait_until_running(5, 300s));
  const double pause_seconds = to_seconds(cluster.get_simulator().get_time() - restart_time);
  EXPECT_LT(pause_seconds, 30);
}

TEST_F(FailoverTest, ThreeNodesPauseWhileOneDiskFails) {
  ControlCluster& cluster = start_cluster(3);
  cluster.get_machine(2).get_volume().is_failing = true;
  ASSERT_TRUE(cluster.wait_until_state(RunState::kPaused));
  EXPECT_THAT(cluster.get_status(0).reason, HasSubstr("can't be synced on n02"));
  cluster.get_machine(2).get_volume().is_failing = false;
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST_F(FailoverTest, DrainedCoordinatorHandsOverAndExits) {
  ControlCluster& cluster = start_cluster(5);
  const MachineIndex index = cluster.find_coordinator();
  ControlPlane& control = cluster.get_node((index + 1) % 5)->get_control();
  control.request_drain(cluster.get_node(index)->get_control().get_disk_id());
  cluster.get_simulator().run_for(3s);
  ASSERT_TRUE(cluster.get_machine(index).is_running());
  EXPECT_NE(cluster.find_coordinator(), index);
  control.set_variable(kRepairedEpochVariable.key, std::to_string(cluster.get_latest_epoch().value));
  EXPECT_TRUE(cluster.wait_until_running(4));
  EXPECT_EQ(cluster.get_machine(index).get_exit_status().value_or(ExitStatus{ExitCode::kFailed}).code,
            ExitCode::kFinished);
}

TEST_F(FailoverTest, SlowFirstContactCausesNoEviction) {
  ControlCluster cluster({.node_count = 80, .step_interval = 200ms, .profile = {.connect_time = 2500ms}});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(80));
  cluster.get_machine(cluster.find_coordinator()).kill();
  ASSERT_TRUE(cluster.wait_until_running(79));
  cluster.get_simulator().run_for(30s);
  for (MachineIndex index = 0; index < 80; ++index) EXPECT_EQ(cluster.get_machine(index).get_incarnation_count(), 1U);
}

}  // namespace
}  // namespace nudge
