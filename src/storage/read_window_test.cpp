// Large reads reach the event loop in small parts, between which it sends heartbeats.
#include <gtest/gtest.h>

#include <deque>

#include "storage/step_catalog.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr PatchLayout kLargePatchLayout{.patch_count = 1, .static_chunk_count = 1024, .is_compressed = true};

TEST(ReadWindow, LargeRecordIsReadAFewRunsAtATime) {
  StorageCluster cluster(3, kLargePatchLayout);
  ASSERT_TRUE(cluster.commit_steps(1));
  Disk& disk = *cluster.list_running_disks().front();
  const SegmentIndex index = scan_segment(disk, disk.list_matching_files(is_segment_name).at(0)).value();
  std::deque<std::function<void()>> pending_reads;
  const auto queue_read = [&](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes, auto callback) {
    pending_reads.emplace_back([=, &disk] { callback(disk.read_blocking(name, offset, size_bytes)); });
  };
  const auto catalog = std::make_shared<StepCatalog>(Step{1}, std::vector{select_step_batches(index, {1}, {}).value()},
                                                     queue_read, [](const SegmentId&) { FAIL(); });
  std::optional<PatchRecord> record;
  StepCatalog::load_catalog(catalog, [](const CatalogPointer&) {});
  for (; !pending_reads.empty(); pending_reads.pop_front()) pending_reads.front()();

  catalog->read_record({}, [&](std::optional<PatchRecord> result) { record = std::move(result); });
  std::size_t read_count = 0;
  for (; !pending_reads.empty(); pending_reads.pop_front(), ++read_count) {
    EXPECT_LE(pending_reads.size(), 8);
    pending_reads.front()();
  }
  EXPECT_GE(read_count, kLargePatchLayout.static_chunk_count * kChunkSizeBytes / (kBatchTargetBytes + kChunkSizeBytes));
  EXPECT_EQ(flatten_chain(encode_raw_export(record.value())), cluster.get_expected_export({1}));
}

TEST(ReadWindow, FetchOfUnchangedChunksSkipsAHungDiskAfterOneTimeout) {
  StorageCluster cluster(4, {.patch_count = 1, .static_chunk_count = 1536}, {.keep_last = 1, .keep_every = 2});
  ASSERT_TRUE(cluster.commit_steps(1));
  cluster.get_machine(0).get_volume().is_hung = true;
  std::size_t read_count = 0;
  for (std::size_t index = 1; index < 4; ++index) {
    cluster.get_machine(index).get_volume().intercept_read = [&](const std::string&, std::uint64_t) {
      ++read_count;
      return std::error_code();
    };
  }
  cluster.compute_step({2});
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return read_count >= 47; }, 3s));
  ASSERT_TRUE(cluster.wait_for_commit({2}));
}

}  // namespace
}  // namespace nudge
