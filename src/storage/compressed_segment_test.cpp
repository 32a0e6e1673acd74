// Segments with compressed chunks, and in reused files, on every path that reads or copies them.
#include <gtest/gtest.h>

#include "archive/prune_files.h"
#include "storage/segment_format.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

constexpr PatchLayout kCompressedLayout{.static_chunk_count = 4, .is_compressed = true};

void expect_three_exact_copies(StorageCluster& cluster, Step step) {
  EXPECT_GE(cluster.verify_step(step).min_copies, 3);
  EXPECT_EQ(cluster.export_from_cluster(step, 0), cluster.get_expected_export(step));
  EXPECT_EQ(cluster.export_from_disks(cluster.list_running_disks(), step), cluster.get_expected_export(step));
}

TEST(CompressedSegment, UnchangedChunksReachANewSegmentAndRepairRestoresTheCopies) {
  StorageCluster cluster(5, kCompressedLayout);
  ASSERT_TRUE(cluster.commit_steps(3));
  cluster.get_machine(2).kill();
  for (const Step step : {Step{4}, Step{5}}) cluster.compute_step(step);
  cluster.start_epoch();
  for (const Step step : {Step{4}, Step{5}}) cluster.compute_step(step);
  ASSERT_TRUE(cluster.wait_for_commit({5}));
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  for (std::uint64_t step = 1; step <= 5; ++step) expect_three_exact_copies(cluster, {step});
}

TEST(CompressedSegment, CompactionKeepsTheFrames) {
  StorageCluster cluster(3, kCompressedLayout);
  ASSERT_TRUE(cluster.commit_steps(30));
  cluster.update_log([](SharedLog& log) { log.variables.insert(format_prune_variable({{29}, 20})); });
  ASSERT_TRUE(cluster.commit_steps(2));
  cluster.get_simulator().run_for(std::chrono::seconds(5));
  for (const Step step : {Step{20}, Step{30}}) expect_three_exact_copies(cluster, step);
  std::uint64_t compacted_bytes = 0;
  for (const auto& [name, file] : cluster.get_machine(0).get_volume().files) {
    if (!name.ends_with("-00000002.segment")) compacted_bytes += file.get_size_bytes();
  }
  // The two steps take less than the content of one.
  EXPECT_LT(compacted_bytes, kCompressedLayout.patch_count * kCompressedLayout.static_chunk_count * kChunkSizeBytes);
}

TEST(CompressedSegment, ArchiveIsCompressedWhetherOrNotTheCopiesAre) {
  for (const bool is_compressed : {false, true}) {
    const PatchLayout layout{.static_chunk_count = 4, .is_compressed = is_compressed};
    StorageCluster cluster(3, layout, {.final_step = {4}, .keep_every = 2}, true);
    ASSERT_TRUE(cluster.commit_steps(4));
    ASSERT_TRUE(cluster.finish_run());
    EXPECT_EQ(cluster.export_from_disks({&cluster.get_archive()}, {2}), cluster.get_expected_export({2}));
    std::uint64_t archived_bytes = 0;
    for (const auto& [name, file] : cluster.get_simulator().get_archive().files)
      archived_bytes += file.get_size_bytes();
    EXPECT_LT(archived_bytes, layout.patch_count * kChunkSizeBytes);
  }
}

TEST(ReusedFile, BatchesOfTheFormerSegmentAreIgnored) {
  const StorageCluster former_cluster(3, {.patch_count = 6});
  SegmentEncoder former_encoder({{77}, 1}, {});
  BufferChain former_batches;
  for (std::uint64_t index = 0; index < 40; ++index) {
    const auto batches = former_encoder.encode_records({former_cluster.create_record({1 + index % 5}, index)});
    std::ranges::copy(batches.at(0).bytes, std::back_inserter(former_batches));
  }
  const Buffer former_bytes = flatten_chain(former_batches);

  StorageCluster cluster(3);
  ASSERT_TRUE(cluster.commit_steps(3));
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.get_machine(index).cut_power();
    for (auto& [name, file] : cluster.get_machine(index).get_volume().files) {
      const std::uint64_t end_offset = file.get_size_bytes();
      file.write(end_offset, {former_bytes.slice(end_offset, former_bytes.size() - end_offset)});
    }
    cluster.restart_node(index);
  }
  cluster.start_epoch();
  ASSERT_TRUE(cluster.commit_steps(2));
  ASSERT_TRUE(cluster.wait_for_min_copies(3));
  for (std::uint64_t step = 1; step <= 5; ++step) {
    expect_three_exact_copies(cluster, {step});
    EXPECT_EQ(cluster.verify_step({step}).corrupt_copy_count, 0);
  }
}

}  // namespace
}  // namespace nudge
