#include <gtest/gtest.h>

#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

/// The tree has two levels, and the last 4 nodes, a whole subtree, have no patch.
constexpr std::uint64_t kLookupNodeCount = 36;
constexpr std::uint64_t kLookupPatchCount = 32;
/// Its owner is the last node.
constexpr PatchId kIdOfIdleOwner{1000 * kLookupNodeCount - 1};

/// Patch `index` runs on node `index`, and continues. `add_references(index, patch, summary)` describes the rest.
void finish_first_step(StorageCluster& cluster,
                       const std::function<void(std::uint64_t, PatchId, StepSummary&)>& add_references) {
  for (std::uint64_t index = 0; index < kLookupPatchCount; ++index) {
    const PatchRecord record = cluster.create_record({1}, index);
    FinishedWork work;
    StepSummary& summary = work.summaries[record.step];
    summary.add_activation({record.patch, record.step}, record.token, {});
    summary.add_successor(record.patch, false);
    add_references(index, record.patch, summary);
    cluster.get_storage(index).write_record(record);
    cluster.get_storage(index).finish_step(record.step, work, std::vector<ReductionResult>{});
  }
}

TEST(StepValidator, AcceptsDistinctSpawnsAndOneWayMessagesAcrossNodes) {
  StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
  finish_first_step(cluster, [&](std::uint64_t index, PatchId patch, StepSummary& summary) {
    summary.add_successor({kIdOfIdleOwner.value + index}, true);
    summary.add_destination(cluster.create_record({1}, (index + 17) % kLookupPatchCount).patch, patch);
  });
  EXPECT_TRUE(cluster.wait_for_commit({1})) << cluster.get_log().failure;
}

TEST(StepValidator, SendsNoIdThatTheSpawningNodeOwns) {
  const auto count_sent_bytes = [](std::uint64_t spawn_count) {
    StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
    finish_first_step(cluster, [&](std::uint64_t index, PatchId, StepSummary& summary) {
      for (std::uint64_t spawn = 0; spawn < spawn_count; ++spawn)
        summary.add_successor({(1000 + spawn) * kLookupNodeCount + index}, true);
    });
    EXPECT_TRUE(cluster.wait_for_commit({1})) << cluster.get_log().failure;
    std::uint64_t sent_bytes = 0;
    for (std::size_t index = 0; index < kLookupNodeCount; ++index) {
      for (const ProtocolTraffic& traffic : cluster.get_machine(index).get_traffic()) sent_bytes += traffic.sent_bytes;
    }
    return sent_bytes;
  };
  EXPECT_EQ(count_sent_bytes(1000), count_sent_bytes(1));
}

TEST(StepValidator, FindsLowestDuplicateAtOwnerWithoutPatches) {
  StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
  finish_first_step(cluster, [](std::uint64_t index, PatchId, StepSummary& summary) {
    if (index == 3 || index == 20) summary.add_successor(kIdOfIdleOwner, true);
    if (index == 4 || index == 5) summary.add_successor({kIdOfIdleOwner.value + 1}, true);
  });
  EXPECT_FALSE(cluster.wait_for_commit({1}));
  EXPECT_EQ(cluster.get_log().failure, describe_duplicate_id({kIdOfIdleOwner, {2}}));
}

TEST(StepValidator, FindsDuplicateOfAnIdThatItsOwnerSpawns) {
  constexpr std::uint64_t kOwnerIndex = 7;
  constexpr PatchId kSpawnedId{1000 * kLookupNodeCount + kOwnerIndex};
  StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
  finish_first_step(cluster, [&](std::uint64_t index, PatchId, StepSummary& summary) {
    if (index == kOwnerIndex || index == 20) summary.add_successor(kSpawnedId, true);
  });
  EXPECT_FALSE(cluster.wait_for_commit({1}));
  EXPECT_EQ(cluster.get_log().failure, describe_duplicate_id({kSpawnedId, {2}}));
}

TEST(StepValidator, FindsSpawnWithIdOfContinuingPatch) {
  StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
  const PatchId used_id = cluster.create_record({1}, 21).patch;
  finish_first_step(cluster, [&](std::uint64_t index, PatchId, StepSummary& summary) {
    if (index == 2) summary.add_successor(used_id, true);
  });
  EXPECT_FALSE(cluster.wait_for_commit({1}));
  EXPECT_EQ(cluster.get_log().failure, describe_duplicate_id({used_id, {2}}));
}

TEST(StepValidator, FindsMessageToMissingPatch) {
  StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
  finish_first_step(cluster, [](std::uint64_t index, PatchId patch, StepSummary& summary) {
    if (index == 19) summary.add_destination(kIdOfIdleOwner, patch);
  });
  EXPECT_FALSE(cluster.wait_for_commit({1}));
  EXPECT_EQ(cluster.get_log().failure,
            describe_violated_reference({{1}, kIdOfIdleOwner, cluster.create_record({1}, 19).patch}));
}

TEST(StepValidator, WaitsForOwnersAndStartsAgainInNewEpoch) {
  for (const bool is_duplicate : {false, true}) {
    StorageCluster cluster(kLookupNodeCount, {.patch_count = kLookupPatchCount});
    cluster.update_log([](SharedLog& log) { log.are_owners_known = false; });
    finish_first_step(cluster, [&](std::uint64_t index, PatchId, StepSummary& summary) {
      if (index == 3 || (is_duplicate && index == 20)) summary.add_successor(kIdOfIdleOwner, true);
    });
    ASSERT_FALSE(cluster.wait_for_commit({1}, std::chrono::seconds(1)));
    cluster.start_epoch();
    cluster.update_log([](SharedLog& log) { log.are_owners_known = true; });
    EXPECT_EQ(cluster.wait_for_commit({1}), !is_duplicate);
    EXPECT_EQ(cluster.get_log().failure, is_duplicate ? describe_duplicate_id({kIdOfIdleOwner, {2}}) : "");
  }
}

}  // namespace
}  // namespace nudge
