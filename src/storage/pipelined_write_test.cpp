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
