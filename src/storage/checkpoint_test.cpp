#include "storage/checkpoint.h"

#include <gtest/gtest.h>

#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

TEST(Checkpoint, IsLoggedAlthoughAnEpochBeginsWhileItsUnchangedChunksAreFetched) {
  constexpr std::uint64_t kInterval = kDefaultMaxCheckpointInterval;
  StorageCluster cluster(3);
  cluster.update_log([](SharedLog& log) { log.settings.commit_interval = 4 * kInterval; });
  cluster.start_epoch();
  Storage& storage = cluster.get_storage(0);
  PatchRecord record = cluster.create_record({kInterval}, 0);
  record.token = kTotalToken;
  for (; record.step.value <= 2 * kInterval; record.step.value += kInterval) {
    storage.write_record(record);
    storage.finish_step(record.step, {}, std::vector<ReductionResult>{});
    cluster.start_epoch();
    cluster.get_simulator().run_for(std::chrono::seconds(5));
    const CommitRecord checkpoint = cluster.get_log().recovery_point.checkpoint;
    ASSERT_EQ(checkpoint.step, record.step);
    for (std::size_t index = 0; index < 3; ++index) cluster.get_storage(index).on_checkpoint(checkpoint);
    for (Chunk& chunk : record.chunks) chunk.data = {};
  }
  EXPECT_TRUE(cluster.get_log().commits.empty());
}

}  // namespace
}  // namespace nudge
