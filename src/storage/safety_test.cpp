// Faults after which a step would look safe although it is not. The fault campaign is unlikely to draw them.
#include <gmock/gmock.h>

#include <set>

#include "archive/archive_format.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

bool has_segment_file(const Volume& volume) {
  return std::ranges::any_of(volume.files, [](const auto& file) { return is_segment_name(file.first); });
}

/// Node 0 sends the only record of step 1, and sends it again in a new epoch after `delay`. Depending on `delay`, a
/// replica gets it for the first time, while it writes the first one, or after it has acknowledged that.
void send_record_twice(StorageCluster& cluster, Duration delay) {
  cluster.get_machine(0).get_link_conditions().delay = 5ms;
  cluster.compute_step({1});
  cluster.get_simulator().run_for(delay);
  cluster.start_epoch();
}

std::vector<Duration> list_resend_delays() {
  std::vector<Duration> delays;
  for (Duration delay{}; delay < 60ms; delay += HardwareProfile{}.sync_latency / 2) delays.push_back(delay);
  return delays;
}

/// From the disks and the archive together.
void expect_steps_readable(StorageCluster& cluster, const std::vector<Step>& steps) {
  std::vector<Disk*> disks = cluster.list_running_disks();
  disks.push_back(&cluster.get_archive());
  for (const Step step : steps) EXPECT_EQ(cluster.export_from_disks(disks, step), cluster.get_expected_export(step));
}

TEST(StorageSafety, CopyOfAnEvictedNodeDoesNotCountTowardACommit) {
  StorageCluster cluster(4, {.patch_count = 2});
  Storage& writer = cluster.get_storage(0);
  writer.write_record(cluster.create_record({1}, 0));
  writer.finish_step({1}, {}, std::vector<ReductionResult>{});
  ASSERT_FALSE(cluster.wait_for_commit({1}, 5s));

  Machine& replica = cluster.get_machine(has_segment_file(cluster.get_machine(1).get_volume()) ? 1 : 2);
  ASSERT_TRUE(has_segment_file(replica.get_volume()));
  replica.kill();
  cluster.start_epoch();
  writer.write_record(cluster.create_record({1}, 1));
  writer.finish_step({1}, {}, std::nullopt);
  // At the moment of the commit, before any repair.
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !cluster.get_log().commits.empty(); }, 60s));
  EXPECT_GE(cluster.verify_step({1}).min_copies, 3);
}

TEST(StorageSafety, RepeatedAcknowledgementCountsOnce) {
  for (std::size_t hung_index = 0; hung_index < 3; ++hung_index) {
    for (const Duration delay : list_resend_delays()) {
      StorageCluster cluster(3, {.patch_count = 1});
      cluster.get_machine(hung_index).get_volume().slowdown = 1e9;
      send_record_twice(cluster, delay);
      ASSERT_FALSE(cluster.wait_for_commit({1}, 1s)) << "disk " << hung_index << ", delay " << to_seconds(delay);
      ASSERT_TRUE(has_segment_file(cluster.get_machine((hung_index + 1) % 3).get_volume()));
    }
  }
}

// A power loss during a second write could tear the first one.
TEST(StorageSafety, ResentBatchIsNotWrittenAgain) {
  for (const Duration delay : list_resend_delays()) {
    for (const double slowdown : {1, 100}) {
      std::multiset<std::pair<std::string, std::uint64_t>> writes;
      StorageCluster cluster(3, {.patch_count = 1});
      Volume& volume = cluster.get_machine(1).get_volume();
      volume.slowdown = slowdown;
      volume.intercept_write = [&](const std::string& name, std::uint64_t offset, const BufferChain&) {
        if (is_segment_name(name)) writes.emplace(name, offset);
        return std::error_code();
      };
      send_record_twice(cluster, delay);
      ASSERT_TRUE(cluster.wait_for_commit({1}));
      cluster.get_simulator().run_for(1s);
      ASSERT_FALSE(writes.empty());
      for (const auto& write : writes) ASSERT_EQ(writes.count(write), 1) << "delay " << to_seconds(delay);
    }
  }
}

TEST(StorageSafety, StepThatTheArchiveRefusesOutlivesTheArchivingOfALaterOne) {
  StorageCluster cluster(3, {}, {.keep_last = 1, .keep_every = 4}, true);
  cluster.get_simulator().get_archive().intercept_write = [](const std::string& name, std::uint64_t,
                                                             const BufferChain&) {
    return name == format_manifest_name({4}) ? std::make_error_code(std::errc::io_error) : std::error_code();
  };
  ASSERT_TRUE(cluster.commit_steps(10));
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_THAT(cluster.get_log().failure, testing::HasSubstr("step 4"));
  EXPECT_THAT(list_archived_steps(cluster.get_archive()), testing::Contains(Step{10}));

  // The next invocation applies retention by what this one has recorded.
  cluster.update_log([](SharedLog& log) { log.state = RunState::kRunning; });
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_simulator().run_for(60s);
  expect_steps_readable(cluster, {{4}, {8}, {11}});
}

TEST(StorageSafety, StepThatTheArchiveCorruptsSilentlyIsNotArchived) {
  StorageCluster cluster(3, {}, {.keep_last = 1, .keep_every = 4}, true);
  Volume& archive = cluster.get_simulator().get_archive();
  std::size_t corrupted_count = 0;
  archive.intercept_write = [&](const std::string&, std::uint64_t, BufferChain& data) {
    if (!decode_batch_header(data)) return std::error_code();
    Buffer batch = Buffer::copy_from(flatten_chain(data).get_bytes());
    batch.get_mutable_bytes()[kBatchHeaderBytes] ^= std::byte{1};  // The header and the metadata stay intact.
    data = {batch};
    ++corrupted_count;
    return std::error_code();
  };
  ASSERT_TRUE(cluster.commit_steps(6));
  cluster.get_simulator().run_for(60s);
  ASSERT_GT(corrupted_count, 0);
  EXPECT_THAT(list_archived_steps(cluster.get_archive()), testing::IsEmpty());
  expect_steps_readable(cluster, {{4}});

  archive.intercept_write = nullptr;
  ASSERT_TRUE(cluster.finish_run());
  EXPECT_EQ(cluster.export_from_disks({&cluster.get_archive()}, {4}), cluster.get_expected_export({4}));
}

TEST(StorageSafety, StepDoesNotCommitBeforeItsSpawnedIdsAreLookedUp) {
  for (const bool is_duplicate : {false, true}) {
    StorageCluster cluster(3, {.patch_count = 3});
    for (std::uint64_t index = 0; index < 3; ++index) {
      const PatchRecord record = cluster.create_record({1}, index);
      FinishedWork work;
      StepSummary& summary = work.summaries[record.step];
      summary.add_activation({record.patch, record.step}, record.token, {});
      summary.add_successor({1000 + (is_duplicate && index == 2 ? 1 : index)}, true);
      cluster.get_storage(index).write_record(record);
      cluster.get_storage(index).finish_step(record.step, work, std::vector<ReductionResult>{});
    }
    EXPECT_EQ(cluster.wait_for_commit({1}), !is_duplicate);
    EXPECT_EQ(cluster.get_log().failure.starts_with("two patches have the id 1001"), is_duplicate);
  }
}

// Step 2 refers to the unchanged chunks of step 1.
TEST(StorageSafety, BatchBehindACorruptOneIsNotAcknowledged) {
  StorageCluster cluster(3, {.patch_count = 1, .static_chunk_count = 8});
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_simulator().run_for(1s);
  for (auto& [name, file] : cluster.get_machine(1).get_volume().files) {
    if (is_segment_name(name)) file.corrupt_byte(6 * kChunkSizeBytes);
  }
  bool is_read = false;
  cluster.get_storage(1).read_record({1}, cluster.create_record({1}, 0).patch, [&](const auto&) { is_read = true; });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return is_read; }, 10s));
  ASSERT_EQ(cluster.verify_step({1}).min_copies, 2);
  ASSERT_TRUE(cluster.commit_steps(1));
  EXPECT_EQ(cluster.verify_step({2}).min_copies, 3);
}

TEST(StorageSafety, CorruptRecordIsNotReplacedByAnIntactOneWithAnotherHash) {
  StorageCluster cluster(3, {.patch_count = 1, .static_chunk_count = 8});
  StorageCluster other_cluster(3, {.patch_count = 1, .static_chunk_count = 7});
  for (StorageCluster* written : {&cluster, &other_cluster}) {
    ASSERT_TRUE(written->commit_steps(1));
    written->get_simulator().run_for(1s);
  }
  for (auto& [name, file] : cluster.get_machine(0).get_volume().files) {
    if (is_segment_name(name)) file.corrupt_byte(6 * kChunkSizeBytes);
  }
  for (const std::size_t index : {1, 2}) {
    cluster.get_machine(index).kill();
    cluster.get_machine(index).get_volume().files = other_cluster.get_machine(index).get_volume().files;
    cluster.restart_node(index);
  }
  cluster.start_epoch();
  EXPECT_THROW(std::ignore = cluster.export_from_disks(cluster.list_running_disks(), {1}), Error);
  EXPECT_THROW(std::ignore = cluster.export_from_cluster({1}, 0), Error);
}

}  // namespace
}  // namespace nudge
