// Nodes start while a link between two of them is broken. Before the first epoch no member can relay their messages.
#include <gmock/gmock.h>

#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

void run_until_power_loss(ControlCluster& cluster, std::size_t node_count) {
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(node_count));
  cluster.cut_all_power();
}

void check_start_without_each_link(std::size_t node_count, bool is_resume) {
  for (MachineIndex first_index = 0; first_index < node_count; ++first_index) {
    for (MachineIndex second_index = first_index + 1; second_index < node_count; ++second_index) {
      SCOPED_TRACE(fmt::format("the link between {} and {}", first_index, second_index));
      ControlCluster cluster({.node_count = node_count, .seed = first_index + second_index, .seed_count = 3});
      if (is_resume) {
        cluster.start_all_nodes();
        ASSERT_TRUE(cluster.wait_until_running(node_count));
        cluster.cut_all_power();
      }
      cluster.break_link(first_index, second_index);
      cluster.start_all_nodes();
      EXPECT_TRUE(cluster.wait_until_running(node_count));
    }
  }
}

TEST(BrokenLinkTest, RunIsFoundedWithoutAnyOneLink) {
  for (const std::size_t node_count : {4, 7}) check_start_without_each_link(node_count, false);
}

TEST(BrokenLinkTest, RunResumesWithoutAnyOneLink) {
  for (const std::size_t node_count : {4, 7}) check_start_without_each_link(node_count, true);
}

TEST(BrokenLinkTest, ResumeThatNeedsTheLinkPausesAndNamesIt) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.cut_all_power();
  cluster.get_machine(1).get_volume().files.clear();
  cluster.break_link(0, 2);
  cluster.start_all_nodes();
  cluster.get_simulator().run_for(60s);
  EXPECT_EQ(cluster.get_status(1).state, RunState::kPaused);
  EXPECT_THAT(cluster.get_status(1).reason, testing::HasSubstr("n00 can't start the log without a link to n02"));
  cluster.get_simulator().get_fabric().heal_partition();
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST(BrokenLinkTest, AnotherNodeStartsTheLogIfTheFirstSeedReachesOnlyOne) {
  for (const bool is_resume : {false, true}) {
    for (std::uint64_t seed = 0; seed < 16; ++seed) {
      SCOPED_TRACE(fmt::format("is_resume {}, seed {}", is_resume, seed));
      ControlCluster cluster({.node_count = 5, .seed = seed, .seed_count = 3});
      if (is_resume) {
        cluster.start_all_nodes();
        ASSERT_TRUE(cluster.wait_until_running(5));
        cluster.cut_all_power();
      }
      // A founding needs all 3 seeds, and the first one finds only other seeds.
      const MachineIndex neighbor = 1 + seed % (is_resume ? 4 : 2);
      for (MachineIndex index = 1; index < 5; ++index) {
        if (index != neighbor) cluster.break_link(0, index);
      }
      const Step step = cluster.get_acknowledged_step();
      cluster.start_all_nodes();
      cluster.get_simulator().run_for(60s);
      EXPECT_GT(cluster.get_acknowledged_step(), step + 100);
    }
  }
}

TEST(BrokenLinkTest, AnotherNodeStartsTheLogIfTheLinksOfTheFirstSeedAreRejected) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    ControlCluster cluster({.node_count = 5, .seed = seed, .seed_count = 3});
    const bool is_resume = seed >= 8;
    if (is_resume) run_until_power_loss(cluster, 5);
    for (MachineIndex index = 1; index < 5; ++index) {
      if (index != 1 + seed % 2) cluster.get_simulator().get_fabric().reject_link(0, index);
    }
    const Step step = cluster.get_acknowledged_step();
    cluster.start_all_nodes();
    EXPECT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() > step + 100; }, 60s));
  }
}

TEST(BrokenLinkTest, ResumeThatNeedsARejectedLinkPausesAndNamesIt) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  run_until_power_loss(cluster, 3);
  cluster.get_machine(1).get_volume().files.clear();
  cluster.get_simulator().get_fabric().reject_link(0, 2);
  cluster.start_all_nodes();
  cluster.get_simulator().run_for(20s);
  for (int check_index = 0; check_index < 100; ++check_index) {
    ASSERT_THAT(cluster.get_status(1).reason, testing::HasSubstr("n00 can't start the log without a link to n02"));
    cluster.get_simulator().run_for(100ms);
  }
}

}  // namespace
}  // namespace nudge
