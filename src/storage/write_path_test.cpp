// What is acknowledged can be read back, byte for byte.
#include <gmock/gmock.h>

#include "storage/segment_format.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

/// The masks of variants 0 and 1 differ, but have the same hash.
Chunk create_colliding_chunk(std::uint64_t variant, std::uint64_t serial) {
  std::vector<std::uint32_t> mask(512);
  const std::uint32_t bits = variant == 0 ? 0x2864d120 : 0xdc628010;
  for (std::uint32_t index = 0; index < 32; ++index) mask[index / 2 * 16 + index % 2] = bits >> index & 1U;
  const Buffer data = Buffer::copy_from(as_bytes(std::span(mask)));
  return {hash_bytes(data.get_bytes()), data, serial};
}

/// The only record of `step`, with one block per chunk.
PatchRecord create_single_record(Step step, const std::vector<Chunk>& chunks) {
  PatchRecord record{.step = step, .token = kTotalToken, .chunks = chunks};
  for (const Chunk& chunk : chunks) record.block_sizes.push_back(chunk.data.size());
  record.hash = compute_patch_hash(record);
  return record;
}

bool commit_record(StorageCluster& cluster, const PatchRecord& record) {
  cluster.get_storage(0).write_record(record);
  cluster.get_storage(0).finish_step(record.step, {}, std::vector<ReductionResult>{});
  return cluster.wait_for_commit(record.step);
}

TEST(WritePath, CollidingUnchangedChunksReachNewSegmentUnmixed) {
  StorageCluster cluster(3);
  std::vector<Chunk> chunks;
  for (std::uint64_t serial = 1; serial <= 6; ++serial) chunks.push_back(create_colliding_chunk(serial % 2, serial));
  ASSERT_EQ(chunks[0].hash, chunks[1].hash);
  ASSERT_NE(chunks[0].data, chunks[1].data);
  PatchRecord record = create_single_record({1}, chunks);
  const Buffer expected = flatten_chain(encode_raw_export(record));
  ASSERT_TRUE(commit_record(cluster, record));

  cluster.get_machine(1).kill();
  cluster.restart_node(1);
  cluster.start_epoch();
  record.step = {2};
  for (Chunk& chunk : record.chunks) chunk.data = {};
  ASSERT_TRUE(commit_record(cluster, record));
  for (const Step step : {Step{1}, Step{2}}) EXPECT_EQ(cluster.export_from_cluster(step, 0), expected);
}

TEST(WritePath, RecordWithUnchangedChunksMayPrecedeThePreviousRecordOfItsPatch) {
  // Each record fills a group of a node with 8 workers, so it is appended as soon as it arrives.
  StorageCluster cluster(3, {.patch_count = 1, .rewritten_bytes = 3 << 20, .static_chunk_count = 4}, {}, false, 8);
  for (const Step step : {Step{3}, Step{2}, Step{1}}) {
    PatchRecord record = cluster.create_record(step, 0);
    for (std::size_t index = 0; step.value > 1 && index < record.chunks.size(); ++index) {
      if (record.chunks[index].hash == cluster.create_record(step - 1, 0).chunks[index].hash)
        record.chunks[index].data = {};
    }
    cluster.get_storage(0).write_record(std::move(record));
    cluster.get_simulator().run_for(std::chrono::seconds(1));
  }
  for (const Step step : {Step{1}, Step{2}, Step{3}}) {
    cluster.get_storage(0).finish_step(step, {}, std::vector<ReductionResult>{});
    ASSERT_TRUE(cluster.wait_for_commit(step));
    EXPECT_EQ(cluster.export_from_cluster(step, 0), cluster.get_expected_export(step));
  }
}

TEST(WritePath, RewrittenChunkWithEqualBytesIsStoredTwiceAtMost) {
  SegmentEncoder encoder({}, {});
  std::vector<std::uint64_t> stored_bytes;
  for (std::uint64_t step = 1; step <= 5; ++step) {
    const PatchRecord record = create_single_record({step}, {create_colliding_chunk(step / 5, step)});
    stored_bytes.push_back(encoder.encode_records({record}).at(0).location.data_bytes);
  }
  EXPECT_THAT(stored_bytes, testing::ElementsAre(2048, 2048, 0, 0, 2048));
}

TEST(WritePath, RecordThatChangedAfterHashingIsNeverCommitted) {
  for (const bool changes_descriptor : {false, true}) {
    StorageCluster cluster(4);
    ASSERT_TRUE(commit_record(cluster, create_single_record({1}, {create_colliding_chunk(0, 1)})));
    PatchRecord record = create_single_record({2}, {create_colliding_chunk(0, 2), create_colliding_chunk(1, 3)});
    if (changes_descriptor) {
      record.descriptor = record.chunks[0].data;
    } else {
      record.chunks[1].data.get_mutable_bytes()[100] = std::byte{7};
    }
    EXPECT_FALSE(commit_record(cluster, record));
    EXPECT_EQ(cluster.get_log().failure,
              changes_descriptor ? "modified step 2, descriptor" : "modified step 2, block 1");
    EXPECT_TRUE(cluster.get_log().pause_reasons.empty());
    EXPECT_EQ(cluster.verify_step({1}).min_copies, 3);
  }
}

}  // namespace
}  // namespace nudge
