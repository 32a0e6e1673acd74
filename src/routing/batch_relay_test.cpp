#include "routing/batch_relay.h"

#include <gtest/gtest.h>

#include <bit>
#include <set>

namespace nudge {
namespace {

TEST(NextHopTest, PrefersTheNearestConnectedRankThatHalvesTheDistance) {
  const auto find_hop = [](const std::set<Rank>& connected_ranks) {
    return find_next_hop(10, 90, 100, [&](Rank rank) { return connected_ranks.contains(rank); });
  };
  EXPECT_EQ(find_hop({60, 90, 95}), 90U);
  EXPECT_EQ(find_hop({60, 95}), 95U);
  EXPECT_EQ(find_hop({50}), 50U);
  EXPECT_EQ(find_hop({49, 100}), 90U);
}

TEST(NextHopTest, AllPairsNeedLogarithmicallyManyHopsAndLinks) {
  for (const Rank node_count : {2U, 17U, 300U}) {
    const auto bit_count = static_cast<std::size_t>(std::bit_width(node_count));
    std::vector<std::set<Rank>> opened_links(node_count);
    for (Rank source = 0; source < node_count; ++source) {
      for (Rank destination = 0; destination < node_count; ++destination) {
        std::size_t hop_count = 0;
        for (Rank rank = source; rank != destination;) {
          std::set<Rank>& links = opened_links[rank];
          rank = find_next_hop(rank, destination, node_count, [&](Rank hop) { return links.contains(hop); });
          links.insert(rank);
          ASSERT_LT(rank, node_count);
          ASSERT_LE(++hop_count, bit_count);
          ASSERT_LE(links.size(), 4 * bit_count);
        }
      }
    }
  }
}

}  // namespace
}  // namespace nudge
