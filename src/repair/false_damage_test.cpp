// Slow reads and failed writes, after which intact steps could look lost or corrupt.
#include "storage/disk_forecast.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Each record takes two batches, which are sent together.
constexpr PatchLayout kLargeRecordLayout{.patch_count = 1, .rewritten_bytes = 3 * kBatchTargetBytes / 2};

TEST(FalseDamage, SlowDisksListAllRecordsOfAStepThatIsStoredTwice) {
  StorageCluster cluster(3, {.patch_count = 90, .rewritten_bytes = kBatchTargetBytes});
  ASSERT_TRUE(cluster.commit_steps(1));
  // Node 1 appends its records to the segment of step 1, and dies before the last node has computed its own.
  for (std::uint64_t index = 1; index < 90; index += 3)
    cluster.get_storage(1).write_record(cluster.create_record({2}, index));
  ASSERT_FALSE(cluster.wait_for_commit({2}, 5s));
  cluster.restart_node(1);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(1));
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.restart_node(index);
    cluster.get_machine(index).get_volume().slowdown = 2000;
  }
  cluster.start_epoch();
  const Duration start_time = cluster.get_simulator().get_time();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_redundancy().has_value(); }, 10min));
  EXPECT_GT(cluster.get_simulator().get_time() - start_time, 5s);
  EXPECT_EQ(cluster.get_redundancy().value_or(Redundancy{}).min_copies, 3);
}

void expect_no_corrupt_copy(StorageCluster& cluster) {
  ASSERT_TRUE(cluster.commit_steps(2));
  ASSERT_TRUE(cluster.finish_run());
  for (const CommitRecord& commit : cluster.get_log().commits) {
    const StepVerification verification = cluster.verify_step(commit.step);
    EXPECT_EQ(verification.min_copies, 3);
    EXPECT_EQ(verification.corrupt_copy_count, 0);
  }
}

TEST(FalseDamage, DiskThatFillsKeepsNoRecordWithoutItsChunks) {
  StorageCluster cluster(4, kLargeRecordLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  Volume& volume = cluster.get_machine(0).get_volume();
  // The last batch of a record is the smallest.
  volume.capacity_bytes = volume.get_used_bytes() + kReservedDiskBytes + 3 * kBatchTargetBytes / 4;
  expect_no_corrupt_copy(cluster);
}

TEST(FalseDamage, FailedWriteLeavesNoRecordWithoutItsChunks) {
  for (const std::uint64_t former_step_count : {0, 1}) {
    StorageCluster cluster(4, kLargeRecordLayout);
    ASSERT_TRUE(cluster.commit_steps(former_step_count));
    cluster.get_machine(0).get_volume().intercept_write = [has_failed = false](const std::string& name, std::uint64_t,
                                                                               BufferChain&) mutable {
      const bool fails = is_segment_name(name) && !std::exchange(has_failed, true);
      return fails ? std::make_error_code(std::errc::no_space_on_device) : std::error_code();
    };
    expect_no_corrupt_copy(cluster);
  }
}

}  // namespace
}  // namespace nudge
