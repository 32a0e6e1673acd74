// Old, empty and damaged logs never restart a run. ControlCluster fails a test in which a step is committed twice.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "consensus/log_file.h"
#include "membership/testing/control_cluster.h"
#include "simulator/voter_disks.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// Founds a run on the machines 0 to 2, and replaces them with 3 to 5, one at a time.
void replace_all_founders(ControlCluster& cluster) {
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.get_simulator().run_for(3s);
  cluster.get_machine(0).kill();
  cluster.start_nodes({3, 4, 5});
  for (const MachineIndex index : {1, 2}) {
    ASSERT_TRUE(cluster.wait_until_running(6 - index));
    cluster.get_simulator().run_for(30s);
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files.clear();
  }
  ASSERT_TRUE(cluster.wait_until_running(3));
}

TEST(RestartTest, ReplacedVoterAndTwoEmptyDisksDoNotForkARunningCluster) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  replace_all_founders(cluster);
  cluster.get_simulator().get_fabric().partition({0, 1, 2});
  cluster.start_nodes({0, 1, 2});
  cluster.get_simulator().run_for(100s);
  EXPECT_THAT(cluster.get_status(1).reason, HasSubstr("2 of its 3 voters, and has 1. Empty, damaged"));
  EXPECT_THAT(cluster.get_status(1).reason, HasSubstr("stop n00, run `nudge recover`"));
  cluster.get_simulator().get_fabric().heal_partition();
  EXPECT_TRUE(cluster.wait_until_running(6));
}

/// Expected to fail: see the known issues in README.md.
TEST(RestartTest, FourNodesContinueAfterTwoAreReplaced) {
  ControlCluster cluster({.node_count = 4, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(4));
  for (const MachineIndex index : {1, 3}) {
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files.clear();
  }
  cluster.start_nodes({1, 3});
  const bool is_running = cluster.wait_until_running(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_running), "is_running");
}

/// Each side sees what the survivors of the test above see. See journal/bugs/membership/two-of-four-replaced.md.
TEST(RestartTest, HalvesOfFourNodesDoNotBothCommitWithNewNodes) {
  for (const MachineIndex partner : {1, 2, 3}) {
    ControlCluster cluster({.node_count = 4, .seed_count = 4});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(4));
    cluster.start_nodes({4, 5, 6, 7});
    cluster.get_simulator().get_fabric().partition({0, partner, 4, 5});
    cluster.get_simulator().run_for(5s);
    const Step step = cluster.get_acknowledged_step();
    cluster.get_simulator().run_for(100s);
    const auto has_committed = [&](MachineIndex index) { return cluster.get_status(index).committed_step > step; };
    EXPECT_FALSE(has_committed(0) && has_committed(partner % 3 + 1)) << partner;
    cluster.get_simulator().get_fabric().heal_partition();
    EXPECT_TRUE(cluster.wait_until_running(8)) << partner;
  }
}

TEST(RestartTest, RootThatWasBlockedDoesNotCallItsDiskEmpty) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.cut_all_power();
  cluster.start_node(0);
  const auto advises_new_run = [&] { return cluster.get_status(0).reason.find("--new-run") != std::string::npos; };
  for (int attempt = 0; attempt < 10; ++attempt) {
    cluster.get_simulator().run_for(10s + attempt * 37ms);
    cluster.get_machine(0).pause();
    cluster.get_simulator().run_for(30s);
    cluster.get_machine(0).resume();
    ASSERT_FALSE(cluster.get_simulator().run_until(advises_new_run, 5s)) << cluster.get_status(0).reason;
  }
}

TEST(RestartTest, MemberOfTheFirstEpochReportsNoWaitForNodes) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  const auto reports_wait = [&](MachineIndex index) {
    return cluster.get_node(index) != nullptr && cluster.get_node(index)->get_view() &&
           cluster.get_status(index).reason.starts_with("waiting for nodes");
  };
  for (int invocation = 0; invocation < 3; ++invocation) {
    cluster.start_all_nodes();
    EXPECT_FALSE(
        cluster.get_simulator().run_until([&] { return reports_wait(0) || reports_wait(1) || reports_wait(2); }, 10s))
        << cluster.get_status(0).reason;
    ASSERT_TRUE(cluster.wait_until_running(3));
    cluster.cut_all_power();
  }
}

TEST(RestartTest, TwoReplacedVotersAndADamagedLogWaitForTheNewestVoters) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    ControlCluster cluster({.node_count = 8, .seed = seed, .seed_count = 8});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(8));
    std::vector<MachineIndex> voters = cluster.list_machines(true);
    voters.resize(3);
    const SimulatedFile backup = cluster.get_machine(voters[2]).get_volume().files.at(kControlLogFileName);
    for (const MachineIndex index : {voters[0], voters[1]}) cluster.get_machine(index).kill();
    ASSERT_TRUE(cluster.wait_until_running(6));
    cluster.get_simulator().run_for(3s);
    cluster.cut_all_power();
    auto& files = cluster.get_machine(voters[2]).get_volume().files;
    if (seed == 0) {
      files.erase(kControlLogFileName);
    } else if (seed == 1) {
      files[kControlLogFileName] = backup;
    } else {
      files[kControlLogFileName].corrupt_byte(seed * seed * 10);
    }
    cluster.start_nodes(voters);
    cluster.get_simulator().run_for(100s);
    EXPECT_THAT(cluster.get_status(voters[0]).reason, HasSubstr("the log has no quorum"));
    cluster.start_all_nodes();
    EXPECT_TRUE(cluster.wait_until_running(8));
  }
}

TEST(RestartTest, CommitHistoryDoesNotReviveTheConfigurationOfADamagedLog) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  auto& files = cluster.get_machine(0).get_volume().files;
  const std::uint64_t old_size_bytes = files[kControlLogFileName].get_size_bytes();
  const SimulatedFile old_log = files[kControlLogFileName];
  cluster.start_nodes({3, 4});
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.get_simulator().run_for(3s);
  for (const MachineIndex index : {1, 2}) cluster.get_machine(index).kill();
  cluster.get_simulator().run_for(10s);
  cluster.cut_all_power();
  (files[kControlLogFileName] = old_log).corrupt_byte(old_size_bytes - 1);
  cluster.start_nodes({0, 1, 2});
  cluster.get_simulator().run_for(100s);
  EXPECT_THAT(cluster.get_status(1).reason, HasSubstr("the log has no quorum"));
  cluster.start_nodes({3, 4});
  EXPECT_TRUE(cluster.wait_until_running(5));
}

TEST(RestartTest, ReplacedVotersAndARestoredBackupWaitForTheNewestVoters) {
  for (const MachineIndex node_count : {3, 5}) {
    ControlCluster cluster({.node_count = node_count, .seed_count = node_count});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(node_count));
    const MachineIndex replaced_count = node_count / 2;
    Volume backup = cluster.get_machine(replaced_count).get_volume();
    backup.files.at(kControlLogFileName).mark_as_copy();
    for (MachineIndex index = 0; index < replaced_count; ++index) cluster.get_machine(index).kill();
    cluster.start_nodes({node_count, node_count + 1, node_count + 2});
    ASSERT_TRUE(cluster.wait_until_running(node_count + 3 - replaced_count));
    cluster.get_simulator().run_for(3s);
    cluster.cut_all_power();
    cluster.get_machine(2).get_volume().files.clear();
    cluster.get_machine(replaced_count).get_volume() = backup;
    cluster.start_nodes({0, 1, 2});
    cluster.get_simulator().run_for(100s);
    EXPECT_THAT(cluster.get_status(0).reason, HasSubstr(fmt::format("possibly outdated: n0{}.", replaced_count)));
    cluster.start_all_nodes();
    EXPECT_TRUE(cluster.wait_until_running(node_count + 3));
  }
}

TEST(RestartTest, CopiedClusterRestartsWithoutTwoOfFiveDirectories) {
  ControlCluster cluster({.node_count = 5});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.cut_all_power();
  for (const MachineIndex index : {0, 1, 2})
    cluster.get_machine(index).get_volume().files.at(kControlLogFileName).mark_as_copy();
  cluster.start_nodes({0, 1, 2});
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST(RestartTest, TwoReplacedVotersAndASnapshotWaitForHalfOfTheMembers) {
  ControlCluster cluster({.node_count = 7, .seed_count = 7});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(7));
  std::vector<MachineIndex> voters = cluster.list_machines(true);
  voters.resize(3);
  const Volume backup = cluster.get_machine(voters[2]).get_volume();
  for (const MachineIndex index : {voters[0], voters[1]}) cluster.get_machine(index).kill();
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.cut_all_power();
  cluster.get_machine(voters[2]).get_volume() = backup;
  cluster.start_nodes(voters);
  cluster.get_simulator().run_for(100s);
  EXPECT_THAT(cluster.get_status(voters[0]).reason, HasSubstr("3 of the last epoch's 7 nodes"));
  cluster.start_all_nodes();
  EXPECT_TRUE(cluster.wait_until_running(7));
}

TEST(RestartTest, MajorityOfThreeVotersContinuesWithANodeOfAnotherName) {
  ControlCluster cluster({.node_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.cut_all_power();
  cluster.start_nodes({0, 1, 3});
  EXPECT_TRUE(cluster.wait_until_running(3));
}

TEST(RestartTest, DamagedLogIsNotTakenForAnEmptyDiskAtAFounding) {
  ControlCluster cluster({.node_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.get_simulator().run_for(5s);
  cluster.cut_all_power();
  cluster.get_machine(0).get_volume().files[kControlLogFileName].corrupt_byte(60);
  cluster.start_nodes({0, 3, 4});
  cluster.get_simulator().run_for(100s);
  EXPECT_THAT(cluster.get_status(3).reason, HasSubstr("n00 holds committed steps"));
  cluster.start_nodes({1, 2});
  EXPECT_TRUE(cluster.wait_until_running(5));
}

TEST(RestartTest, EmptySeedsFindTheRunWithoutTheFirstSeed) {
  ControlCluster cluster({.node_count = 8, .seed_count = 5});
  cluster.get_node_options().expected_node_count = 5;
  cluster.start_all_nodes();
  for (MachineIndex index = 0; index < 5; ++index) {
    ASSERT_TRUE(cluster.wait_until_running(8 - index));
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files.clear();
  }
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.start_nodes({1, 2, 3, 4});
  EXPECT_TRUE(cluster.wait_until_running(7));
}

/// The machines 0 to 2 run a second history behind a partition, which no rule can prevent.
class SecondHistoryTest : public testing::Test {
 protected:
  void SetUp() override {
    replace_all_founders(cluster_);
    cluster_.get_simulator().get_fabric().partition({0, 1, 2});
  }

  void start_second_history() {
    cluster_.start_nodes({0, 1, 2});
    cluster_.get_simulator().run_for(10s);
    ASSERT_EQ(cluster_.get_status(0).state, RunState::kRunning);
  }

  void heal_and_expect_first_history_to_continue() {
    const Epoch epoch = cluster_.get_node(3)->get_view()->get_epoch();
    cluster_.get_simulator().get_fabric().heal_partition();
    cluster_.get_simulator().run_for(30s);
    EXPECT_EQ(cluster_.get_status(3).state, RunState::kRunning);
    EXPECT_EQ(cluster_.get_node(3)->get_view()->get_epoch(), epoch);
    for (const MachineIndex index : {3, 4, 5}) EXPECT_EQ(cluster_.get_machine(index).get_incarnation_count(), 1U);
  }

  ControlCluster cluster_{{.node_count = 3, .seed_count = 3, .has_single_history = false}};
};

TEST_F(SecondHistoryTest, MistakenRecoverStopsAndThenJoinsTheRunningCluster) {
  run_recover_command(cluster_.get_simulator(), cluster_.get_machine(0));
  start_second_history();
  heal_and_expect_first_history_to_continue();
  EXPECT_EQ(cluster_.get_status(1).state, RunState::kFailed);
  EXPECT_THAT(cluster_.get_status(1).reason, HasSubstr("started without steps that are acknowledged"));
  const Step step = cluster_.get_status(3).committed_step;
  for (const MachineIndex index : {0, 1, 2}) {
    cluster_.get_machine(index).kill();
    cluster_.get_machine(index).get_volume().files.clear();
  }
  cluster_.start_nodes({0, 1, 2});
  cluster_.get_simulator().run_for(30s);
  EXPECT_EQ(cluster_.get_node(3)->get_view()->get_size(), 6U);
  EXPECT_GT(cluster_.get_status(1).committed_step, step);
}

TEST_F(SecondHistoryTest, MistakenRecoverWithMoreCommitsDoesNotAbsorbTheRunningCluster) {
  run_recover_command(cluster_.get_simulator(), cluster_.get_machine(0));
  start_second_history();
  for (const MachineIndex index : {3, 4, 5}) cluster_.get_machine(index).get_volume().slowdown = 300;
  cluster_.get_simulator().run_for(150s);
  ASSERT_GT(cluster_.get_status(0).committed_step, cluster_.get_status(3).committed_step);
  heal_and_expect_first_history_to_continue();
}

TEST_F(SecondHistoryTest, RestartOfBothHistoriesPausesInsteadOfRollingBack) {
  run_recover_command(cluster_.get_simulator(), cluster_.get_machine(0));
  start_second_history();
  cluster_.cut_all_power();
  cluster_.get_simulator().get_fabric().heal_partition();
  cluster_.get_node_options().expected_node_count = 6;
  cluster_.start_all_nodes();
  cluster_.get_simulator().run_for(60s);
  EXPECT_THAT(cluster_.get_status(4).reason, HasSubstr("the logs have diverged"));
}

TEST_F(SecondHistoryTest, SecondRunOnEmptySeedsStopsWhenItHearsOfTheFirst) {
  cluster_.get_machine(0).get_volume().files.clear();
  start_second_history();
  heal_and_expect_first_history_to_continue();
  EXPECT_EQ(cluster_.get_status(1).state, RunState::kFailed);
  EXPECT_THAT(cluster_.get_status(1).reason, HasSubstr("on empty data directories"));
}

TEST(RestartTest, RecoveryMarkOnAStaleDiskWaitsForALateNodeBeyondTheExpectedCount) {
  ControlCluster cluster({.node_count = 4, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(4));
  cluster.get_machine(0).kill();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.get_simulator().run_for(60s);
  const Step step = cluster.get_status(3).committed_step;
  for (const MachineIndex index : {1, 2, 3}) cluster.get_machine(index).kill();
  for (const MachineIndex index : {1, 2}) cluster.get_machine(index).get_volume().files.clear();
  run_recover_command(cluster.get_simulator(), cluster.get_machine(0));
  cluster.get_node_options().expected_node_count = 3;
  cluster.start_nodes({0, 1, 2});
  cluster.get_simulator().run_for(900ms);
  cluster.start_nodes({3});
  ASSERT_TRUE(cluster.wait_until_running(4));
  EXPECT_GE(cluster.get_status(0).committed_step, step);
}

TEST(RestartTest, UsedRecoveryMarkDoesNotRestartTheLogAgain) {
  // A copy is recognized by itself. The rollback of a snapshot is revealed by a node with the later generation.
  for (const bool is_copy : {true, false}) {
    SCOPED_TRACE(is_copy);
    ControlCluster cluster({.node_count = 3, .seed_count = 3});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(3));
    for (const MachineIndex index : {1, 2}) cluster.get_machine(index).kill();
    run_recover_command(cluster.get_simulator(), cluster.get_machine(0));
    Volume backup = cluster.get_machine(0).get_volume();
    for (auto& [name, file] : backup.files) is_copy ? file.mark_as_copy() : void();
    cluster.start_nodes({0, 1, 2, 3, 4, 5});
    ASSERT_TRUE(cluster.wait_until_running(6));
    cluster.get_machine(1).kill();
    ASSERT_TRUE(cluster.wait_until_running(5));
    cluster.get_simulator().run_for(3s);
    for (MachineIndex index = 0; index < 6; ++index) cluster.get_machine(index).kill();
    cluster.get_machine(0).get_volume() = backup;
    if (is_copy) cluster.get_machine(1).get_volume().files.clear();
    cluster.start_nodes({0, 1, 6});
    cluster.get_simulator().run_for(100s);
    EXPECT_THAT(cluster.get_status(0).reason, HasSubstr("the log has no quorum"));
    cluster.start_nodes({2, 3, 4, 5});
    EXPECT_TRUE(cluster.wait_until_running(7));
  }
}

TEST(RestartTest, LogOfAnEarlierGenerationBesideNewerCommitFilesJoinsARestartOfThreeNodes) {
  ControlCluster cluster({.node_count = 3, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  auto& files = cluster.get_machine(1).get_volume().files;
  const SimulatedFile backup = files.at(kControlLogFileName);
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.get_simulator().run_for(5s);
  cluster.cut_all_power();
  files[kControlLogFileName] = backup;
  cluster.start_all_nodes();
  EXPECT_TRUE(cluster.wait_until_running(3));
}

/// Each replacement of a file then takes longer than the first round of promises.
void slow_down_disk(ControlCluster& cluster, MachineIndex index) {
  cluster.get_machine(index).get_volume().slowdown = 8000;
}

TEST(RestartTest, MajorityRestartsWithoutTheVoterWhoseDiskIsSlowOrHangs) {
  for (MachineIndex index = 0; index < 10; ++index) {
    SCOPED_TRACE(index);
    ControlCluster cluster({.node_count = 5, .seed_count = 5});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(5));
    cluster.cut_all_power();
    index < 5 ? slow_down_disk(cluster, index) : void(cluster.get_machine(index % 5).get_volume().is_hung = true);
    const Step step = cluster.get_acknowledged_step();
    cluster.start_all_nodes();
    cluster.get_simulator().run_for(25s);
    EXPECT_GT(cluster.get_acknowledged_step(), step + 100);
  }
}

TEST(RestartTest, QuorumThatNeedsASlowDiskNamesItAndRestarts) {
  ControlCluster cluster({.node_count = 5, .seed_count = 5});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.cut_all_power();
  for (const MachineIndex index : {3, 4}) cluster.get_machine(index).get_volume().files.clear();
  slow_down_disk(cluster, 2);
  const Epoch epoch = cluster.get_latest_epoch();
  cluster.start_all_nodes();
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(cluster.get_status(0).state, RunState::kPaused);
  EXPECT_THAT(cluster.get_status(0).reason, HasSubstr("until n02 has synced control.id"));
  cluster.get_simulator().run_for(120s);
  EXPECT_GT(cluster.get_latest_epoch(), epoch);
}

TEST(RestartTest, FlappingNodeDoesNotPostponeARestartWithoutOneVoter) {
  for (const Duration period : {7s, 20s}) {
    ControlCluster cluster({.node_count = 5, .seed_count = 5});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(5));
    cluster.cut_all_power();
    const Step step = cluster.get_acknowledged_step();
    cluster.start_nodes({0, 1, 2, 3});
    for (Duration time{}; time < 40s; time += period) {
      cluster.get_simulator().run_for(period - 3s);
      cluster.get_machine(3).kill();
      cluster.get_simulator().run_for(3s);
      cluster.start_node(3);
    }
    EXPECT_GT(cluster.get_acknowledged_step(), step + 100);
  }
}

}  // namespace
}  // namespace nudge
