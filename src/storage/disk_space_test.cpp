// Failures leave room for the next commit, and no file that nothing needs.
#include <gtest/gtest.h>

#include "storage/segment_format.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

std::uint64_t count_segment_bytes(StorageCluster& cluster, std::size_t machine_index) {
  std::uint64_t size_bytes = 0;
  for (const auto& [name, file] : cluster.get_machine(machine_index).get_volume().files)
    size_bytes += is_segment_name(name) ? file.get_size_bytes() : 0;
  return size_bytes;
}

TEST(DiskSpace, KeptStepStoresUnchangedChunksCompressed) {
  constexpr PatchLayout kLayout{.patch_count = 3, .static_chunk_count = 64, .is_compressed = true};
  StorageCluster cluster(3, kLayout, {.keep_last = 8, .keep_every = 3});
  ASSERT_TRUE(cluster.commit_steps(1));
  const std::uint64_t first_step_bytes = cluster.count_used_bytes();
  ASSERT_TRUE(cluster.commit_steps(2));
  EXPECT_LT(cluster.count_used_bytes(), first_step_bytes * 9 / 4);
  EXPECT_EQ(cluster.export_from_cluster({3}, 0), cluster.get_expected_export({3}));
}

TEST(DiskSpace, KeptStepsDoNotRepeatTheUnchangedChunks) {
  const auto count_written_bytes = [](std::uint64_t keep_last) {
    StorageCluster cluster(3, {.patch_count = 3, .static_chunk_count = 32}, {.keep_last = keep_last, .keep_every = 4});
    std::uint64_t size_bytes = 0;
    cluster.get_machine(0).get_volume().intercept_write = [&](const std::string&, std::uint64_t, BufferChain& data) {
      size_bytes += get_size_bytes(data);
      return std::error_code();
    };
    for (int step = 1; step <= 17; ++step) {
      EXPECT_TRUE(cluster.commit_steps(1));
      // Retention deletes what it may before the next step.
      cluster.get_simulator().run_for(2s);
    }
    EXPECT_EQ(cluster.export_from_cluster({17}, 0), cluster.get_expected_export({17}));
    return size_bytes;
  };
  EXPECT_LT(count_written_bytes(1), count_written_bytes(8) * 5 / 4);
}

TEST(DiskSpace, RestartsWithinOneStepLeaveOneCopyOfIt) {
  for (const std::size_t restarted_count : {1, 3}) {
    StorageCluster cluster(3, {.rewritten_bytes = 100'000}, {.keep_last = 1});
    ASSERT_TRUE(cluster.commit_steps(1));
    const std::uint64_t step_bytes = count_segment_bytes(cluster, 0);
    // The records are synced, but the step does not commit.
    cluster.update_log([](SharedLog& log) { log.are_commits_held = true; });
    for (int round = 0; round < 4; ++round) {
      for (std::size_t index = 0; index < restarted_count; ++index) {
        cluster.get_machine(index).kill();
        cluster.restart_node(index);
      }
      cluster.start_epoch();
      cluster.compute_step({2});
      cluster.get_simulator().run_for(2s);
      for (std::size_t index = 0; index < 3; ++index) {
        EXPECT_GT(count_segment_bytes(cluster, index), step_bytes * 3 / 2);
        EXPECT_LT(count_segment_bytes(cluster, index), step_bytes * 21 / 10) << "round " << round;
      }
    }
    cluster.update_log([](SharedLog& log) { log.are_commits_held = false; });
    cluster.start_epoch();
    ASSERT_TRUE(cluster.wait_for_commit({2}));
    EXPECT_EQ(cluster.verify_step({2}).min_copies, 3);
  }
}

TEST(DiskSpace, RepairedCopyIsDeletedWithItsSteps) {
  StorageCluster cluster(4, {.rewritten_bytes = 100'000}, {.keep_last = 1});
  ASSERT_TRUE(cluster.commit_steps(2));
  const std::string name = format_segment_name({cluster.get_machine(3).get_platform().process.get_node_id(), 1});
  cluster.get_machine(3).kill();
  cluster.start_epoch();
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_simulator().run_for(3s);
  for (std::size_t index = 0; index < 3; ++index)
    EXPECT_FALSE(cluster.get_machine(index).get_volume().files.contains(name));
}

TEST(DiskSpace, RepairLeavesRoomForTheNextCommit) {
  // A step changes a quarter of the state of 20 MiB.
  constexpr PatchLayout kLayout{.patch_count = 20, .rewritten_bytes = 192 << 10, .static_chunk_count = 13};
  StorageCluster cluster(5, kLayout, {.keep_last = 1});
  ASSERT_TRUE(cluster.commit_steps(9));
  for (std::size_t index = 0; index < 3; ++index) cluster.get_machine(index).get_volume().capacity_bytes = 80 << 20;
  for (const std::size_t index : {3, 4}) cluster.get_machine(index).kill();
  cluster.start_epoch();
  cluster.get_simulator().run_for(20s);
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_simulator().run_for(2s);
  ASSERT_TRUE(cluster.commit_steps(2));
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
}

TEST(DiskSpace, ReusedFileWithoutItsOwnBatchIsDeleted) {
  StorageCluster cluster(3);
  ASSERT_TRUE(cluster.commit_steps(2));
  cluster.get_machine(1).kill();
  auto& files = cluster.get_machine(1).get_volume().files;
  const SimulatedFile former_file =
      std::ranges::find_if(files, [](const auto& file) { return is_segment_name(file.first); })->second;
  const std::string reused_name = format_segment_name({{0xabc}, 7});
  files[reused_name] = files["notes.segment"] = former_file;
  cluster.restart_node(1);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(1));
  EXPECT_FALSE(files.contains(reused_name));
  EXPECT_TRUE(files.contains("notes.segment"));
}

}  // namespace
}  // namespace nudge
