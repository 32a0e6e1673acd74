// Archives that are unmounted, read-only, replaced or damaged while the nodes use them.
#include "archive/archive_format.h"
#include "archive/archive_validator.h"
#include "base/history_gap.h"
#include "consensus/stored_settings.h"
#include "simulator/volume_reader.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Keeps every 4th step.
class ArchivingCluster : public StorageCluster {
 public:
  explicit ArchivingCluster(std::uint64_t keep_last = 1, std::size_t node_count = 5)
      : StorageCluster(node_count, {.patch_count = 7, .static_chunk_count = 8},
                       {.keep_last = keep_last, .keep_every = 4}, true),
        machine_count_(node_count) {}

  void set_all_mounts(MountState state) {
    for (std::size_t index = 0; index < machine_count_; ++index) get_machine(index).set_mount_state(state);
  }
  void commit_and_wait(std::uint64_t step_count, Duration duration = 10s) {
    ASSERT_TRUE(commit_steps(step_count));
    get_simulator().run_for(duration);
  }
  void resume_run(bool is_new_invocation = true) {
    for (std::size_t index = 0; index < machine_count_; ++index) restart_node(index);
    update_log([&](SharedLog& log) {
      log.state = RunState::kRunning;
      if (is_new_invocation) log.variables.erase(kSeenArchiveVariable.key);
    });
    start_epoch();
  }
  /// Also finishes the run, which must succeed.
  void expect_archived_steps(const std::vector<Step>& steps) {
    ASSERT_TRUE(finish_run());
    EXPECT_EQ(get_log().failure, "");
    ASSERT_EQ(list_archived_steps(reader), steps);
    for (const Step step : steps) EXPECT_EQ(export_from_disks({&reader}, step), get_expected_export(step));
  }
  [[nodiscard]] std::vector<std::string> list_warnings() const {
    return list_archive_warnings(parse_archive_state(get_log().variables));
  }
  [[nodiscard]] auto find_first_part(Step step) {
    return volume.files.lower_bound(format_step_directory_name(step) + "/");
  }

  Volume& volume = get_simulator().get_archive();
  VolumeReader reader{volume};

 private:
  std::size_t machine_count_;
};

TEST(ArchiveFault, NothingIsWrittenToAnEmptyMountPoint) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  cluster.set_all_mounts(MountState::kUnmounted);
  cluster.commit_and_wait(8);
  EXPECT_THAT(cluster.get_simulator().get_archive_mount_point().files, IsEmpty());
  EXPECT_THAT(cluster.list_warnings(), ElementsAre(testing::ContainsRegex("cannot archive step 8.*mounted.*step 12")));
  cluster.set_all_mounts(MountState::kMounted);
  cluster.expect_archived_steps({{4}, {8}, {12}, {13}});
  EXPECT_THAT(cluster.list_warnings(), IsEmpty());
}

TEST(ArchiveFault, RestartWithinAnInvocationWritesNothingToAnEmptyMountPoint) {
  ArchivingCluster cluster;
  cluster.update_log([](SharedLog& log) { kSettingVariables[kArchiveSetting].set_value(log.variables, "/archive"); });
  cluster.commit_and_wait(5);
  cluster.set_all_mounts(MountState::kUnmounted);
  cluster.resume_run(false);
  cluster.commit_and_wait(4);
  EXPECT_THAT(cluster.get_simulator().get_archive_mount_point().files, IsEmpty());
  cluster.update_log([](SharedLog& log) { kSettingVariables[kArchiveSetting].set_value(log.variables, "/other"); });
  cluster.resume_run(false);
  cluster.commit_and_wait(1);
  EXPECT_THAT(cluster.list_warnings(), Contains(HasSubstr(kUnconfirmedArchiveName)));
}

TEST(ArchiveFault, ResumeOnAnEmptyMountPointDeletesNoKeptStep) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  ASSERT_TRUE(cluster.finish_run());
  cluster.set_all_mounts(MountState::kUnmounted);
  cluster.resume_run();
  cluster.commit_and_wait(8);
  EXPECT_THAT(cluster.list_warnings(), Contains(HasSubstr(kUnconfirmedArchiveName)));
  cluster.set_all_mounts(MountState::kMounted);
  cluster.expect_archived_steps({{4}, {5}, {8}, {12}, {13}});
  EXPECT_THAT(cluster.list_warnings(), IsEmpty());
}

TEST(ArchiveFault, StrayStepInTheMountPointDoesNotMakeItTheArchive) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  auto& stray_files = cluster.get_simulator().get_archive_mount_point().files;
  stray_files = cluster.volume.files;
  stray_files.erase(kArchiveIdentityName);
  cluster.set_all_mounts(MountState::kUnmounted);
  cluster.commit_and_wait(4);
  cluster.resume_run();
  cluster.commit_and_wait(4);
  cluster.set_all_mounts(MountState::kMounted);
  cluster.expect_archived_steps({{4}, {8}, {12}, {13}});
}

TEST(ArchiveFault, StaleCopyThatIsMountedForAWhileReleasesNoStep) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  auto other_files = cluster.volume.files;
  cluster.commit_and_wait(4);
  std::swap(cluster.volume.files, other_files);
  cluster.commit_and_wait(8);
  std::swap(cluster.volume.files, other_files);
  cluster.expect_archived_steps({{4}, {8}, {12}, {16}, {17}});
}

TEST(ArchiveFault, SecondStaleCopyIsNotConfirmedByTheMarkOfTheFirst) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  const auto backup = cluster.volume.files;
  cluster.commit_and_wait(4);
  const auto real_files = std::exchange(cluster.volume.files, backup);
  cluster.commit_and_wait(4);
  cluster.volume.files = backup;
  cluster.commit_and_wait(4);
  cluster.volume.files = real_files;
  cluster.expect_archived_steps({{4}, {8}, {12}, {16}, {17}});
}

TEST(ArchiveFault, StaleCopyThatReturnsWithTheNewestReleasedStepStaysUnconfirmed) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  auto other_files = cluster.volume.files;
  cluster.commit_and_wait(4);
  // Stale, real, stale and real again. Both directories have step 12 when the real one releases it.
  for (const std::uint64_t step_count : {4, 1, 3, 0}) {
    std::swap(cluster.volume.files, other_files);
    cluster.resume_run();
    cluster.commit_and_wait(step_count);
  }
  cluster.expect_archived_steps({{4}, {8}, {12}, {16}, {17}});
}

TEST(ArchiveFault, RestoredBackupReceivesThePeriodicAndEndStepsThatTheNodesHold) {
  ArchivingCluster cluster(8);
  cluster.commit_and_wait(5);
  const auto backup = cluster.volume.files;
  cluster.commit_and_wait(5);
  ASSERT_TRUE(cluster.finish_run());
  cluster.volume.files = backup;
  cluster.set_all_mounts(MountState::kReadOnly);
  cluster.resume_run();
  cluster.commit_and_wait(9);
  EXPECT_FALSE(parse_retention_state(cluster.get_log().variables).is_dropped({10}));
  cluster.set_all_mounts(MountState::kMounted);
  cluster.expect_archived_steps({{4}, {8}, {10}, {12}, {16}, {19}});
  EXPECT_THAT(cluster.list_warnings(), IsEmpty());
  EXPECT_EQ(cluster.verify_step({8}).min_copies, 0);
}

TEST(ArchiveFault, LostStepsAreNamedAndTheNodesKeepLaterOnesUntilTheDirectoryIsConfirmed) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  const auto backup = cluster.volume.files;
  cluster.commit_and_wait(8);
  cluster.volume.files = backup;
  cluster.commit_and_wait(4);
  EXPECT_THAT(cluster.list_warnings(), Contains(HasSubstr("lacks the kept steps 8, 12,")));
  EXPECT_EQ(cluster.verify_step({16}).min_copies, 3);
  ASSERT_EQ(cluster.volume.files.erase(kUnconfirmedArchiveName), 1);
  cluster.commit_and_wait(0);
  EXPECT_EQ(cluster.verify_step({16}).min_copies, 0);
  EXPECT_THAT(cluster.list_warnings(), ElementsAre(HasSubstr("lacks the kept steps 8, 12,")));
}

TEST(ArchiveFault, DirectoryStaysUnconfirmedAfterAResume) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(5);
  const auto backup = cluster.volume.files;
  cluster.commit_and_wait(8);
  cluster.volume.files = backup;
  cluster.commit_and_wait(4);
  cluster.resume_run();
  cluster.commit_and_wait(4);
  EXPECT_THAT(cluster.list_warnings(), Contains(HasSubstr(kUnconfirmedArchiveName)));
  EXPECT_EQ(cluster.verify_step({16}).min_copies, 3);
}

TEST(ArchiveFault, MountPointWithACorruptIdentityStaysUnconfirmed) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(1);
  // The mount point and then the real archive receive step 4, which the real one releases.
  for (const MountState state : {MountState::kUnmounted, MountState::kMounted}) {
    cluster.set_all_mounts(state);
    cluster.resume_run();
    cluster.commit_and_wait(3);
  }
  cluster.get_simulator().get_archive_mount_point().files.at(kArchiveIdentityName).corrupt_byte(40);
  cluster.set_all_mounts(MountState::kUnmounted);
  cluster.resume_run();
  cluster.commit_and_wait(2);
  EXPECT_THAT(cluster.list_warnings(), Contains(HasSubstr(kUnconfirmedArchiveName)));
  cluster.set_all_mounts(MountState::kMounted);
  cluster.expect_archived_steps({{4}, {8}, {9}});
}

TEST(ArchiveFault, DirectoryThatHalfOfTheNodesSeeIsNotTheArchive) {
  ArchivingCluster cluster(1, 4);
  for (const std::size_t index : {0, 1}) cluster.get_machine(index).set_mount_state(MountState::kUnmounted);
  cluster.commit_and_wait(9);
  EXPECT_THAT(cluster.list_warnings(), Contains(HasSubstr("mounted on all nodes")));
  EXPECT_EQ(cluster.verify_step({4}).min_copies, 3);
  cluster.set_all_mounts(MountState::kMounted);
  cluster.expect_archived_steps({{4}, {8}, {9}});
}

TEST(ArchiveFault, AuditNamesAnOldStepThatLacksOnePart) {
  ArchivingCluster cluster(1, 3);
  cluster.commit_and_wait(101);
  cluster.volume.files.erase(cluster.find_first_part({8}));
  cluster.commit_and_wait(0, 15s);
  EXPECT_THAT(cluster.list_warnings(), ElementsAre(HasSubstr("lacks the kept step 8,")));
}

TEST(ArchiveFault, ReleasedStepThatTheNodesStillHoldIsWrittenAgain) {
  ArchivingCluster cluster;
  cluster.update_log([](SharedLog& log) {
    log.variables[kRetentionVariable.key] = format_retention_state({.pinned = {StepSeries{{4}, {4}}}});
  });
  cluster.commit_and_wait(5);
  ASSERT_EQ(parse_retention_state(cluster.get_log().variables).archived, Step{4});
  cluster.volume.files.erase(format_manifest_name({4}));
  cluster.expect_archived_steps({{4}, {5}});
  EXPECT_THAT(cluster.list_warnings(), IsEmpty());
}

TEST(ArchiveFault, StepThatIsCorruptedBeforeItsReleaseIsWrittenAgain) {
  ArchivingCluster cluster(6);
  cluster.commit_and_wait(5);
  cluster.find_first_part({4})->second.corrupt_byte(kBatchHeaderBytes + 1);
  cluster.commit_and_wait(6);
  EXPECT_EQ(cluster.verify_step({4}).min_copies, 0);
  cluster.expect_archived_steps({{4}, {8}, {11}});
}

TEST(ArchiveFault, OtherReplicasWriteForAnyTwoBadMounts) {
  for (const MountState state : {MountState::kReadOnly, MountState::kUnmounted}) {
    for (std::size_t first_index = 0; first_index < 5; ++first_index) {
      for (const std::uint64_t healthy_step_count : {0, 5}) {
        SCOPED_TRACE(
            fmt::format("state {}, node {}, after step {}", static_cast<int>(state), first_index, healthy_step_count));
        ArchivingCluster cluster;
        ASSERT_TRUE(cluster.commit_steps(healthy_step_count));
        for (const std::size_t index : {first_index, (first_index + 1) % 5})
          cluster.get_machine(index).set_mount_state(state);
        cluster.commit_and_wait(9 - healthy_step_count);
        EXPECT_THAT(cluster.list_warnings(), ElementsAre(HasSubstr(cluster.get_machine(first_index).get_name())));
        cluster.expect_archived_steps({{4}, {8}, {9}});
      }
    }
  }
}

TEST(ArchiveFault, OutageAtTheEndIsRetriedUntilTheDeadline) {
  for (const MountState state : {MountState::kReadOnly, MountState::kUnmounted}) {
    ArchivingCluster cluster;
    cluster.commit_and_wait(3);
    cluster.set_all_mounts(state);
    cluster.get_storage(0).set_archive_deadline(cluster.get_machine(0).get_platform().clock.get_time() + 100s);
    cluster.get_simulator().schedule(95s, [&] { cluster.set_all_mounts(MountState::kMounted); });
    cluster.expect_archived_steps({{3}});
  }
}

TEST(ArchiveFault, ReleaseOfOneKeptStepLeavesNoCorruptCopyOfTheNext) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(3);
  cluster.set_all_mounts(MountState::kReadOnly);
  cluster.commit_and_wait(4);
  cluster.set_all_mounts(MountState::kMounted);
  cluster.commit_and_wait(0);
  ASSERT_EQ(cluster.verify_step({4}).min_copies, 0);
  cluster.commit_and_wait(1);
  EXPECT_EQ(cluster.verify_step({8}).corrupt_copy_count, 0);
}

TEST(ArchiveFault, OneCorruptManifestLosesNoCommitAndTwoLeaveAGap) {
  ArchivingCluster cluster;
  cluster.commit_and_wait(16);
  cluster.volume.files[format_manifest_name({4})].corrupt_byte(100);
  std::vector<CommitRecord> commits = find_archived_run(cluster.reader).value_or(ArchivedRun{}).read_commits({1});
  EXPECT_EQ(commits.front().digest, cluster.get_commit({1}).digest);

  cluster.volume.files.erase(format_manifest_name({8}));
  commits = find_archived_run(cluster.reader).value_or(ArchivedRun{}).read_commits({1});
  ASSERT_TRUE(is_history_gap(commits.front()));
  EXPECT_THAT(describe_history_gap(commits.front()), HasSubstr("steps 1 to 4"));
  EXPECT_EQ(commits.at(1).digest, cluster.get_commit({5}).digest);
}

TEST(ArchiveFault, StepsThatTheFirstReleaseCalledArchivedStayUntilTheyAreReadBack) {
  const Variables variables{{kRetentionVariable.key, R"({"horizon":5,"archived":10,"periods":[[1,4]]})"}};
  const Retention retention({.keep_last = 5, .keep_every = 4}, variables, {30});
  EXPECT_FALSE(retention.is_saved({4}));
  EXPECT_TRUE(retention.is_saved({8}));
  EXPECT_FALSE(retention.is_saved({9}));
  EXPECT_TRUE(retention.is_saved({10}));
}

TEST(StepSet, AgreesWithASortedList) {
  const std::vector<Step> steps{{4}, {8}, {12}, {13}, {16}, {20}, {24}, {25}, {26}};
  const StepSet set(steps);
  for (Step step; step < Step{30}; ++step.value) {
    const auto next = std::ranges::upper_bound(steps, step);
    EXPECT_EQ(set.find_floor(step), next == steps.begin() ? Step{} : next[-1]);
    EXPECT_EQ(set.find_successor(step), next == steps.end() ? Step{} : *next);
    StepSet prefix = set;
    prefix.erase_after(step);
    EXPECT_EQ(prefix.list_steps(), std::vector(steps.begin(), next));
    EXPECT_EQ(prefix.count_steps(), next - steps.begin());
  }
}

TEST(SlowArchive, AuditsStarveNeitherWritesNorTheExit) {
  StorageCluster cluster(3, {.patch_count = 3}, {.keep_last = 1, .keep_every = 1}, true);
  ASSERT_TRUE(cluster.commit_steps(20));
  Simulator& simulator = cluster.get_simulator();
  simulator.run_for(20s);
  // The reads of an audit take longer than the interval of the probes.
  Volume& archive = simulator.get_archive();
  archive.slowdown = to_seconds(2s) / to_seconds(HardwareProfile{}.read_latency);
  archive.intercept_read = [&, slowdown = archive.slowdown](const std::string& name, std::uint64_t) {
    if (const std::optional<Step> step = parse_manifest_name(name)) archive.slowdown = *step <= Step{20} ? slowdown : 1;
    return std::error_code();
  };
  simulator.run_for(60s);
  ASSERT_TRUE(cluster.commit_steps(1));
  EXPECT_TRUE(simulator.run_until([&] { return archive.files.contains(format_manifest_name({21})); }, 300s));
  EXPECT_TRUE(cluster.finish_run());
}

}  // namespace
}  // namespace nudge
