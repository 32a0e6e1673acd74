// Which steps --archive-interval keeps, and which ones the nodes release, across restarts and losses.
#include "archive/archive_format.h"
#include "consensus/stored_settings.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReleaseNodeCount = 3;

/// Commits one step per second.
void commit_slowly(StorageCluster& cluster, std::uint64_t step_count) {
  for (std::uint64_t index = 0; index < step_count; ++index) {
    ASSERT_TRUE(cluster.commit_steps(1));
    cluster.get_simulator().run_for(1s);
  }
}

void set_archive_interval(StorageCluster& cluster, const std::string& seconds) {
  cluster.update_log(
      [&](SharedLog& log) { kSettingVariables[kArchiveIntervalSetting].set_value(log.variables, seconds); });
}

void restart_first_nodes(StorageCluster& cluster, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) cluster.restart_node(index);
  cluster.start_epoch();
}

/// Commits step 4 of a run that keeps every 4th, and loses its records before the archive has them.
void lose_first_kept_step(StorageCluster& cluster) {
  cluster.get_simulator().get_archive().is_failing = true;
  commit_slowly(cluster, 4);
  for (std::size_t index = 0; index < kReleaseNodeCount; ++index) {
    cluster.get_machine(index).kill();
    std::erase_if(cluster.get_machine(index).get_volume().files,
                  [](const auto& file) { return is_segment_name(file.first); });
  }
  cluster.get_simulator().get_archive().is_failing = false;
  restart_first_nodes(cluster, kReleaseNodeCount);
}

TEST(ArchiveInterval, BoundsTheUnarchivedStepsAcrossRestarts) {
  for (const std::size_t restarted_count : {std::size_t{1}, kReleaseNodeCount}) {
    StorageCluster cluster(kReleaseNodeCount, {.patch_count = 3}, {.keep_last = 2}, true);
    set_archive_interval(cluster, "12");
    for (std::uint64_t step = 8; step <= 32; step += 8) {
      commit_slowly(cluster, 8);
      const std::vector<Step> steps = list_archived_steps(cluster.get_archive());
      EXPECT_LE(step - (steps.empty() ? 0 : steps.back().value), 13) << restarted_count;
      restart_first_nodes(cluster, restarted_count);
    }
  }
}

TEST(ArchiveInterval, KeepsNoFurtherStepPerEpochWhileTheArchiveFails) {
  StorageCluster cluster(kReleaseNodeCount, {.patch_count = 3}, {.keep_last = 2}, true);
  set_archive_interval(cluster, "1");
  cluster.get_simulator().get_archive().is_failing = true;
  for (int epoch_count = 0; epoch_count < 5; ++epoch_count) {
    commit_slowly(cluster, 3);
    cluster.start_epoch();
  }
  EXPECT_EQ(parse_retention_state(cluster.get_log().variables).end_steps.size(), 1);
}

TEST(ArchiveInterval, ContinuesAfterAKeptStepIsLost) {
  StorageCluster cluster(kReleaseNodeCount, {.patch_count = 3}, {.keep_last = 1, .keep_every = 4}, true);
  lose_first_kept_step(cluster);
  set_archive_interval(cluster, "1");
  cluster.get_simulator().run_for(10s);
  commit_slowly(cluster, 3);
  EXPECT_THAT(list_archived_steps(cluster.get_archive()), testing::Not(testing::IsEmpty()));
}

TEST(ArchiveRelease, LostStepHoldsBackNoLaterOne) {
  StorageCluster cluster(kReleaseNodeCount, {.patch_count = 3}, {.keep_last = 1, .keep_every = 4}, true);
  lose_first_kept_step(cluster);
  for (int epoch_count = 0; epoch_count < 2; ++epoch_count) {
    commit_slowly(cluster, 9);
    cluster.get_simulator().run_for(20s);
    const RetentionState retention = parse_retention_state(cluster.get_log().variables);
    EXPECT_FALSE(retention.is_dropped({4}));
    EXPECT_EQ(cluster.verify_step({12}).min_copies, 0);
    EXPECT_EQ(cluster.export_from_disks({&cluster.get_archive()}, {12}), cluster.get_expected_export({12}));
    EXPECT_THAT(list_archive_warnings(parse_archive_state(cluster.get_log().variables)),
                testing::ElementsAre(testing::HasSubstr("cannot archive step 4")));
    cluster.start_epoch();
  }
}

}  // namespace
}  // namespace nudge
