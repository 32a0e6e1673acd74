// Joining, ending and resuming a run.
#include <gmock/gmock.h>

#include <set>

#include "consensus/stored_run.h"
#include "membership/testing/control_cluster.h"
#include "simulator/volume_reader.h"
#include "simulator/voter_disks.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string get_exit_reason(ControlCluster& cluster, MachineIndex index) {
  return cluster.get_machine(index).get_exit_status().value_or(ExitStatus{}).reason;
}

Disk& get_disk(ControlCluster& cluster, MachineIndex index) { return cluster.get_machine(index).get_platform().disk; }

/// Reads the whole history through the node at `index`, and returns its last step.
Step read_history(ControlCluster& cluster, MachineIndex index) {
  Step step;
  for (bool has_more = true; has_more;) {
    bool is_done = false;
    cluster.get_node(index)->get_control().read_commits(step + 1, 1000, [&](const std::vector<CommitRecord>& commits) {
      for (const CommitRecord& commit : commits) EXPECT_EQ(commit.previous_step, std::exchange(step, commit.step));
      has_more = !commits.empty();
      is_done = true;
    });
    EXPECT_TRUE(cluster.get_simulator().run_until([&] { return is_done; }, 1s));
  }
  return step;
}

TEST(LifecycleTest, RunsAfterItsFirstEpochWithoutWaitingForATick) {
  for (const std::size_t node_count : {3, 5, 12}) {
    ControlCluster cluster({.node_count = node_count, .seed = node_count});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() != Step{}; }, 60s));
    cluster.get_simulator().run_for(cluster.get_node_options().timeouts.tick / 10);
    for (MachineIndex index = 0; index < node_count; ++index)
      EXPECT_EQ(cluster.get_status(index).state, RunState::kRunning) << "node " << index << " of " << node_count;
  }
}

TEST(LifecycleTest, RefusesAJoinerWithAnotherIdentity) {
  ControlCluster cluster({.node_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.get_node_options().run_identity["build"] = "other";
  cluster.start_node(3);
  cluster.get_simulator().run_for(1s);
  EXPECT_THAT(get_exit_reason(cluster, 3), HasSubstr("build is 'test' in the run and 'other' on this node"));
  EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});

  cluster.start_all_nodes();
  cluster.get_simulator().run_for(1s);
  EXPECT_THAT(get_exit_reason(cluster, 1), HasSubstr("build is 'test' in the run and 'other' on this node"));
}

/// Of 5 nodes, 0 and 1 keep running, as members or, if `has_restarted`, as new incarnations.
void stop_run_without_seeds(ControlCluster& cluster, bool has_restarted) {
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.get_simulator().get_fabric().partition({0, 1});
  ASSERT_TRUE(cluster.wait_until_running(3));
  if (has_restarted) cluster.start_nodes({0, 1});
  cluster.get_node(2)->get_control().request_stop("a client requested a stop");
  cluster.get_simulator().run_for(2s);
  for (const MachineIndex index : {2, 3, 4}) cluster.get_machine(index).kill();
  cluster.get_simulator().get_fabric().heal_partition();
  cluster.get_simulator().run_for(30s);
}

TEST(LifecycleTest, SeedsThatMissedAStopHandOverToNodesWithAnUnreadableArchive) {
  ControlCluster cluster({.node_count = 5, .seed_count = 3});
  stop_run_without_seeds(cluster, false);
  cluster.get_node_options().start_sources = {.rank = {.mount_rank = -1}, .archive_read_error = "unreadable archive"};
  cluster.start_nodes({2, 3, 4});
  cluster.get_simulator().run_for(60s);
  for (const MachineIndex index : {2, 3, 4})
    EXPECT_THAT(get_exit_reason(cluster, index), HasSubstr("unreadable archive"));
}

TEST(LifecycleTest, SeedsThatMissedAStopDoNotRefuseAResumeWithOtherOptions) {
  for (const bool has_restarted : {false, true}) {
    SCOPED_TRACE(has_restarted);
    ControlCluster cluster({.node_count = 5, .seed_count = 3});
    ControlOptions& options = cluster.get_node_options();
    options.settings_request.named["keep-last"] = "2";
    stop_run_without_seeds(cluster, has_restarted);
    (has_restarted ? options.settings_request.named["keep-last"] : options.invocation_identity["library"]) = "7";
    cluster.start_nodes({2, 3, 4});
    EXPECT_TRUE(cluster.wait_until_running(3));
    cluster.get_simulator().run_for(10s);
    for (const MachineIndex index : {0, 1})
      EXPECT_THAT(get_exit_reason(cluster, index), HasSubstr(has_restarted ? "--keep-last 7" : "library is '7'"));
  }
}

TEST(LifecycleTest, EndedLogOfAnotherRunDoesNotSupplyTheSettingsOfAResume) {
  ControlCluster other({.node_count = 3, .seed = 1});
  for (int start_index = 0; start_index < 2; ++start_index) {
    other.start_all_nodes();
    ASSERT_TRUE(other.wait_until_running(3));
  }
  other.get_node(0)->get_control().request_stop("a client requested a stop");
  other.get_simulator().run_for(2s);
  ControlCluster cluster({.node_count = 5, .seed = 2, .seed_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.cut_all_power();
  cluster.get_machine(1).get_volume() = other.get_machine(1).get_volume();
  cluster.get_node_options().settings_request.named["keep-last"] = "7";
  cluster.start_nodes({0, 2, 3, 4});
  cluster.get_node_options().settings_request.named["keep-last"] = "2";
  cluster.start_node(1);
  EXPECT_TRUE(cluster.wait_until_running(4));
}

TEST(LifecycleTest, RefusesADiskOfAnotherRun) {
  ControlCluster other({.node_count = 3, .seed = 1});
  ControlCluster cluster({.node_count = 3, .seed = 2});
  for (ControlCluster* each : {&other, &cluster}) {
    each->start_all_nodes();
    ASSERT_TRUE(each->wait_until_running(3));
  }
  cluster.get_simulator().add_machine().get_volume() = other.get_machine(1).get_volume();
  cluster.start_node(3);
  cluster.get_simulator().run_for(2s);
  EXPECT_THAT(get_exit_reason(cluster, 3), HasSubstr("the data directory holds run"));
  EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});
}

TEST(LifecycleTest, FormerNodeOfAMovedDirectoryDoesNotEvictTheNewOne) {
  ControlCluster cluster({.node_count = 5});
  Simulator& simulator = cluster.get_simulator();
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(5));
  cluster.get_machine(4).pause();
  simulator.add_machine().get_volume() = cluster.get_machine(4).get_volume();
  cluster.start_node(5);
  simulator.run_for(15s);
  ASSERT_EQ(cluster.get_status(5).state, RunState::kRunning);
  const Epoch epoch = cluster.get_latest_epoch();
  cluster.get_machine(4).resume();
  simulator.run_for(70s);
  EXPECT_EQ(cluster.get_latest_epoch(), epoch);
  EXPECT_EQ(cluster.get_status(5).state, RunState::kRunning);
  EXPECT_NE(cluster.get_status(4).state, RunState::kRunning);
}

std::map<std::string, Buffer> read_all_files(Machine& machine) {
  std::map<std::string, Buffer> contents;
  for (const auto& [name, file] : machine.get_volume().files) contents[name] = file.read(0, file.get_size_bytes());
  return contents;
}

TEST(LifecycleTest, DisksThatReturnAfterASecondRunWasFoundedAreRefusedAndUnchanged) {
  ControlCluster cluster({.node_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.cut_all_power();
  // The second run has its own ControlCluster, because one ControlCluster checks for a single history.
  ControlCluster second({.node_count = 3, .seed = 1});
  second.start_all_nodes();
  ASSERT_TRUE(second.wait_until_running(3));
  for (MachineIndex index = 0; index < 3; ++index) {
    second.get_simulator().add_machine().get_volume() = cluster.get_machine(index).get_volume();
    second.start_node(3 + index);
  }
  second.get_simulator().run_for(60s);
  for (MachineIndex index = 0; index < 3; ++index) {
    EXPECT_THAT(get_exit_reason(second, 3 + index), HasSubstr("The directory is unchanged"));
    EXPECT_EQ(read_all_files(second.get_machine(3 + index)), read_all_files(cluster.get_machine(index)));
  }
}

/// The step that an offline reader shows without the disks in `lost_indexes`.
Step read_offline_step(ControlCluster& cluster, const std::set<MachineIndex>& lost_indexes) {
  std::vector<StoredRun> runs;
  for (MachineIndex index = 0; index < cluster.get_simulator().get_machine_count(); ++index) {
    VolumeReader disk(cluster.get_machine(index).get_volume());
    const std::optional<StoredRun> run = read_stored_run(disk);
    if (run && !lost_indexes.contains(index)) runs.push_back(*run);
  }
  return runs.empty() ? Step{} : select_latest_run(runs).committed_step;
}

TEST(LifecycleTest, OfflineStepIsTheBaseOfAResumeAndCoversAcknowledgedStepsWithoutAnyTwoDisks) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const std::size_t node_count = 3 + seed % 5;
    ControlCluster cluster({.node_count = node_count, .seed = seed});
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(node_count));
    // An isolated coordinator may append commits that the next term supersedes.
    if (seed % 2 == 1) cluster.get_simulator().get_fabric().partition({cluster.find_coordinator()});
    cluster.get_simulator().run_for(SeededRandom(seed).draw_duration(3s));
    cluster.cut_all_power();
    for (MachineIndex first = 0; first < node_count; ++first) {
      for (MachineIndex second = 0; second < first; ++second) {
        EXPECT_GE(read_offline_step(cluster, {first, second}), cluster.get_acknowledged_step());
      }
    }
    const Step offline_step = read_offline_step(cluster, {});
    cluster.get_simulator().get_fabric().heal_partition();
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(node_count));
    EXPECT_EQ(cluster.get_node(0)->get_view()->get_base_step(), offline_step);
  }
}

TEST(LifecycleTest, ResumesAFinishedRunOnOtherAddressesWithNewSettings) {
  ControlCluster cluster({.node_count = 7, .final_step = Step{50}});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  for (MachineIndex index = 0; index < 7; ++index) {
    EXPECT_EQ(read_stored_commits(get_disk(cluster, index), Step{1}, 100).size(), 50U);
    EXPECT_TRUE(read_stored_run(get_disk(cluster, index)).value_or(StoredRun{}).is_finished);
  }
  cluster.cut_all_power();
  for (MachineIndex index = 0; index < 9; ++index) {
    Machine& machine = cluster.get_simulator().add_machine();
    if (index >= 2) machine.get_volume() = cluster.get_machine(index - 2).get_volume();
  }
  cluster.get_node_options().join_addresses = {cluster.get_machine(7).get_address()};
  cluster.get_node_options().expected_node_count = 9;
  cluster.get_node_options().settings.final_step = Step{80};
  for (MachineIndex index = 7; index < 16; ++index) cluster.start_node(index);
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished, 2s));
  EXPECT_EQ(cluster.get_acknowledged_step(), Step{80});
  EXPECT_EQ(read_history(cluster, 7), Step{80});
}

TEST(LifecycleTest, NodeThatIsEvictedAfterTheFinishRejoins) {
  ControlCluster cluster({.node_count = 3, .final_step = Step{5}});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  for (MachineIndex index = 0; index < 3; ++index) {
    cluster.get_machine(index).pause();
    cluster.get_simulator().run_for(5s);
    cluster.get_machine(index).resume();
    cluster.get_simulator().run_for(10s);
    EXPECT_EQ(cluster.get_machine(index).get_incarnation_count(), 2U);
    ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
    ASSERT_TRUE(cluster.get_node(index)->get_view());
    EXPECT_TRUE(cluster.get_node(index)->get_control().is_log_available());
  }
}

TEST(LifecycleTest, ResumeWithMoreStepsIsNotEndedByANodeThatHasNotExited) {
  ControlCluster cluster({.node_count = 5, .final_step = Step{5}});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  cluster.get_node_options().settings.final_step = Step{10};
  for (MachineIndex index = 0; index < 4; ++index) cluster.start_node(index);
  cluster.get_simulator().run_for(30s);
  EXPECT_EQ(cluster.get_acknowledged_step(), Step{10});
}

TEST(LifecycleTest, NodeThatRestartsAloneSaysThatItsStepMayBeOld) {
  ControlCluster cluster({.node_count = 4, .final_step = Step{500}});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(4));
  cluster.get_simulator().run_for(2s);
  cluster.get_machine(3).kill();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  cluster.cut_all_power();
  cluster.start_node(3);
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(cluster.get_status(3).state, RunState::kPaused);
    EXPECT_THAT(cluster.get_status(3).reason, HasSubstr("the run may be further, or may have ended"));
    cluster.get_simulator().run_for(1s);
  }
}

TEST(LifecycleTest, FailureAndVariablesReachAllNodesAndOnlyVariablesOutliveARestart) {
  ControlCluster cluster({.node_count = 12});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(12));
  ControlPlane& control = cluster.get_node(9)->get_control();
  control.report_pause(cluster.get_latest_epoch(), "disks", "the disks are full");
  ASSERT_TRUE(cluster.wait_until_state(RunState::kPaused));
  EXPECT_EQ(cluster.get_status(3).reason, "the disks are full");
  control.report_failure("a task threw");
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFailed));
  EXPECT_EQ(cluster.get_status(3).reason, "a task threw");
  control.set_variable("void", "value", cluster.get_latest_epoch() + 7);
  for (const char* value : {"first", "", "last"}) control.set_variable("key", value);
  cluster.get_simulator().run_for(1s);

  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(12));
  EXPECT_THAT(cluster.get_node(3)->get_control().get_variables(), testing::ElementsAre(testing::Pair("key", "last")));
}

/// The cluster's own checks fail if a step is lost or committed again.
TEST(LifecycleTest, PowerLossWithTwoEmptyOrStaleDisksLosesNoCommit) {
  for (const std::size_t node_count : {3, 4, 5, 6}) {
    for (std::size_t pair_index = 0; pair_index < node_count * node_count; ++pair_index) {
      ControlCluster cluster({.node_count = node_count, .seed = pair_index});
      cluster.start_all_nodes();
      ASSERT_TRUE(cluster.wait_until_running(node_count));
      Machine& first = cluster.get_machine(pair_index / node_count);
      Machine& second = cluster.get_machine(pair_index % node_count);
      const Volume first_copy = pair_index % 3 == 0 ? Volume{} : first.get_volume();
      const Volume second_copy = pair_index % 3 == 2 ? second.get_volume() : Volume{};
      cluster.get_simulator().run_for(300ms + pair_index * 300us);
      cluster.cut_all_power();
      first.get_volume() = first_copy;
      second.get_volume() = second_copy;
      cluster.start_all_nodes();
      EXPECT_EQ(cluster.recover_if_voters_are_lost(), node_count < 5 && pair_index % 3 == 0 && &first != &second);
      ASSERT_TRUE(cluster.wait_until_running(node_count, 2s)) << node_count << " nodes, pair " << pair_index;
    }
  }
}

TEST(LifecycleTest, RecoverRebuildsTheLogWhenTheVotersAreLost) {
  ControlCluster cluster({.node_count = 8});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(8));
  cluster.get_simulator().run_for(2s);
  std::vector<MachineIndex> survivors = cluster.list_machines(false);
  survivors.push_back(cluster.list_machines(true).front());
  cluster.cut_all_power();
  cluster.get_node_options().expected_node_count = 4;
  for (const MachineIndex index : survivors) cluster.start_node(index);
  cluster.get_simulator().run_for(60s);
  EXPECT_THAT(cluster.get_status(survivors[2]).reason, HasSubstr("run `nudge recover`"));

  run_recover_command(cluster.get_simulator(), cluster.get_machine(survivors[1]));
  cluster.start_node(survivors[1]);
  EXPECT_TRUE(cluster.wait_until_running(4));
}

TEST(LifecycleTest, FoundsARunFromAnArchive) {
  constexpr Step kBaseStep{9000};
  ControlCluster cluster({.node_count = 4, .final_step = kBaseStep + 300});
  const auto read_commits = [&](Step first_step) {
    std::vector<CommitRecord> commits;
    for (Step step = first_step; step <= kBaseStep && commits.size() < 700; step = step + 1)
      commits.push_back({step, step - 1});
    return commits;
  };
  cluster.get_node_options().open_archive = [&] {
    return ArchivedRun{{{"build", "test"}}, kBaseStep, {{"key", "value"}}, read_commits};
  };
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  EXPECT_EQ(cluster.get_node(3)->get_view()->get_base_step(), kBaseStep);
  EXPECT_EQ(cluster.get_node(3)->get_control().get_variables().size(), 1U);
  EXPECT_EQ(read_history(cluster, 3), kBaseStep + 300);
}

TEST(LifecycleTest, CompletesTheHistoryAfterAnInterruptedImport) {
  constexpr Step kBaseStep{100};
  ControlCluster cluster({.node_count = 3, .final_step = kBaseStep + 3000});
  Step first_readable_step{90};
  const auto read_commits = [&](Step first_step) {
    if (first_step < first_readable_step) throw Error("the archive does not answer");
    return std::vector<CommitRecord>{{first_step, first_step - 1}};
  };
  cluster.get_node_options().open_archive = [&] {
    return ArchivedRun{{{"build", "test"}}, kBaseStep, {}, read_commits};
  };
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  cluster.cut_all_power();
  first_readable_step = {};
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  EXPECT_EQ(read_history(cluster, 2), kBaseStep + 3000);
}

TEST(LifecycleTest, AnyMemberThatCanReadTheArchiveCompletesTheHistory) {
  constexpr Step kBaseStep{100};
  for (MachineIndex reader_index = 0; reader_index < 3; ++reader_index) {
    SCOPED_TRACE(reader_index);
    ControlCluster cluster({.node_count = 3, .final_step = kBaseStep + 3000});
    bool is_mount_repaired = false;
    for (MachineIndex index = 0; index < 3; ++index) {
      const auto read_commits = [&, index](Step first_step) {
        if (first_step < Step{90} && !(is_mount_repaired && index == reader_index))
          throw Error("the archive does not answer");
        return std::vector<CommitRecord>{{first_step, first_step - 1}};
      };
      cluster.get_node_options().open_archive = [=] {
        return ArchivedRun{{{"build", "test"}}, kBaseStep, {}, read_commits};
      };
      cluster.start_node(index);
    }
    ASSERT_TRUE(cluster.wait_until_running(3));
    is_mount_repaired = true;
    cluster.get_simulator().run_for(90s);
    EXPECT_EQ(read_history(cluster, (reader_index + 1) % 3), kBaseStep + 3000);
  }
}

TEST(LifecycleTest, LogStaysSmallAndHistoryIsCopiedAndRepaired) {
  constexpr Step kFinalStep{30'000};
  ControlCluster cluster({.node_count = 3, .step_interval = 500us, .final_step = kFinalStep});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
  EXPECT_LT(cluster.get_machine(1).get_volume().files.at("control.log").get_size_bytes(), 1U << 20U);
  cluster.start_node(3);
  cluster.get_simulator().run_for(3s);
  EXPECT_EQ(read_history(cluster, 3), kFinalStep);

  cluster.get_machine(2).get_volume().files.begin()->second.corrupt_byte(1000);
  EXPECT_LT(read_history(cluster, 2), kFinalStep);
  cluster.get_simulator().run_for(3s);
  EXPECT_EQ(read_history(cluster, 2), kFinalStep);
}

TEST(LifecycleTest, VotersSpanFailureDomains) {
  ControlCluster cluster({.node_count = 6});
  for (MachineIndex index = 0; index < 10; ++index)
    cluster.set_failure_domain(index, index < 6 ? "rack" : std::to_string(index));
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(6));
  for (MachineIndex index = 6; index < 10; ++index) cluster.start_node(index);
  ASSERT_TRUE(cluster.wait_until_running(10));
  cluster.get_simulator().run_for(1s);
  for (MachineIndex index = 0; index < 6; ++index) cluster.get_machine(index).cut_power();
  EXPECT_TRUE(cluster.wait_until_running(4));
}

TEST(LifecycleTest, LargeClusterHasFewLinksPerNodeAndSurvivesAMassFailure) {
  constexpr std::size_t kNodeCount = 1000;
  ControlCluster cluster(
      {.node_count = kNodeCount, .step_interval = 500ms, .profile = get_hardware_profile("slow"), .seed_count = 2});
  for (const Epoch epoch : {Epoch{1}, Epoch{2}}) {
    cluster.cut_all_power();
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(kNodeCount, 30s));
    EXPECT_EQ(cluster.get_latest_epoch(), epoch);
    for (MachineIndex index = 0; index < kNodeCount; ++index) {
      ASSERT_LT(cluster.get_machine(index).get_platform().network.get_peer_count(), 100U);
      ASSERT_EQ(cluster.get_node(index)->get_view(), cluster.get_node(0)->get_view());
    }
    cluster.get_simulator().run_for(1s);
  }
  for (MachineIndex index = 0; index < kNodeCount; index += 10) cluster.get_machine(index).cut_power();
  EXPECT_TRUE(cluster.wait_until_running(kNodeCount - kNodeCount / 10, 20s));
}

}  // namespace
}  // namespace nudge
