#include <gtest/gtest.h>

#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

TEST(IdleFlusherTest, SendsCopiesOnlyOnceTheWriterAndBothReplicasWait) {
  StorageCluster cluster(3);
  ASSERT_TRUE(cluster.commit_steps(1));
  const auto await_reductions = [&](std::size_t index) {
    cluster.get_storage(index).await_reductions(Step{2});
    cluster.get_simulator().run_for(std::chrono::milliseconds(100));
    return cluster.count_used_bytes();
  };
  const std::uint64_t initial_bytes = cluster.count_used_bytes();
  cluster.get_storage(0).write_record(cluster.create_record(Step{2}, 0));
  EXPECT_EQ(await_reductions(1), initial_bytes);
  EXPECT_EQ(await_reductions(0), initial_bytes);
  EXPECT_GE(await_reductions(2), initial_bytes + 3 * PatchLayout{}.rewritten_bytes);
}

}  // namespace
}  // namespace nudge
