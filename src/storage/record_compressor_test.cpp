#include "storage/record_compressor.h"

#include <gtest/gtest.h>

#include <random>

#include "base/simulated_time.h"
#include "graph/patch_state.h"
#include "graph/testing/ring_application.h"

namespace nudge {
namespace {

/// Of 500 records with a block of small integers and one of random words: how many have each block compressed.
std::array<int, 2> count_compressed_blocks(RecordCompressor& compressor) {
  std::mt19937_64 random(1);
  std::array<int, 2> counts{};
  for (int index = 0; index < 500; ++index) {
    PatchState state;
    for (const BlockId block : {0, 1}) {
      for (auto& word : view_as<std::uint64_t>(state.resize_block(block, 2048, Lifetime::kPersistent))) {
        word = block == 0 ? random() % 1000 : random();
      }
    }
    PatchRecord record = state.create_record({1});
    compressor.compress_record(record);
    EXPECT_EQ(compute_patch_hash(record), record.hash);
    for (const BlockId block : {0, 1}) counts[block] += record.chunks[block].is_compressed ? 1 : 0;
  }
  return counts;
}

TEST(RecordCompressor, CompressesOnlyTheBlocksForWhichItPaysAtTheCurrentCost) {
  const RingApplication application({});
  RecordCompressor compressor(application);
  const SimulatedTimeScope simulated_time;
  for (const double stored_byte_seconds : {0.3e-9, 20e-9, 0.3e-9}) {
    compressor.set_stored_byte_seconds(stored_byte_seconds);
    const auto [integer_count, random_count] = count_compressed_blocks(compressor);
    EXPECT_NEAR(integer_count, stored_byte_seconds > 2e-9 ? 500 : 0, 20);
    EXPECT_EQ(random_count, 0);
  }
}

TEST(RecordCompressor, PacksBitsUnlessAByteIsWorthTheSlowerCodecs) {
  for (const double stored_byte_seconds : {2e-9, 200e-9}) {
    RecordCompressor compressor([](BlockId) { return BlockLayout{}; });
    compressor.set_stored_byte_seconds(stored_byte_seconds);
    const SimulatedTimeScope simulated_time;
    std::mt19937_64 random(1);
    PatchState state;
    for (auto& word : view_as<std::uint64_t>(state.resize_block(0, kChunkSizeBytes, Lifetime::kPersistent)))
      word = random() >> 48U;
    PatchRecord record = state.create_record({1});
    compressor.compress_record(record);
    ASSERT_TRUE(record.chunks[0].is_compressed);
    EXPECT_EQ(is_frame_packed(record.chunks[0].data.get_bytes()), stored_byte_seconds < 10e-9);
  }
}

TEST(RecordCompressor, UncompressedChunkDoesNotKeepACompressedBlockShared) {
  RecordCompressor compressor([](BlockId) { return BlockLayout{}; });
  compressor.set_stored_byte_seconds(200e-9);
  const SimulatedTimeScope simulated_time;
  PatchState state;
  const std::byte* const block = state.resize_block(0, kChunkSizeBytes + 8, Lifetime::kPersistent).data();
  PatchRecord record = state.create_record({1});
  compressor.compress_record(record);
  ASSERT_TRUE(record.chunks[0].is_compressed && !record.chunks[1].is_compressed);
  EXPECT_EQ(state.write_block(0, {}).data(), block);
}

TEST(StoredByteCost, CountsTheDiskOnlyWhileCommitsAreAwaited) {
  StoredByteCost cost;
  for (const bool is_awaited : {false, true, false}) {
    for (int commit = 0; commit < 300; ++commit) cost.record_commit(is_awaited);
    EXPECT_NEAR(cost.estimate_seconds({.cpu_seconds_per_byte = 1e-9}, 10e-9, 1), is_awaited ? 34e-9 : 4e-9, 1e-10);
  }
}

TEST(StoredByteCost, CountsTheBandwidthOfLinkThreadsOnlyWhileCommitsAreAwaited) {
  const LinkEstimate link{.cpu_seconds_per_byte = 1e-9, .bulk_bytes_per_second = 1e8};
  StoredByteCost cost;
  EXPECT_NEAR(cost.estimate_seconds(link, 0, 1), 20e-9, 1e-10);
  EXPECT_NEAR(cost.estimate_seconds(link, 0, 10), 4e-9, 1e-10);
  for (int commit = 0; commit < 4; ++commit) cost.record_commit(true);
  EXPECT_NEAR(cost.estimate_seconds(link, 0, 10), 200e-9, 1e-10);
}

TEST(RecordCompressor, TakesNoDifferencesOfNoise) {
  RecordCompressor compressor([](BlockId) { return BlockLayout{16, 256}; });
  compressor.set_stored_byte_seconds(20e-9);
  const SimulatedTimeScope simulated_time;
  std::mt19937_64 random(1);
  PatchState state;
  for (auto& word : view_as<std::uint64_t>(state.resize_block(0, kChunkSizeBytes, Lifetime::kPersistent)))
    word = random() >> 16U;
  PatchRecord record = state.create_record({1});
  compressor.compress_record(record);
  EXPECT_NEAR(record.chunks[0].data.size(), kChunkSizeBytes * 0.75, 200);
}

}  // namespace
}  // namespace nudge
