#include "storage/bit_packing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

namespace nudge {
namespace {

/// Follows docs/reference/segment-format.md bit by bit.
std::vector<std::byte> compute_expected_packing(std::vector<std::uint64_t> words, bool is_signed) {
  for (std::uint64_t& word : words) word = is_signed ? word << 1U ^ -(word >> 63U) : word;
  std::vector<std::byte> widths;
  std::vector<std::uint64_t> lanes;
  std::size_t position = 0;
  for (auto group = words.begin(); group != words.end(); group += 4) {
    const std::size_t width = std::bit_width(*std::max_element(group, group + 4));
    widths.push_back(static_cast<std::byte>(width));
    for (std::size_t bit = 0; bit < width; ++bit, ++position) {
      lanes.resize(position / 64 * 4 + 4);
      for (int lane = 0; lane < 4; ++lane)
        lanes[position / 64 * 4 + lane] |= (group[lane] >> bit & 1U) << position % 64;
    }
  }
  std::ranges::copy(std::as_bytes(std::span(lanes)), std::back_inserter(widths));
  return widths;
}

TEST(BitPacking, MatchesTheFormatAndRestoresWordsOfAnyWidth) {
  std::mt19937_64 random(7);
  for (unsigned trial = 0; trial < 2000; ++trial) {
    const bool is_signed = trial % 2 == 0;
    const unsigned max_width = trial % 65;
    std::vector<std::uint64_t> words(4 * (1 + random() % 40));
    for (std::uint64_t& word : words) {
      const std::uint64_t width = trial % 3 == 0 ? max_width : random() % (max_width + 1);
      word = width == 0 ? 0 : random() >> (64 - width);
      if (is_signed && max_width > 0 && random() % 2 == 0) word = ~word;
    }
    std::vector<std::byte> stored(compute_packing_capacity(words.size()));
    stored.resize(pack_words(words, is_signed, stored.data()));
    stored.shrink_to_fit();
    ASSERT_EQ(stored, compute_expected_packing(words, is_signed)) << "trial " << trial;
    std::vector<std::uint64_t> restored(words.size(), 1);
    ASSERT_TRUE(unpack_words(stored, is_signed, restored));
    ASSERT_EQ(restored, words) << "trial " << trial;
  }
}

TEST(BitPacking, RefusesAWrongSizeOrWidth) {
  std::vector<std::uint64_t> words(4);
  const auto is_accepted = [&](int width, std::size_t size_bytes) {
    return unpack_words(std::vector(size_bytes, static_cast<std::byte>(width)), false, words);
  };
  EXPECT_TRUE(is_accepted(64, 33));
  for (const std::size_t size_bytes : {0, 1, 32, 34, 65}) EXPECT_FALSE(is_accepted(64, size_bytes));
  EXPECT_FALSE(is_accepted(65, 65));
}

}  // namespace
}  // namespace nudge
