// A new run is founded when the nodes can tell that none exists, and never beside an existing one.
#include <gmock/gmock.h>

#include <array>
#include <set>

#include "consensus/stored_run.h"
#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(FoundingTest, FirstEpochWaitsForTheExpectedNodes) {
  ControlCluster cluster({.node_count = 6});
  for (MachineIndex index = 6; index-- > 0;) {
    EXPECT_EQ(cluster.get_latest_epoch(), Epoch{});
    cluster.start_node(index);
    cluster.get_simulator().run_for(4s);
  }
  EXPECT_TRUE(cluster.wait_until_running(6));
  EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});
}

TEST(FoundingTest, StartsWithoutMissingNodesIfTheOthersAreAQuorum) {
  ControlCluster cluster({.node_count = 7});
  cluster.start_nodes({0, 1});
  cluster.get_simulator().run_for(60s);
  EXPECT_EQ(cluster.get_status(1).state, RunState::kPaused);
  EXPECT_THAT(cluster.get_status(1).reason, HasSubstr("2 of 7 nodes"));
  cluster.start_nodes({2, 3});
  cluster.get_simulator().run_for(60s);
  EXPECT_EQ(cluster.get_status(1).state, RunState::kPaused);
  EXPECT_THAT(cluster.get_status(1).reason, HasSubstr("4 of 7 nodes are reachable. The disks are empty"));
  cluster.start_node(4);
  EXPECT_TRUE(cluster.wait_until_running(5));
}

TEST(FoundingTest, StartsWithoutASilentFirstSeedOfFive) {
  ControlCluster cluster({.node_count = 6, .seed_count = 5});
  cluster.get_machine(0).cut_power();
  cluster.start_nodes({1, 2, 3, 4, 5});
  ASSERT_TRUE(cluster.wait_until_running(5, 15s));
  cluster.start_node(0);
  EXPECT_TRUE(cluster.wait_until_running(6));
}

TEST(FoundingTest, NamesASilentFirstSeedThatItNeedsUnlessTheRunIsKnownToBeNew) {
  for (const std::size_t seed_count : {1, 3}) {
    ControlCluster cluster({.node_count = 6, .seed_count = seed_count});
    cluster.get_machine(0).cut_power();
    cluster.start_nodes({1, 2, 3, 4, 5});
    cluster.get_simulator().run_for(15s);
    for (MachineIndex index = 1; index < 6; ++index) {
      EXPECT_EQ(cluster.get_status(index).state, RunState::kPaused);
      EXPECT_THAT(cluster.get_status(index).reason, HasSubstr("Missing from --join: n00:7000"));
    }
    cluster.get_node_options().is_new_run = true;
    cluster.start_nodes({1, 2, 3, 4, 5});
    EXPECT_EQ(cluster.wait_until_running(5), seed_count > 1)
        << "without a second seed, the nodes can't find each other";
  }
}

TEST(FoundingTest, PartitionDoesNotSplitANewRun) {
  for (const std::size_t node_count : {6, 7}) {
    ControlCluster cluster({.node_count = node_count, .seed_count = node_count});
    cluster.get_node_options().is_new_run = true;
    cluster.get_simulator().get_fabric().partition({0, 1, 2});
    cluster.start_all_nodes();
    cluster.get_simulator().run_for(60s);
    EXPECT_THAT(cluster.get_status(0).reason, HasSubstr("needs a majority of --nodes"));
    EXPECT_EQ(cluster.get_status(3).state, node_count == 6 ? RunState::kPaused : RunState::kRunning);
    cluster.get_simulator().get_fabric().heal_partition();
    EXPECT_TRUE(cluster.wait_until_running(node_count));
  }
}

TEST(FoundingTest, WipedFounderRejoinsTheRun) {
  ControlCluster cluster({.node_count = 5});
  cluster.get_node_options().expected_node_count = 3;
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(5));
  const RunId run_id = read_stored_run(cluster.get_machine(1).get_platform().disk).value_or(StoredRun{}).run_id;
  cluster.get_machine(0).kill();
  cluster.get_machine(0).get_volume().files.clear();
  // With two new nodes, the founder has as many empty disks as a new run needs.
  for (const MachineIndex index : {0, 5, 6}) cluster.start_node(index);
  ASSERT_TRUE(cluster.wait_until_running(7));
  cluster.get_simulator().run_for(1s);
  EXPECT_EQ(read_stored_run(cluster.get_machine(0).get_platform().disk).value_or(StoredRun{}).run_id, run_id);
}

TEST(FoundingTest, OnlySeedThatLosesItsDiskAndRestartsAtOnceWaitsForTheSurvivor) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    ControlCluster cluster({.node_count = 3, .seed = seed});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(3));
    cluster.get_simulator().run_for(10s + seed * 37ms);
    for (const MachineIndex index : {0, 1}) {
      cluster.get_machine(index).cut_power();
      cluster.get_machine(index).get_volume().files.clear();
    }
    cluster.start_nodes({0, 3, 4});
    cluster.get_simulator().run_for(60s);
    ASSERT_THAT(cluster.get_status(0).reason, HasSubstr("the log has no quorum")) << seed;
  }
}

/// The cluster's own checks fail if a second run commits a step.
TEST(FoundingTest, TwoWipedSeedsAndAnyNumberOfNewNodesWaitForTheRun) {
  for (const std::size_t node_count : {3, 4, 5, 8}) {
    ControlCluster cluster({.node_count = node_count, .seed_count = std::min<std::size_t>(node_count, 5)});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(node_count));
    cluster.cut_all_power();
    for (const MachineIndex index : {0, 1}) cluster.get_machine(index).get_volume().files.clear();
    cluster.start_nodes({0, 1});
    for (MachineIndex index = node_count; index < 2 * node_count; ++index) cluster.start_node(index);
    cluster.get_simulator().run_for(600s);
    EXPECT_THAT(cluster.get_status(0).reason, HasSubstr("Missing from --join: n02:7000"));
    for (MachineIndex index = 2; index < node_count; ++index) cluster.start_node(index);
    EXPECT_EQ(cluster.recover_if_voters_are_lost(), node_count < 5);
    EXPECT_TRUE(cluster.wait_until_running(2 * node_count));
  }
}

/// The seeds were replaced one at a time, so they are no failures, but all that a first start needs.
TEST(FoundingTest, ReplacedSeedsReturnEmptyWhileAnyTwoMembersFail) {
  constexpr MachineIndex kSeedCount = 3;
  constexpr std::array kFailures{&Machine::kill, &Machine::cut_power, &Machine::pause};
  for (const std::size_t member_count : {3, 5}) {
    for (std::uint64_t seed = 0; seed < member_count * member_count * kFailures.size(); ++seed) {
      SCOPED_TRACE(fmt::format("{} members, seed {}", member_count, seed));
      ControlCluster cluster(
          {.node_count = kSeedCount + member_count, .seed = seed, .step_interval = 200ms, .seed_count = kSeedCount});
      cluster.get_node_options().expected_node_count = kSeedCount;
      cluster.start_all_nodes();
      for (MachineIndex index = 0; index < kSeedCount; ++index) {
        ASSERT_TRUE(cluster.wait_until_running(kSeedCount + member_count - index));
        cluster.get_machine(index).kill();
        cluster.get_machine(index).get_volume().files.clear();
      }
      ASSERT_TRUE(cluster.wait_until_running(member_count));
      cluster.get_simulator().run_for(5s + seed * 37ms);
      const std::set<MachineIndex> failed_indexes{
          static_cast<MachineIndex>(kSeedCount + seed % member_count),
          static_cast<MachineIndex>(kSeedCount + seed / member_count % member_count)};
      for (const MachineIndex index : failed_indexes)
        std::invoke(kFailures.at(seed / member_count / member_count), cluster.get_machine(index));
      cluster.start_nodes({0, 1, 2});
      cluster.get_simulator().run_for(40s);
      ASSERT_FALSE(HasFailure());
      cluster.start_nodes({failed_indexes.begin(), failed_indexes.end()});
      ASSERT_TRUE(cluster.wait_until_running(kSeedCount + member_count));
    }
  }
}

TEST(FoundingTest, NodeThatMissedTheFoundingAndTwoWipedNodesWaitForTheRun) {
  ControlCluster cluster({.node_count = 5});
  cluster.start_nodes({0, 1, 2, 3});
  ASSERT_TRUE(cluster.wait_until_running(4));
  cluster.cut_all_power();
  for (const MachineIndex index : {0, 1}) cluster.get_machine(index).get_volume().files.clear();
  cluster.start_nodes({0, 1, 4});
  cluster.get_simulator().run_for(600s);
  cluster.start_nodes({2, 3});
  EXPECT_TRUE(cluster.recover_if_voters_are_lost());
  EXPECT_TRUE(cluster.wait_until_running(5));
}

TEST(FoundingTest, FounderThatHasSeenTheRunNeverFoundsAnother) {
  ControlCluster cluster({.node_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.cut_all_power();
  cluster.get_machine(0).get_volume().files.clear();
  for (const MachineIndex index : {0, 1}) cluster.start_node(index);
  cluster.get_simulator().run_for(3s);
  cluster.get_machine(1).cut_power();
  for (const MachineIndex index : {3, 4}) cluster.start_node(index);
  cluster.get_simulator().run_for(60s);
  EXPECT_THAT(cluster.get_status(3).reason, HasSubstr("n01 holds a run with committed steps"));
  for (const MachineIndex index : {1, 2}) cluster.start_node(index);
  EXPECT_TRUE(cluster.wait_until_running(5));
}

/// The machines start in random order within 30 s, and each first contact takes 2 s.
TEST(FoundingTest, LargeClusterFormsInOneEpochWithFewLinksPerNode) {
  constexpr std::size_t kNodeCount = 1000;
  for (const std::size_t seed_count : {std::size_t{3}, kNodeCount}) {
    SCOPED_TRACE(seed_count);
    HardwareProfile profile = get_hardware_profile("slow");
    profile.connect_time = 2s;
    ControlCluster cluster(
        {.node_count = kNodeCount, .step_interval = 1s, .profile = profile, .seed_count = seed_count});
    Simulator& simulator = cluster.get_simulator();
    for (MachineIndex index = 0; index < kNodeCount; ++index)
      simulator.schedule(simulator.get_random().draw_duration(30s), [&cluster, index] { cluster.start_node(index); });
    simulator.run_for(30s);
    ASSERT_TRUE(cluster.wait_until_running(kNodeCount, 30s));
    for (MachineIndex index = 0; index < kNodeCount; ++index)
      ASSERT_LT(cluster.get_machine(index).get_platform().network.get_peer_count(), 100U);
    simulator.run_for(20s);
    EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});
  }
}

/// Founds a run on the machines 0 to 2, and replaces them with 4 to 6, whose --join list names only machine 3.
void replace_seeds_with_unlisted_nodes(ControlCluster& cluster) {
  std::vector<Address>& join_addresses = cluster.get_node_options().join_addresses;
  const std::vector<Address> seeds = join_addresses;
  cluster.get_node_options().expected_node_count = 3;
  cluster.start_nodes({0, 1, 2});
  ASSERT_TRUE(cluster.wait_until_running(3));
  join_addresses = {seeds[1]};
  cluster.start_node(3);
  join_addresses = {cluster.get_machine(3).get_address()};
  cluster.start_nodes({4, 5, 6});
  for (MachineIndex index = 0; index < 4; ++index) {
    ASSERT_TRUE(cluster.wait_until_running(7 - index));
    cluster.get_simulator().run_for(5s);
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files.clear();
  }
  ASSERT_TRUE(cluster.wait_until_running(3));
  join_addresses = seeds;
}

TEST(FoundingTest, EmptySeedsJoinVotersWithAnotherJoinList) {
  for (const bool is_resumed : {false, true}) {
    SCOPED_TRACE(is_resumed);
    ControlCluster cluster({.node_count = 7, .seed_count = 3});
    replace_seeds_with_unlisted_nodes(cluster);
    if (is_resumed) {
      for (const MachineIndex index : {4, 5, 6}) cluster.get_machine(index).kill();
      std::vector<Address>& join_addresses = cluster.get_node_options().join_addresses;
      const std::vector<Address> seeds = std::exchange(join_addresses, {cluster.get_machine(4).get_address()});
      cluster.start_nodes({4, 5, 6});
      ASSERT_TRUE(cluster.wait_until_running(3));
      join_addresses = seeds;
    }
    cluster.start_nodes({0, 1, 2});
    EXPECT_TRUE(cluster.wait_until_running(6));
  }
}

TEST(FoundingTest, EmptySeedsJoinAVoterIfTheCoordinatorCannotReachThem) {
  ControlCluster cluster({.node_count = 7, .seed_count = 3});
  replace_seeds_with_unlisted_nodes(cluster);
  const MachineIndex coordinator = cluster.find_coordinator(4);
  for (const MachineIndex index : {0, 1, 2}) cluster.break_link(coordinator, index);
  cluster.start_nodes({0, 1, 2});
  EXPECT_TRUE(cluster.wait_until_running(6));
}

/// The cluster's own checks fail if a second run has an epoch.
TEST(FoundingTest, EmptySeedsThatWereUnreachableUntilTheirStartJoinTheRun) {
  for (const Duration start_delay : {0s, 20s}) {
    for (Duration outage_duration = 2s; outage_duration <= 24s; outage_duration += 2s) {
      SCOPED_TRACE(fmt::format("outage {} s, start delay {} s", to_seconds(outage_duration), to_seconds(start_delay)));
      ControlCluster cluster({.node_count = 7, .seed_count = 3});
      replace_seeds_with_unlisted_nodes(cluster);
      Simulator& simulator = cluster.get_simulator();
      simulator.get_fabric().partition({0, 1, 2});
      simulator.run_for(outage_duration);
      simulator.get_fabric().heal_partition();
      simulator.run_for(start_delay);
      cluster.start_nodes({0, 1, 2});
      ASSERT_TRUE(cluster.wait_until_running(6, 10s));
    }
  }
}

TEST(FoundingTest, EmptySeedsThatStartBeforeTheirNetworkJoinTheRun) {
  for (Duration outage_duration = 2s; outage_duration <= 8s; outage_duration += 100ms) {
    SCOPED_TRACE(to_seconds(outage_duration));
    ControlCluster cluster({.node_count = 7, .step_interval = 200ms, .seed_count = 3});
    replace_seeds_with_unlisted_nodes(cluster);
    Simulator& simulator = cluster.get_simulator();
    for (const MachineIndex seed_index : {0, 1, 2}) {
      for (MachineIndex index = seed_index + 1; index < 7; ++index) cluster.break_link(seed_index, index);
    }
    cluster.start_nodes({0, 1, 2});
    simulator.run_for(outage_duration);
    simulator.get_fabric().heal_partition();
    ASSERT_TRUE(cluster.wait_until_running(6, 20s));
  }
}

TEST(FoundingTest, AddedSeedsWithTheirOwnListReturnEmpty) {
  ControlCluster cluster({.node_count = 8, .seed_count = 3});
  cluster.get_node_options().expected_node_count = 3;
  cluster.start_nodes({0, 1, 2, 3});
  ASSERT_TRUE(cluster.wait_until_running(4));
  cluster.get_node_options().join_addresses.clear();
  for (MachineIndex index = 3; index < 8; ++index)
    cluster.get_node_options().join_addresses.push_back(cluster.get_machine(index).get_address());
  cluster.start_nodes({4, 5, 6, 7});
  for (MachineIndex index = 3; index < 8; ++index) {
    ASSERT_TRUE(cluster.wait_until_running(11 - index));
    cluster.get_simulator().run_for(5s);
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files.clear();
  }
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.start_nodes({3, 4, 5, 6, 7});
  EXPECT_TRUE(cluster.wait_until_running(8));
}

TEST(FoundingTest, AnotherRunIsFoundedOnTheAddressOfAReplacedSeed) {
  ControlCluster cluster({.node_count = 9, .seed_count = 3, .has_single_history = false});
  ControlOptions& options = cluster.get_node_options();
  options.expected_node_count = 3;
  cluster.start_nodes({0, 1, 2, 3, 4});
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.get_machine(0).kill();
  cluster.get_machine(0).get_volume().files.clear();
  ASSERT_TRUE(cluster.wait_until_running(4));
  options.run_identity = {{"build", "other"}};
  options.join_addresses.resize(1);
  for (const MachineIndex index : {7, 8}) options.join_addresses.push_back(cluster.get_machine(index).get_address());
  cluster.start_nodes({0, 7, 8});
  cluster.get_simulator().run_for(30s);
  for (const MachineIndex index : {0, 4}) {
    ASSERT_NE(cluster.get_node(index), nullptr);
    EXPECT_EQ(cluster.get_status(index).state, RunState::kRunning);
  }
}

}  // namespace
}  // namespace nudge
