// Copies that are sent before their step is finished.
#include <gtest/gtest.h>

#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Node 0 has written the only record of step 2, which takes several fragments. Only node 2 is busy.
class EarlyCopyTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kRecordBytes = 4 << 20;

  EarlyCopyTest() {
    EXPECT_TRUE(cluster.commit_steps(1));
    cluster.get_storage(0).write_record(cluster.create_record({2}, 0));
    for (const std::size_t index : {0, 1}) cluster.get_storage(index).set_idle(true);
    EXPECT_TRUE(wait_for_copy(1));
  }

  bool has_copy(std::size_t index) {
    return std::ranges::any_of(cluster.get_machine(index).get_volume().files,
                               [](const auto& file) { return file.second.get_size_bytes() > 2 * kRecordBytes; });
  }

  /// Two such waits are shorter than the time for which batches are held.
  bool wait_for_copy(std::size_t index) {
    return cluster.get_simulator().run_until([=, this] { return has_copy(index); }, 240ms);
  }

  void expect_commit() {
    cluster.get_storage(0).finish_step({2}, {}, std::vector<ReductionResult>{});
    ASSERT_TRUE(cluster.wait_for_commit({2}, 200ms));
    EXPECT_EQ(cluster.verify_step({2}).min_copies, 3);
  }

  StorageCluster cluster{
      3, {.patch_count = 1, .rewritten_bytes = kRecordBytes}, {}, false, get_hardware_profile("slow")};
};

TEST_F(EarlyCopyTest, BusyReplicaGetsItsCopyWhenTheStepIsFinished) {
  EXPECT_FALSE(wait_for_copy(2));
  EXPECT_EQ(cluster.get_log().commits.size(), 1);
  expect_commit();
}

TEST_F(EarlyCopyTest, ReplicaGetsItsCopyOnceItIsIdle) {
  cluster.get_storage(2).set_idle(true);
  EXPECT_TRUE(wait_for_copy(2));
  EXPECT_EQ(cluster.get_log().commits.size(), 1);
  expect_commit();
}

TEST_F(EarlyCopyTest, NewEpochDiscardsTheFragments) {
  cluster.start_epoch();
  expect_commit();
}

}  // namespace
}  // namespace nudge
