#include "storage/chunk_transform.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace nudge {
namespace {

using Words = std::vector<std::uint64_t>;

/// The stored format, word by word. Pass k leaves the first k layers of each run unchanged.
Words compute_expected_differences(Words words, const ChunkLayout& layout, std::size_t order) {
  const std::vector<std::size_t> strides{1, layout.row_stride, layout.plane_stride, 0};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::size_t stride = strides[axis];
    const std::size_t period = strides[axis + 1];
    for (std::size_t pass = 1; pass <= order && stride > 0; ++pass) {
      const Words input = words;
      for (std::size_t index = 0; index < words.size(); ++index) {
        const std::size_t run_index = period == 0 ? index : std::min(index, (layout.first_index + index) % period);
        if (run_index >= pass * stride) words[index] -= input[index - stride];
      }
    }
  }
  return words;
}

TEST(ChunkTransform, MatchesTheFormatAndRestoresTheWordsWithAnyLayout) {
  std::mt19937_64 random(5);
  const auto draw_number = [&] { return static_cast<std::uint16_t>(random() % (1U << random() % 17)); };
  for (int trial = 0; trial < 3000; ++trial) {
    const ChunkLayout layout{draw_number(), draw_number(), draw_number()};
    const auto order = static_cast<std::uint8_t>(trial % (kMaxDifferenceOrder + 1));
    Words original(1 + draw_number() % 8192);
    std::ranges::generate(original, std::ref(random));
    Words words(original.size());
    compute_differences(std::as_bytes(std::span(original)).data(), words, layout, order);
    ASSERT_EQ(words, compute_expected_differences(original, layout, order)) << "trial " << trial;
    sum_differences(words, layout, order);
    ASSERT_EQ(words, original) << "trial " << trial;
  }
}

}  // namespace
}  // namespace nudge
