// Live nodes whose disks return errors, hang or fill.
#include <gmock/gmock.h>

#include "repair/auditor.h"
#include "simulator/volume_reader.h"
#include "storage/disk_forecast.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr PatchLayout kDiskFaultLayout{.patch_count = 7, .static_chunk_count = 2};

Volume& get_volume(StorageCluster& cluster, std::size_t index) { return cluster.get_machine(index).get_volume(); }

void fail_reads(Volume& volume, std::errc error) {
  volume.intercept_read = [error](const std::string&, std::uint64_t) { return std::make_error_code(error); };
}

void fail_segment_reads(Volume& volume) {
  volume.intercept_read = [](const std::string& name, std::uint64_t) {
    return is_segment_name(name) ? std::make_error_code(std::errc::io_error) : std::error_code();
  };
}

/// The fewest copies of any step on the disks of `indices`.
std::uint32_t count_copies_on(StorageCluster& cluster, const std::vector<std::size_t>& indices) {
  std::vector<VolumeReader> readers;
  std::vector<Disk*> disks;
  readers.reserve(indices.size());
  disks.reserve(indices.size());
  for (const std::size_t index : indices) disks.push_back(&readers.emplace_back(get_volume(cluster, index)));
  OfflineReader reader(disks);
  std::uint32_t copy_count = kReplicaCount;
  for (const CommitRecord& commit : cluster.get_log().commits)
    copy_count = std::min(copy_count, reader.verify_step(commit).min_copies);
  return copy_count;
}

std::size_t count_listed_records(StorageCluster& cluster, std::size_t index, Step step) {
  std::optional<std::size_t> record_count;
  cluster.get_storage(index).list_records(step, {}, [&](const auto& records) { record_count = records.size(); });
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return record_count.has_value(); }, 20s));
  return record_count.value_or(0);
}

std::vector<std::string> list_warnings(StorageCluster& cluster) {
  return cluster.get_redundancy().value_or(Redundancy{}).warnings;
}

TEST(DiskFault, ReadErrorsOnAllDisksLoseNoStep) {
  for (const std::errc error : {std::errc::too_many_files_open, std::errc::not_enough_memory, std::errc::io_error}) {
    StorageCluster cluster(3, kDiskFaultLayout);
    ASSERT_TRUE(cluster.commit_steps(3));
    for (std::size_t index = 0; index < 3; ++index) fail_reads(get_volume(cluster, index), error);
    cluster.get_simulator().run_for(90s);
    EXPECT_THAT(list_warnings(cluster), testing::Not(Contains(HasSubstr("incomplete"))));
    for (std::size_t index = 0; index < 3; ++index) get_volume(cluster, index).intercept_read = nullptr;
    cluster.get_simulator().run_for(10s);
    ASSERT_TRUE(cluster.wait_for_min_copies(3));
    EXPECT_THAT(list_warnings(cluster), IsEmpty());
    EXPECT_EQ(cluster.export_from_cluster({1}, 0), cluster.get_expected_export({1}));
  }
}

TEST(DiskFault, UnreadableBatchesCountAgainOnceTheyAreReadable) {
  StorageCluster cluster(3, kDiskFaultLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  for (std::size_t index = 0; index < 3; ++index) fail_segment_reads(get_volume(cluster, index));
  ASSERT_TRUE(cluster.wait_for_min_copies(0));
  cluster.get_simulator().run_for(60s);
  for (std::size_t index = 0; index < 3; ++index) get_volume(cluster, index).intercept_read = nullptr;
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
}

TEST(DiskFault, SegmentsThatAreUnreadableAtTheStartAreIndexedLater) {
  StorageCluster cluster(3, kDiskFaultLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  for (std::size_t index = 0; index < 3; ++index) {
    fail_segment_reads(get_volume(cluster, index));
    cluster.restart_node(index);
  }
  cluster.start_epoch();
  ASSERT_TRUE(cluster.wait_for_min_copies(0));
  for (std::size_t index = 0; index < 3; ++index) get_volume(cluster, index).intercept_read = nullptr;
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  EXPECT_EQ(cluster.export_from_cluster({3}, 0), cluster.get_expected_export({3}));
}

TEST(DiskFault, ListingAfterAReadErrorIsNotCached) {
  StorageCluster cluster(3, kDiskFaultLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  // The scrubber's reads, of whole batches, succeed.
  get_volume(cluster, 1).intercept_read = [](const std::string&, std::uint64_t offset) {
    return offset % kBatchAlignmentBytes != 0 ? std::make_error_code(std::errc::io_error) : std::error_code();
  };
  ASSERT_EQ(count_listed_records(cluster, 1, {1}), 0);
  get_volume(cluster, 1).intercept_read = nullptr;
  EXPECT_EQ(count_listed_records(cluster, 1, {1}), kDiskFaultLayout.patch_count);
}

TEST(DiskFault, ListingWaitsForTheEndOfADescriptorShortage) {
  StorageCluster cluster(3, kDiskFaultLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  fail_reads(get_volume(cluster, 1), std::errc::too_many_files_open);
  cluster.get_simulator().schedule(3s, [&] { get_volume(cluster, 1).intercept_read = nullptr; });
  EXPECT_EQ(count_listed_records(cluster, 1, {1}), kDiskFaultLayout.patch_count);
}

TEST(DiskFault, PausedNodeRestartsWhenRecordsOfItsListingBecomeReadable) {
  for (const RunState state : {RunState::kRunning, RunState::kPaused}) {
    StorageCluster cluster(3, kDiskFaultLayout);
    ASSERT_TRUE(cluster.commit_steps(1));
    cluster.update_log([&](SharedLog& log) { log.state = state; });
    fail_reads(get_volume(cluster, 1), std::errc::io_error);
    ASSERT_EQ(count_listed_records(cluster, 1, {1}), 0);
    cluster.get_simulator().run_for(20s);
    get_volume(cluster, 1).intercept_read = nullptr;
    cluster.get_simulator().run_for(10s);
    EXPECT_EQ(cluster.get_machine(1).get_incarnation_count(), state == RunState::kRunning ? 1U : 2U);
  }
}

TEST(DiskFault, StepThatCommitsAfterItsDiskHasStalledIsRepairedBeforeTheExit) {
  StorageCluster cluster(4, {.patch_count = 2});
  cluster.update_log([](SharedLog& log) { log.settings.final_step = {2}; });
  ASSERT_TRUE(cluster.commit_steps(1));
  const auto write_patch = [&](std::size_t index) {
    cluster.get_storage(index).write_record(cluster.create_record({2}, index));
    cluster.get_storage(index).finish_step({2}, {}, std::vector<ReductionResult>{});
  };
  write_patch(0);
  ASSERT_FALSE(cluster.wait_for_commit({2}, 2s));
  get_volume(cluster, 0).is_hung = true;
  // The scrubber's next read shows the stall.
  cluster.get_simulator().run_for(60s);
  write_patch(1);
  ASSERT_TRUE(cluster.wait_for_commit({2}));
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_EQ(count_copies_on(cluster, {1, 2, 3}), 3);
}

TEST(DiskFault, DiskThatHangsJustBeforeTheFinalCommitIsRepairedBeforeTheExit) {
  for (std::size_t hung_index = 0; hung_index < 4; ++hung_index) {
    StorageCluster cluster(4, kDiskFaultLayout);
    cluster.update_log([](SharedLog& log) { log.settings.final_step = {3}; });
    ASSERT_TRUE(cluster.commit_steps(2));
    ASSERT_TRUE(cluster.wait_for_min_copies(3));
    cluster.compute_step({3});
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_log().commits.size() == 3; }, 20s));
    get_volume(cluster, hung_index).is_hung = true;
    ASSERT_TRUE(cluster.finish_run());
    std::vector<std::size_t> working_indices{0, 1, 2, 3};
    std::erase(working_indices, hung_index);
    EXPECT_EQ(count_copies_on(cluster, working_indices), 3) << hung_index;
    EXPECT_THAT(list_warnings(cluster), Contains(HasSubstr("do not count"))) << hung_index;
  }
}

TEST(DiskFault, RetriesDuringAPauseUseNoFurtherSpace) {
  for (const std::size_t node_count : {3, 4}) {
    StorageCluster cluster(node_count, kDiskFaultLayout);
    ASSERT_TRUE(cluster.commit_steps(1));
    const std::uint64_t step_bytes = cluster.count_used_bytes();
    // The probes pass.
    for (std::size_t index = 2; index < node_count; ++index) {
      get_volume(cluster, index).intercept_write = [](const std::string& name, std::uint64_t, const BufferChain&) {
        return is_segment_name(name) ? std::make_error_code(std::errc::file_too_large) : std::error_code();
      };
    }
    cluster.compute_step({2});
    ASSERT_FALSE(cluster.wait_for_commit({2}, 10s));
    for (Duration time{}; time < 120s; time += 10ms) {
      cluster.get_simulator().run_for(10ms);
      ASSERT_FALSE(cluster.get_log().pause_reasons.empty());
      ASSERT_LT(cluster.count_used_bytes(), 3 * step_bytes);
    }
    get_volume(cluster, 2).intercept_write = nullptr;
    ASSERT_TRUE(cluster.wait_for_commit({2}, 20s));
    EXPECT_THAT(cluster.get_log().pause_reasons, IsEmpty());
    EXPECT_EQ(cluster.verify_step({2}).min_copies, 3);
  }
}

TEST(DiskFault, KeepLastFitsDisksOfThreeTimesTheState) {
  constexpr PatchLayout kLayout{.patch_count = 3, .static_chunk_count = 64};
  StorageCluster cluster(3, kLayout, {.keep_last = 1});
  for (std::size_t index = 0; index < 3; ++index) {
    get_volume(cluster, index).capacity_bytes =
        kReservedDiskBytes + 3 * kLayout.patch_count * kLayout.static_chunk_count * kChunkSizeBytes;
  }
  for (int step = 1; step <= 300; ++step) {
    ASSERT_TRUE(cluster.commit_steps(1)) << "step " << step;
    ASSERT_THAT(cluster.get_log().pause_reasons, IsEmpty());
    cluster.get_simulator().run_for(200ms);
  }
  EXPECT_EQ(cluster.export_from_cluster({300}, 0), cluster.get_expected_export({300}));
}

TEST(DiskFault, CopiesOnAFailedDiskAreReplacedBeforeTheExit) {
  StorageCluster cluster(5, kDiskFaultLayout);
  cluster.update_log([](SharedLog& log) { log.settings.final_step = {21}; });
  ASSERT_TRUE(cluster.commit_steps(20));
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  get_volume(cluster, 3).is_failing = true;
  fail_reads(get_volume(cluster, 3), std::errc::io_error);
  ASSERT_TRUE(cluster.commit_steps(1));
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_EQ(count_copies_on(cluster, {0, 1, 2, 4}), 3);
  EXPECT_THAT(list_warnings(cluster), Contains("the copies on n03 do not count: Input/output error"));
}

TEST(DiskFault, DiskThatCannotBeReadTakesNoCopies) {
  StorageCluster cluster(4, kDiskFaultLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  fail_reads(get_volume(cluster, 3), std::errc::io_error);
  cluster.get_simulator().run_for(60s);
  ASSERT_TRUE(cluster.commit_steps(3));
  EXPECT_EQ(count_copies_on(cluster, {0, 1, 2}), 3);
}

TEST(DiskFault, HungDiskDoesNotBlockRepair) {
  for (std::size_t hung_index = 0; hung_index < 6; ++hung_index) {
    StorageCluster cluster(7, kDiskFaultLayout);
    ASSERT_TRUE(cluster.commit_steps(3));
    get_volume(cluster, hung_index).is_hung = true;
    cluster.get_machine(6).kill();
    cluster.start_epoch();
    ASSERT_TRUE(cluster.commit_steps(1));
    cluster.get_simulator().run_for(40s);
    std::vector<std::size_t> working_indices{0, 1, 2, 3, 4, 5};
    std::erase(working_indices, hung_index);
    EXPECT_EQ(count_copies_on(cluster, working_indices), 3) << "disk " << hung_index;
    EXPECT_EQ(cluster.get_redundancy().value_or(Redundancy{}).min_copies, 3);
  }
}

TEST(DiskFault, OneOfThreeHungDisksPausesTheRunUntilItWorks) {
  StorageCluster cluster(3, kDiskFaultLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  get_volume(cluster, 1).is_hung = true;
  cluster.compute_step({2});
  ASSERT_FALSE(cluster.wait_for_commit({2}, 20s));
  EXPECT_THAT(
      cluster.get_log().pause_reasons,
      Contains(Pair(testing::_, AllOf(HasSubstr("2 of 3 nodes"), HasSubstr("n01 (the disk has completed no")))));
  EXPECT_TRUE(cluster.wait_for_min_copies(2));
  const std::uint64_t paused_bytes = cluster.count_used_bytes();
  ASSERT_FALSE(cluster.wait_for_commit({2}, 300s));
  EXPECT_EQ(cluster.count_used_bytes(), paused_bytes);

  get_volume(cluster, 1).is_hung = false;
  ASSERT_TRUE(cluster.wait_for_commit({2}, 2s));
  EXPECT_THAT(cluster.get_log().pause_reasons, IsEmpty());
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
}

TEST(DiskFault, HungDiskDoesNotBlockTheArchive) {
  StorageCluster cluster(5, kDiskFaultLayout, {}, true);
  ASSERT_TRUE(cluster.commit_steps(2));
  get_volume(cluster, 2).is_hung = true;
  ASSERT_TRUE(cluster.finish_run(RunState::kFinished));
  EXPECT_EQ(cluster.export_from_disks({&cluster.get_archive()}, {2}), cluster.get_expected_export({2}));
}

TEST(DiskFault, DiscardedSegmentOnAHungDiskNeedsNoCopies) {
  StorageCluster cluster(4, {.patch_count = 1, .rewritten_bytes = 8 * kBatchTargetBytes});
  // The writer's own disk hangs after the first batches of its only record.
  Volume& volume = get_volume(cluster, 0);
  volume.intercept_write = [&](const std::string&, std::uint64_t, const BufferChain&) {
    volume.is_hung = true;
    return std::error_code();
  };
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_simulator().run_for(30s);
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
}

/// Only disk 0 appends the next step to the open segments, so their writers store its records again in new ones.
void commit_step_with_superseded_batches(StorageCluster& cluster, std::size_t node_count) {
  for (std::size_t index = 1; index < node_count; ++index) {
    Volume& volume = get_volume(cluster, index);
    volume.intercept_write = [files = volume.files](const std::string& name, std::uint64_t, const BufferChain&) {
      return is_segment_name(name) && files.contains(name) ? std::make_error_code(std::errc::file_too_large)
                                                           : std::error_code();
    };
  }
  ASSERT_TRUE(cluster.commit_steps(1));
  for (std::size_t index = 1; index < node_count; ++index) get_volume(cluster, index).intercept_write = nullptr;
}

TEST(DiskFault, SupersededBatchesOnAHungDiskNeedNoCopies) {
  StorageCluster cluster(4, kDiskFaultLayout, {.final_step = {2}});
  ASSERT_TRUE(cluster.commit_steps(1));
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  commit_step_with_superseded_batches(cluster, 4);
  get_volume(cluster, 0).is_hung = true;
  cluster.get_simulator().run_for(100s);
  EXPECT_THAT(list_warnings(cluster), Contains(HasSubstr("do not count")));
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
  EXPECT_FALSE(is_repair_unfinished(cluster.get_log().variables));
  EXPECT_EQ(count_copies_on(cluster, {1, 2, 3}), 3);
}

TEST(DiskFault, RecordsThatOnlyHungDisksHoldHaveNoCopy) {
  StorageCluster cluster(6, {.patch_count = 6});
  ASSERT_TRUE(cluster.commit_steps(1));
  for (const std::size_t index : {1, 3, 5}) get_volume(cluster, index).is_hung = true;
  cluster.get_simulator().run_for(100s);
  ASSERT_EQ(count_copies_on(cluster, {0, 2, 4}), 0);
  EXPECT_TRUE(cluster.wait_for_min_copies(0));
  EXPECT_TRUE(is_repair_unfinished(cluster.get_log().variables));
}

TEST(DiskFault, ThreeHungReplicasOfOneSegmentAreReplaced) {
  StorageCluster cluster(6, {.patch_count = 6});
  ASSERT_TRUE(cluster.commit_steps(1));
  for (const std::size_t index : {1, 3, 5}) get_volume(cluster, index).is_hung = true;
  EXPECT_TRUE(cluster.commit_steps(2));
}

TEST(DiskFault, DisksWhoseWritesOutlastTheStallTimeoutStillCommit) {
  for (const std::size_t node_count : {3, 4, 6}) {
    StorageCluster cluster(node_count, {.patch_count = 6});
    for (std::size_t index = 2; index < node_count; ++index)
      get_volume(cluster, index).slowdown = to_seconds(25s) / to_seconds(HardwareProfile{}.sync_latency);
    cluster.compute_step({1});
    EXPECT_TRUE(cluster.wait_for_commit({1}, 1h)) << node_count << " nodes";
  }
}

TEST(DiskFault, RepairAvoidsADiskThatHasNoSpaceForAFullBatch) {
  StorageCluster cluster(6, {.patch_count = 6, .rewritten_bytes = 2 * kBatchTargetBytes});
  // Each start adds segments, whose ids select the repair targets.
  for (int start_count = 0; start_count < 4; ++start_count) {
    ASSERT_TRUE(cluster.commit_steps(1));
    for (std::size_t index = 0; index < 6; ++index) cluster.restart_node(index);
    cluster.start_epoch();
  }
  Volume& volume = get_volume(cluster, 4);
  volume.capacity_bytes = volume.get_used_bytes() + kReservedDiskBytes + kBatchTargetBytes + 1000;
  cluster.get_machine(3).kill();
  cluster.start_epoch();
  EXPECT_TRUE(cluster.wait_for_min_copies(3));
}

TEST(DiskFault, InvocationWithNothingToComputeRepairsCorruptCopies) {
  StorageCluster cluster(3, {.patch_count = 3, .rewritten_bytes = kBatchTargetBytes});
  cluster.update_log([](SharedLog& log) { log.settings.final_step = {6}; });
  ASSERT_TRUE(cluster.commit_steps(6));
  for (auto& [name, file] : get_volume(cluster, 1).files) {
    if (is_segment_name(name)) file.corrupt_byte(200);
  }
  get_volume(cluster, 1).slowdown = 100;
  for (std::size_t index = 0; index < 3; ++index) cluster.restart_node(index);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_EQ(count_copies_on(cluster, {0, 1, 2}), 3);
}

TEST(DiskFault, TornBatchThatWasNeverCommittedIsNoCorruptCopy) {
  StorageCluster cluster(3, {.patch_count = 1});
  for (const std::size_t index : {1, 2}) get_volume(cluster, index).is_hung = true;
  cluster.compute_step({1});
  ASSERT_FALSE(cluster.wait_for_commit({1}, 1s));
  for (std::size_t index = 0; index < 3; ++index) cluster.get_machine(index).kill();
  for (const std::size_t index : {1, 2}) get_volume(cluster, index) = {};
  // In a reused file, the unwritten part of a batch has former bytes.
  ASSERT_EQ(get_volume(cluster, 0).files.size(), 1);
  SimulatedFile& torn_file = get_volume(cluster, 0).files.begin()->second;
  torn_file.write(1024, {torn_file.read(0, kBatchAlignmentBytes - 1024)});
  for (std::size_t index = 0; index < 3; ++index) cluster.restart_node(index);
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(1));
  EXPECT_EQ(cluster.verify_step({1}).min_copies, 3);
  EXPECT_EQ(cluster.verify_step({1}).corrupt_copy_count, 0);
}

TEST(DiskFault, RepairDoesNotRecreateTheRestOfACompactedSegment) {
  StorageCluster cluster(3, {.patch_count = 1, .static_chunk_count = 16});
  ASSERT_TRUE(cluster.commit_steps(60));
  for (std::size_t index = 0; index < 3; ++index) cluster.get_machine(index).kill();
  // Only the target of the repair has the space for a compaction, which ends between two of the slow windows.
  for (const std::size_t index : {0, 1}) {
    get_volume(cluster, index).capacity_bytes = 0;
    get_volume(cluster, index).slowdown = 500;
  }
  get_volume(cluster, 2) = {};
  for (std::size_t index = 0; index < 3; ++index) cluster.restart_node(index);
  cluster.start_epoch();
  for (std::uint64_t last_pruned_step = 1; last_pruned_step <= 5; ++last_pruned_step) {
    cluster.update_log([&](SharedLog& log) { log.variables.insert(format_prune_variable({{last_pruned_step}, 0})); });
    for (Duration time{}; time < 700ms; time += 20ms) {
      cluster.get_simulator().run_for(20ms);
      for (const auto& [name, file] : get_volume(cluster, 2).files) {
        ASSERT_TRUE(!is_segment_name(name) || decode_batch_header({file.read(0, kBatchHeaderBytes)})) << name;
      }
    }
  }
}

TEST(DiskFault, PauseNamesEveryFullDisk) {
  StorageCluster cluster(3, {.patch_count = 1});
  for (std::size_t index = 0; index < 3; ++index) get_volume(cluster, index).capacity_bytes = 0;
  cluster.compute_step({1});
  ASSERT_FALSE(cluster.wait_for_commit({1}, 2s));
  EXPECT_THAT(cluster.get_log().pause_reasons, Contains(Pair(testing::_, HasSubstr("0 of 3 nodes"))));
}

TEST(DiskFault, FailedDeletionsAreRepeated) {
  StorageCluster cluster(3, {}, {.keep_last = 1});
  cluster.update_log([](SharedLog& log) { log.variables["consumer/plot"] = "0"; });
  ASSERT_TRUE(cluster.commit_steps(100));
  get_volume(cluster, 2).is_failing = true;
  cluster.update_log([](SharedLog& log) { log.variables.erase("consumer/plot"); });
  cluster.get_simulator().run_for(20s);
  ASSERT_EQ(cluster.verify_step({1}).min_copies, 1);
  get_volume(cluster, 2).is_failing = false;
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(cluster.verify_step({1}).min_copies, 0);
}

}  // namespace
}  // namespace nudge
