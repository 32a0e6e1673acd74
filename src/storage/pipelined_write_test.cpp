// The write path of nodes with many workers. See WriteLimits.
#include <gtest/gtest.h>

#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Hands the records of `step` to node 0, without finishing the step.
void write_unfinished_step(StorageCluster& cluster, Step step, std::uint64_t patch_count) {
  for (std::uint64_t index = 0; index < patch_count; ++index)
    cluster.get_storage(0).write_record(cluster.create_record(step, index));
}

TEST(PipelinedWrite, OnlyNodesWithManyWorkersSendBeforeTheStepEnds) {
  for (const std::size_t worker_count : {1, 8}) {
    StorageCluster cluster(3, {.patch_count = 5, .rewritten_bytes = 1 << 20}, {}, false, worker_count);
    write_unfinished_step(cluster, {1}, 5);
    cluster.get_simulator().run_for(1s);
    EXPECT_EQ(cluster.count_used_bytes() >> 20U, worker_count == 1 ? 0 : 3 * 4);
  }
}

TEST(PipelinedWrite, NodeWithLessThanAGroupDoesNotHoldBackLargeSteps) {
  // Only node 0 has 3 patches, which fill a group. Each step waits for the previous commit, as under congestion.
  StorageCluster cluster(3, {.patch_count = 7, .rewritten_bytes = 950'000}, {}, false, 8);
  const auto measure_steps = [&] {
    const Duration start_time = cluster.get_simulator().get_time();
    EXPECT_TRUE(cluster.commit_steps(4));
    return cluster.get_simulator().get_time() - start_time;
  };
  const Duration ungrouped_time = measure_steps();
  for (int round = 0; round < 3; ++round) EXPECT_LT(measure_steps(), 3 * ungrouped_time / 2);
}

TEST(PipelinedWrite, RootLogsTheRetentionOfLargeStepsAtOnce) {
  StorageCluster cluster(3, {.patch_count = 12, .rewritten_bytes = 2 << 20}, {.final_step = {100}, .keep_last = 1},
                         false, 8);
  const Duration start_time = cluster.get_simulator().get_time();
  ASSERT_TRUE(cluster.commit_steps(3));
  ASSERT_LT(cluster.get_simulator().get_time() - start_time, 900ms);
  EXPECT_EQ(parse_retention_state(cluster.get_log().variables).horizon, Step{1});
}

TEST(PipelinedWrite, ManyWorkersHoldCompressedStepsUpToTheSizeOfAnUncompressedOne) {
  constexpr std::uint64_t kChunkCount = 1024;
  const Buffer frame = Buffer::copy_from(std::vector<std::byte>(kChunkSizeBytes / 4));
  for (const auto& [worker_count, expected_step] : {std::pair{1, 2}, {8, 5}}) {
    StorageCluster cluster(3, {}, {}, false, worker_count);
    PatchRecord record{.block_sizes = {kChunkCount * kChunkSizeBytes},
                       .chunks = {kChunkCount, Chunk{.data = frame, .is_compressed = true}}};
    while (!cluster.get_storage(0).is_congested()) {
      record.step = record.step + 1;
      cluster.get_storage(0).write_record(record);
    }
    EXPECT_EQ(record.step.value, expected_step);
  }
}

TEST(PipelinedWrite, StepsOfSeveralGroupsSurviveAFailingDisk) {
  for (const Duration delay : {1ms, 5ms, 20ms}) {
    const PatchLayout layout{.patch_count = 40, .rewritten_bytes = 600'000, .static_chunk_count = 2};
    StorageCluster cluster(4, layout, {}, false, 8);
    ASSERT_TRUE(cluster.commit_steps(2));
    cluster.compute_step({3});
    cluster.get_simulator().run_for(delay);
    cluster.get_machine(2).get_volume().is_failing = true;
    cluster.compute_step({4});
    ASSERT_TRUE(cluster.wait_for_commit({4}));
    for (const Step step : {Step{3}, Step{4}})
      EXPECT_EQ(cluster.export_from_disks(cluster.list_running_disks(), step), cluster.get_expected_export(step));
  }
}

}  // namespace
}  // namespace nudge
