#include "storage/chunk_codec.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/testing/mutation.h"

namespace nudge {
namespace {

constexpr DifferenceStrides kCubeStrides{1, 1, 16, 16, 256, 256};

Buffer create_smooth_cubes() {
  std::vector<double> values;
  for (int z = 0; z < 32; ++z) {
    for (int y = 0; y < 16; ++y) {
      for (int x = 0; x < 16; ++x) values.push_back(3 + std::sin(0.01 * x + 0.023 * y + 0.007 * z));
    }
  }
  return Buffer::copy_from(std::as_bytes(std::span(values)));
}

TEST(ChunkCodec, RestoresEverySizeWithAnyStrides) {
  const Buffer cubes = create_smooth_cubes();
  for (const ChunkCodec codec : kChunkCodecs) {
    for (const std::size_t size_bytes : {2047, 2048, 4099, 65535, 65536}) {
      for (const DifferenceStrides& strides : {DifferenceStrides{}, {2, 17, 65535}, kCubeStrides}) {
        const Buffer content = cubes.slice(0, size_bytes);
        const Hash128 hash = hash_bytes(content.get_bytes());
        const Buffer frame = compress_chunk(content.get_bytes(), hash, codec, strides);
        EXPECT_TRUE(is_frame_intact(frame.get_bytes(), hash));
        EXPECT_EQ(decompress_chunk(frame.get_bytes(), hash), content);
      }
    }
  }
}

TEST(ChunkCodec, LayoutMakesSmoothValuesSmaller) {
  const Buffer cubes = create_smooth_cubes();
  const auto count_frame_bytes = [&](const DifferenceStrides& strides) {
    return compress_chunk(cubes.get_bytes(), hash_bytes(cubes.get_bytes()), ChunkCodec::kLz4, strides).size();
  };
  EXPECT_LT(count_frame_bytes(kCubeStrides), count_frame_bytes({1, 1}) * 3 / 4);
}

TEST(ChunkCodec, RefusesRandomBytesAndContentWithAnotherHash) {
  std::vector<std::uint64_t> words(1000);
  std::ranges::generate(words, std::mt19937_64(1));
  const ConstBytes noise = std::as_bytes(std::span(words));
  for (const ChunkCodec codec : kChunkCodecs) {
    EXPECT_TRUE(compress_chunk(noise, hash_bytes(noise), codec, {1}).empty());
    EXPECT_TRUE(compress_chunk(create_smooth_cubes().get_bytes(), hash_bytes(noise), codec, {1}).empty());
  }
}

TEST(ChunkCodec, FuzzedFrameNeverYieldsWrongBytes) {
  const Buffer content = create_smooth_cubes().slice(0, 2048);
  const Hash128 hash = hash_bytes(content.get_bytes());
  std::mt19937_64 random(3);
  for (const ChunkCodec codec : kChunkCodecs) {
    const Buffer frame = compress_chunk(content.get_bytes(), hash, codec, kCubeStrides);
    EXPECT_FALSE(is_frame_intact(frame.get_bytes(), hash_bytes({})));
    for (int trial = 0; trial < 5000; ++trial) {
      const Buffer mutant =
          mutate_bytes(frame, random).slice(0, trial % 4 == 0 ? random() % frame.size() : frame.size());
      ASSERT_EQ(is_frame_intact(mutant.get_bytes(), hash), mutant == frame);
      const Buffer result = decompress_chunk(mutant.get_bytes(), hash);
      ASSERT_TRUE(result.empty() || result == content);
    }
  }
}

}  // namespace
}  // namespace nudge
