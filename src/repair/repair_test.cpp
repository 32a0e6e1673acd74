#include <set>

#include "repair/auditor.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr PatchLayout kRepairLayout{.patch_count = 6, .static_chunk_count = 2};

/// Inverts one byte of every segment on the machine. Offset 200 is in the first chunk.
void corrupt_segments(Machine& machine, std::uint64_t offset) {
  for (auto& [name, file] : machine.get_volume().files) {
    if (is_segment_name(name)) file.corrupt_byte(offset);
  }
}

void expect_three_copies_of_all_steps(StorageCluster& cluster) {
  for (const CommitRecord& commit : cluster.get_log().commits) {
    EXPECT_GE(cluster.verify_step(commit.step).min_copies, 3) << "step " << commit.step.value;
  }
}

TEST(Repair, StepsStayReadableWithoutAnyPairOfNodes) {
  for (std::size_t first = 0; first < 6; ++first) {
    for (std::size_t second = first + 1; second < 6; ++second) {
      StorageCluster cluster(6, kRepairLayout);
      ASSERT_TRUE(cluster.commit_steps(2));
      cluster.get_machine(first).kill();
      cluster.get_machine(second).cut_power();
      const std::size_t contact_index = first > 0 ? 0 : second > 1 ? 1 : 2;
      EXPECT_EQ(cluster.export_from_cluster({2}, contact_index), cluster.get_expected_export({2}));
    }
  }
}

TEST(Repair, RestoresThreeCopiesAsClusterShrinks) {
  StorageCluster cluster(7, kRepairLayout);
  for (const std::size_t index : {0, 3, 6, 4}) {
    ASSERT_TRUE(cluster.commit_steps(3));
    cluster.compute_step({cluster.get_log().commits.size() + 1});
    cluster.get_machine(index).cut_power();
    cluster.start_epoch();
    EXPECT_EQ(cluster.verify_step({1}).min_copies, 2);
    ASSERT_TRUE(cluster.wait_for_min_copies(3));
    expect_three_copies_of_all_steps(cluster);
  }
}

TEST(Repair, CompletesStaleAndEmptyDisks) {
  StorageCluster cluster(3, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(2));
  const auto stale_files = cluster.get_machine(1).get_volume().files;
  ASSERT_TRUE(cluster.commit_steps(3));
  for (const std::size_t index : {1, 2}) cluster.get_machine(index).kill();
  cluster.get_machine(1).get_volume().files = stale_files;
  cluster.get_machine(2).get_volume().files.clear();
  for (const std::size_t index : {1, 2}) cluster.restart_node(index);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.wait_for_min_copies(1));
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  expect_three_copies_of_all_steps(cluster);
}

TEST(Repair, ScrubbingFindsAndRepairsCorruptHeaderAndData) {
  StorageCluster cluster(3, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  corrupt_segments(cluster.get_machine(0), 10);
  corrupt_segments(cluster.get_machine(1), 200);
  EXPECT_EQ(cluster.verify_step({1}).min_copies, 1);
  EXPECT_GT(cluster.verify_step({1}).corrupt_copy_count, 0);
  cluster.get_simulator().run_for(60s);
  expect_three_copies_of_all_steps(cluster);
  EXPECT_TRUE(cluster.commit_steps(1));
}

TEST(Repair, CorruptCopyIsNeverReportedAsVerifiedAfterItsCorruption) {
  for (Duration delay = 1s; delay < 70s; delay += 7s) {
    StorageCluster cluster(3, kRepairLayout);
    Simulator& simulator = cluster.get_simulator();
    simulator.run_for(delay / 3);
    ASSERT_TRUE(cluster.commit_steps(3));
    simulator.run_for(delay);
    corrupt_segments(cluster.get_machine(1), 200);
    // The repair fails, so the copy stays corrupt.
    cluster.get_machine(1).get_volume().is_failing = true;
    Redundancy redundancy;
    for (Duration corruption_age{}; corruption_age < 100s; corruption_age += 100ms) {
      redundancy = cluster.get_redundancy().value_or(Redundancy{});
      ASSERT_TRUE(redundancy.min_copies < 3 || redundancy.verification_age >= corruption_age);
      simulator.run_for(100ms);
    }
    EXPECT_EQ(redundancy.min_copies, 2);
    EXPECT_LT(redundancy.verification_age.value_or(1h), 60s);
  }
}

TEST(Repair, CopiesOfARestartedNodeAreUnverifiedUntilItHasScrubbedThem) {
  StorageCluster cluster(3, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  cluster.restart_node(1);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  const auto is_verified = [&] { return cluster.get_redundancy().value_or(Redundancy{}).verification_age.has_value(); };
  EXPECT_FALSE(is_verified());
  EXPECT_TRUE(cluster.get_simulator().run_until(is_verified, 60s));
}

TEST(Repair, CorruptRecordIsReadFromAnotherCopy) {
  StorageCluster cluster(6, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  corrupt_segments(cluster.get_machine(0), 200);
  corrupt_segments(cluster.get_machine(2), 200);
  std::optional<PatchRecord> record;
  cluster.get_storage(0).read_record({1}, {0}, [&](std::optional<PatchRecord> result) { record = std::move(result); });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return record.has_value(); }, 1s));
  EXPECT_EQ(flatten_chain(encode(record)), flatten_chain(encode(std::optional(cluster.create_record({1}, 0)))));
  EXPECT_EQ(cluster.export_from_cluster({1}, 0), cluster.get_expected_export({1}));
}

TEST(Repair, RecoveryReadsDoNotWaitForHangingDisks) {
  StorageCluster cluster(12, {.patch_count = 12});
  ASSERT_TRUE(cluster.commit_steps(1));
  // Only the node that computed patch 70 still answers.
  for (std::size_t index = 0; index < 12; ++index)
    cluster.get_machine(index).get_volume().slowdown = index == 7 ? 1 : 1e8;
  std::optional<std::vector<RecordSummary>> listing;
  std::optional<PatchRecord> record;
  cluster.get_storage(0).list_records({1}, {}, [&](std::vector<RecordSummary> result) { listing = std::move(result); });
  cluster.get_storage(0).read_record({1}, {70}, [&](std::optional<PatchRecord> result) { record = std::move(result); });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return listing && record; }, 20s));
  EXPECT_THAT(listing, testing::Optional(testing::IsEmpty()));
  EXPECT_EQ(record.value_or(PatchRecord{}).hash, cluster.create_record({1}, 7).hash);
}

TEST(Repair, RecordSearchOpensFewLinks) {
  constexpr std::size_t kNodeCount = 100;
  StorageCluster cluster(kNodeCount, {.patch_count = kNodeCount});
  ASSERT_TRUE(cluster.commit_steps(1));
  const Network& network = cluster.get_machine(70).get_platform().network;
  const std::size_t former_peer_count = network.get_peer_count();
  // No patch has the id 5.
  for (const PatchId patch : {PatchId{5}, PatchId{500}}) {
    std::optional<std::optional<PatchRecord>> result;
    cluster.get_storage(70).read_record({1}, patch,
                                        [&](std::optional<PatchRecord> record) { result = std::move(record); });
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return result.has_value(); }, 4s));
    EXPECT_EQ(result->has_value(), patch == PatchId{500});
  }
  EXPECT_LE(network.get_peer_count(), former_peer_count + 20);
}

TEST(Repair, ListingCanLeaveOutTheRecordsOfMembers) {
  StorageCluster cluster(4, {.patch_count = 4});
  ASSERT_TRUE(cluster.commit_steps(1));
  const auto list_patches = [&] {
    std::set<PatchId> patches;
    for (std::size_t index = 0; index < 3; ++index) {
      cluster.get_storage(index).list_records({1}, {.excludes_member_writers = true}, [&](const auto& records) {
        for (const RecordSummary& record : records) patches.insert(record.patch);
      });
    }
    cluster.get_simulator().run_for(1s);
    return patches;
  };
  EXPECT_THAT(list_patches(), testing::IsEmpty());
  cluster.get_machine(3).kill();
  cluster.start_epoch();
  cluster.get_simulator().run_for(10ms);
  EXPECT_THAT(list_patches(), testing::ElementsAre(PatchId{30}));
}

TEST(Repair, LateListingRestartsTheNodeOnlyIfTheRunHasNotRecovered) {
  for (const RunState state : {RunState::kRunning, RunState::kPaused}) {
    StorageCluster cluster(3, kRepairLayout);
    ASSERT_TRUE(cluster.commit_steps(1));
    cluster.update_log([&](SharedLog& log) { log.state = state; });
    cluster.get_machine(1).get_volume().slowdown = to_seconds(30s) / to_seconds(HardwareProfile{}.read_latency);
    int callback_count = 0;
    cluster.get_storage(1).list_records({1}, {}, [&](const std::vector<RecordSummary>&) { ++callback_count; });
    cluster.get_simulator().run_for(120s);
    EXPECT_EQ(callback_count, 1);
    EXPECT_EQ(cluster.get_machine(1).get_incarnation_count(), state == RunState::kRunning ? 1U : 2U);
  }
}

TEST(Repair, NamesPatchesWhoseCopiesAreAllCorrupt) {
  StorageCluster cluster(3, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  for (std::size_t index = 0; index < 3; ++index) corrupt_segments(cluster.get_machine(index), 200);
  const std::string loss = "step 1 is incomplete: no available copy is intact for patch 0, 10, 20";
  EXPECT_EQ(cluster.verify_step({1}).loss, loss);
  EXPECT_THAT([&] { return cluster.export_from_disks(cluster.list_running_disks(), {1}); }, throws_error_with(loss));
  EXPECT_THAT([&] { return cluster.export_from_cluster({1}, 0); }, throws_error_with(loss));
  EXPECT_TRUE(cluster.wait_for_min_copies(0));
}

TEST(Repair, ReportsZeroCopiesUntilDiskOfLostTripleReturns) {
  StorageCluster cluster(6, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(2));
  for (const std::size_t index : {1, 3, 5}) cluster.get_machine(index).kill();
  cluster.start_epoch();
  EXPECT_TRUE(cluster.wait_for_min_copies(0));
  EXPECT_THAT(
      [&] { return cluster.export_from_cluster({2}, 0); },
      throws_error_with("3 of its 6 records are on no available disk. They are, or descend from, the initial patches 1 "
                        "(ids between 0 and 20), 3 (ids between 20 and 40), 5 and later (ids above 40)"));

  cluster.restart_node(3);
  cluster.start_epoch();
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
  expect_three_copies_of_all_steps(cluster);
}

TEST(Repair, DrainMovesCopiesAway) {
  StorageCluster cluster(5, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  cluster.drain_node(2);
  ASSERT_TRUE(cluster.commit_steps(1));
  const Variables& variables = cluster.get_log().variables;
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return kRepairedEpochVariable.is_set(variables); }, 60s));
  EXPECT_EQ(variables.at(kRepairedEpochVariable.key), "2");
  cluster.get_machine(2).kill();
  expect_three_copies_of_all_steps(cluster);
}

TEST(Repair, ReportsZeroCopiesHoweverOldTheLostStepsAre) {
  StorageCluster cluster(6, {.patch_count = 6, .rewritten_bytes = 8});
  ASSERT_TRUE(cluster.commit_steps(2));
  for (const std::size_t index : {1, 3, 5}) cluster.get_machine(index).kill();
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(4200));
  cluster.start_epoch();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_redundancy().has_value(); }, 10s));
  const Redundancy redundancy = cluster.get_redundancy().value_or(Redundancy{});
  EXPECT_EQ(redundancy.min_copies, 0);
  EXPECT_THAT(redundancy.warnings, testing::Contains(testing::HasSubstr("2 saved steps from step 1 on")));
}

TEST(Repair, ReportsZeroCopiesIfASavedStepRefersToCorruptChunksOfADroppedOne) {
  StorageCluster cluster(3, {.patch_count = 3, .static_chunk_count = 16}, {.keep_last = 2});
  ASSERT_TRUE(cluster.commit_steps(4));
  for (std::size_t index = 0; index < 3; ++index) corrupt_segments(cluster.get_machine(index), 5000);
  ASSERT_EQ(cluster.verify_step({4}).min_copies, 0);
  EXPECT_TRUE(cluster.wait_for_min_copies(0));
}

TEST(Repair, DuplicateRecordsNeitherHideNorImitateALoss) {
  StorageCluster cluster(9, {.patch_count = 9});
  // Node 1 stores its record on the nodes 1, 4 and 7, and dies before the slow disk lets the step commit.
  cluster.get_machine(8).get_volume().slowdown = 100;
  cluster.compute_step({1});
  ASSERT_FALSE(cluster.wait_for_commit({1}, 20ms));
  cluster.restart_node(1);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.start_epoch();
  ASSERT_TRUE(cluster.wait_for_min_copies(3));

  // The members still hold 9 records, of 8 patches.
  for (const std::size_t index : {2, 5, 8}) cluster.get_machine(index).kill();
  cluster.start_epoch();
  EXPECT_TRUE(cluster.wait_for_min_copies(0));
}

TEST(Repair, RepairsCorruptSurplusCopy) {
  StorageCluster cluster(4, kRepairLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  cluster.get_machine(3).kill();
  cluster.start_epoch();
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  corrupt_segments(cluster.get_machine(3), 200);
  cluster.restart_node(3);
  cluster.start_epoch();
  ASSERT_GT(cluster.verify_step({1}).corrupt_copy_count, 0);
  cluster.get_simulator().run_for(60s);
  EXPECT_EQ(cluster.verify_step({1}).corrupt_copy_count, 0);
}

TEST(Repair, MakesAllSecondCopiesBeforeASourceMakesThirdOnes) {
  StorageCluster cluster(3, {.patch_count = 3, .rewritten_bytes = 1 << 20});
  ASSERT_TRUE(cluster.commit_steps(4));
  const std::uint64_t bytes_per_copy = cluster.count_used_bytes() / 3;
  for (const std::size_t index : {1, 2}) {
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files.clear();
    cluster.restart_node(index);
  }
  cluster.start_epoch();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.count_used_bytes() >= 2 * bytes_per_copy; }, 60s));
  for (const CommitRecord& commit : cluster.get_log().commits)
    EXPECT_EQ(cluster.verify_step(commit.step).min_copies, 2);
}

TEST(Repair, NodesThatExitAfterTheEndOfTheRunAreNoLoss) {
  for (const RunState state : {RunState::kRunning, RunState::kFinished, RunState::kFailed}) {
    StorageCluster cluster(9, {.patch_count = 18});
    ASSERT_TRUE(cluster.commit_steps(2));
    ASSERT_TRUE(cluster.wait_for_min_copies(3));
    ASSERT_TRUE(state == RunState::kRunning || cluster.finish_run(state));
    // The replicas of a segment are a third of the ring apart.
    for (const std::size_t index : {1, 4, 7}) cluster.get_machine(index).kill();
    cluster.start_epoch();
    cluster.get_simulator().run_for(10s);
    const std::optional<Redundancy> redundancy = cluster.get_redundancy();
    EXPECT_EQ(redundancy && redundancy->min_copies == 0, state == RunState::kRunning) << static_cast<int>(state);
  }
}

}  // namespace
}  // namespace nudge
