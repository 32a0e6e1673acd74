#include "platform/packed_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace nudge {
namespace {

TEST(PackedMap, MatchesStdMapUnderRandomOperations) {
  using Key = std::array<std::uint64_t, 3>;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    std::mt19937_64 generator(seed);
    // The large stride wraps around, so the differences have both signs and all lengths.
    const std::uint64_t stride = seed % 2 == 0 ? 1 : generator();
    PackedMap<Key, std::uint64_t> packed;
    std::map<Key, std::uint64_t> expected;
    for (std::uint64_t index = 0; index < 40'000; ++index) {
      const Key key{generator() % 4, generator() % 3 * stride, generator() % 500 * stride};
      const auto found = expected.find(key);
      ASSERT_EQ(packed.find_value(key), found == expected.end() ? std::nullopt : std::optional(found->second));
      if (found == expected.end()) {
        packed.add_value(key, expected[key] = seed < 2 ? key[2] : generator());
      } else {
        ASSERT_EQ(packed.take_value(key), expected.extract(found).mapped());
      }
    }
    for (std::uint64_t last_prefix = 0; last_prefix < 4; ++last_prefix) {
      EXPECT_FALSE(packed.is_empty());
      packed.erase_prefix([&](const Key& key) { return key[0] <= last_prefix; },
                          [&](std::uint64_t value) { EXPECT_EQ(value, expected.extract(expected.begin()).mapped()); });
      for (const auto& [key, value] : expected) {
        ASSERT_GT(key[0], last_prefix);
        ASSERT_EQ(packed.find_value(key), value);
      }
    }
    EXPECT_TRUE(packed.is_empty());
  }
}

}  // namespace
}  // namespace nudge
