#include "storage/segment_format.h"

#include <random>

#include "base/testing/mutation.h"
#include "storage/chunk_codec.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

constexpr std::uint64_t kChecksumBytes = sizeof(Hash128);
constexpr SegmentId kSegment{{7}, 1};

void recompute_checksum(MutableBytes section, std::uint64_t seed) {
  const Hash128 checksum = hash_bytes(section.first(section.size() - kChecksumBytes), seed);
  std::memcpy(section.last(kChecksumBytes).data(), &checksum, kChecksumBytes);
}

TEST(SegmentFormat, RefusesOtherVersion) {
  const StorageCluster cluster(3);
  Buffer batch = flatten_chain(SegmentEncoder(kSegment, {}).encode_records({cluster.create_record({1}, 0)})[0].bytes);
  batch.get_mutable_bytes()[4] = std::byte{4};
  EXPECT_FALSE(decode_batch_header({batch}));
  recompute_checksum(batch.get_mutable_bytes().first(kBatchHeaderBytes), 0);
  EXPECT_THAT([&] { return decode_batch_header({batch}); }, throws_error_with("format version 4"));
}

TEST(SegmentFormat, OnlyABatchWithAPackedFrameHasVersion3) {
  const StorageCluster cluster(3);
  SegmentEncoder encoder(kSegment, {});
  for (const std::uint64_t step : {1, 2, 3}) {
    PatchRecord record = cluster.create_record({step}, 0);
    Chunk& chunk = record.chunks.front();
    chunk.data = compress_chunk(chunk.data.get_bytes(), chunk.hash, {.is_packed = step == 2});
    chunk.is_compressed = true;
    const Buffer batch = flatten_chain(encoder.encode_records({record})[0].bytes);
    EXPECT_EQ(static_cast<int>(batch.get_bytes()[4]), step == 2 ? 3 : 2);
    EXPECT_TRUE(decode_batch_header({batch}));
  }
}

TEST(SegmentFormat, EncoderForgetsTheKeysOfRewrittenChunks) {
  const StorageCluster cluster(3);
  SegmentEncoder encoder(kSegment, {});
  PatchRecord record = cluster.create_record({1}, 0);
  const Chunk first_chunk = record.chunks.front();
  // The first chunk is written with the same bytes in each step, and the second is equal to it and unchanged.
  record.chunks.assign(2, first_chunk);
  record.chunks[1].serial = 1000;
  for (std::uint64_t step = 1; step <= 100; ++step) {
    record.step = {step};
    record.chunks[0].serial = step;
    encoder.drop_keys_before({step - 1});
    std::ignore = encoder.encode_records({record});
    record.chunks[1].data = {};
  }
  for (std::uint64_t serial = 2; serial < 90; ++serial) EXPECT_FALSE(encoder.find_chunk({first_chunk.hash, serial}));
  for (const std::uint64_t serial : {99, 100, 1000}) EXPECT_TRUE(encoder.find_chunk({first_chunk.hash, serial}));
}

TEST(SegmentFormat, FuzzedFileNeverYieldsWrongBytes) {
  StorageCluster cluster(3, {.patch_count = 1, .rewritten_bytes = 3700});
  ASSERT_TRUE(cluster.commit_steps(3));
  SimulatedFile& file = cluster.get_machine(0).get_volume().files.begin()->second;
  const Buffer original = file.read(0, file.get_size_bytes());
  std::mt19937_64 random(1);
  int refusal_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    file = {};
    file.write(
        0, {mutate_bytes(original, random).slice(0, trial % 4 == 0 ? random() % original.size() : original.size())});
    const Step step{random() % 3 + 1};
    try {
      ASSERT_EQ(cluster.export_from_disks({cluster.list_running_disks()[0]}, step), cluster.get_expected_export(step));
    } catch (const Error&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 1000);
  EXPECT_LT(refusal_count, 4000);
}

EncodedBatch encode_small_records(std::uint64_t record_count) {
  const StorageCluster cluster(3, {.patch_count = record_count, .rewritten_bytes = 16});
  std::vector<PatchRecord> records;
  while (records.size() < record_count) records.push_back(cluster.create_record({1}, records.size()));
  return SegmentEncoder(kSegment, {}).encode_records(records).at(0);
}

void fuzz_metadata(const EncodedBatch& batch) {
  const BatchLocation& location = batch.location;
  const Buffer original = flatten_chain(batch.bytes).slice(location.get_metadata_offset(), location.metadata_bytes);
  std::mt19937_64 random(2);
  int accepted_count = 0;
  for (int trial = 0; trial < 20000; ++trial) {
    Buffer bytes = mutate_bytes(original, random);
    recompute_checksum(bytes.get_mutable_bytes(), kSegment.writer.value ^ mix_bits(kSegment.sequence ^ mix_bits(0)));
    const std::optional<BatchMetadata> metadata = decode_batch_metadata(kSegment, location, bytes);
    if (!metadata) continue;
    ++accepted_count;
    std::vector<ChunkExtent> chunks = metadata->chunks;
    for (const StoredRecord& record : metadata->records) std::ranges::copy(record.chunks, std::back_inserter(chunks));
    for (const ChunkExtent& chunk : chunks) {
      ASSERT_LT(chunk.offset, location.get_metadata_offset());
      ASSERT_LE(chunk.offset + chunk.size_bytes, location.get_metadata_offset());
    }
  }
  EXPECT_GT(accepted_count, 100);
}

TEST(SegmentFormat, FuzzedMetadataWithValidChecksumStaysInBounds) {
  const EncodedBatch plain_batch = encode_small_records(2);
  const EncodedBatch compressed_batch = encode_small_records(40);
  EXPECT_LT(compressed_batch.location.metadata_bytes, 15 * plain_batch.location.metadata_bytes);
  EXPECT_TRUE(is_batch_intact(kSegment, compressed_batch.location, flatten_chain(compressed_batch.bytes)));
  fuzz_metadata(plain_batch);
  fuzz_metadata(compressed_batch);
}

}  // namespace
}  // namespace nudge
