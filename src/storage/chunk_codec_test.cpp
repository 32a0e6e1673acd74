#include "storage/chunk_codec.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/testing/mutation.h"

namespace nudge {
namespace {

constexpr ChunkLayout kCubeLayout{16, 256};

ChunkEncoding create_mixed_encoding(std::uint8_t difference_order) {
  using enum PlaneCodec;
  return {difference_order, {kNone, kLz4, kZstd, kNone, kLz4, kZstd, kLz4, kZstd}};
}

Buffer create_smooth_cubes() {
  std::vector<double> values;
  for (int z = 0; z < 32; ++z) {
    for (int y = 0; y < 16; ++y) {
      for (int x = 0; x < 16; ++x) values.push_back(3 + std::sin(0.01 * x + 0.023 * y + 0.007 * z));
    }
  }
  return Buffer::copy_from(std::as_bytes(std::span(values)));
}

TEST(ChunkCodec, RestoresEverySizeWithAnyLayout) {
  const Buffer cubes = create_smooth_cubes();
  for (std::uint8_t order = 0; order <= kMaxDifferenceOrder; ++order) {
    for (const std::size_t size_bytes : {1, 2047, 2048, 4099, 65535, 65536}) {
      for (const ChunkLayout& layout : {ChunkLayout{}, {1, 1}, {3, 17, 11}, {0, 5}, {17, 65535, 60000}, kCubeLayout}) {
        const Buffer content = cubes.slice(0, size_bytes);
        const Hash128 hash = hash_bytes(content.get_bytes());
        for (const ChunkEncoding& encoding : {create_mixed_encoding(order), ChunkEncoding{order, {}, true}}) {
          const Buffer frame = compress_chunk(content.get_bytes(), hash, encoding, layout);
          EXPECT_TRUE(is_frame_intact(frame.get_bytes(), hash));
          EXPECT_EQ(decompress_chunk(frame.get_bytes(), hash), content);
        }
      }
    }
  }
}

TEST(ChunkCodec, LayoutMakesSmoothValuesSmaller) {
  const Buffer cubes = create_smooth_cubes().slice(7 * sizeof(double), 60'000);
  const auto count_frame_bytes = [&](const ChunkLayout& layout) {
    const ChunkEncoding encoding = create_uniform_encoding(2, PlaneCodec::kLz4);
    return compress_chunk(cubes.get_bytes(), hash_bytes(cubes.get_bytes()), encoding, layout).size();
  };
  EXPECT_LT(count_frame_bytes({16, 256, 7}), count_frame_bytes({}) * 3 / 4);
  EXPECT_LT(count_frame_bytes({16, 256, 7}), count_frame_bytes(kCubeLayout));
}

TEST(ChunkCodec, RefusesContentWithAnotherHash) {
  EXPECT_TRUE(compress_chunk(create_smooth_cubes().get_bytes(), hash_bytes({}), create_mixed_encoding(1)).empty());
}

TEST(ChunkCodec, FuzzedFrameNeverYieldsWrongBytes) {
  const Buffer content = create_smooth_cubes().slice(0, 2048);
  const Hash128 hash = hash_bytes(content.get_bytes());
  std::mt19937_64 random(3);
  for (const ChunkEncoding& encoding : {create_uniform_encoding(2, PlaneCodec::kLz4),
                                        create_uniform_encoding(2, PlaneCodec::kZstd), ChunkEncoding{2, {}, true}}) {
    const Buffer frame = compress_chunk(content.get_bytes(), hash, encoding, kCubeLayout);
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
