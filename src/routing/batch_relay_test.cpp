#include "routing/batch_relay.h"

#include <gtest/gtest.h>

#include <set>

namespace nudge {
namespace {

TEST(OverlayTest, ReachesEveryRankInOneHopPerDigitOverFewNeighbors) {
  struct Case {
    Rank node_count;
    int digit_count;
  };
  for (const Case& test_case : {Case{2, 1}, {16, 1}, {17, 2}, {61, 2}, {256, 2}, {257, 3}, {1009, 3}}) {
    for (Rank source = 0; source < test_case.node_count; ++source) {
      std::set<Rank> first_hops;
      for (Rank destination = 0; destination < test_case.node_count; ++destination) {
        int hop_count = 0;
        for (Rank rank = source; rank != destination; ++hop_count) {
          rank = find_next_overlay_hop(SlotMap(test_case.node_count), rank, destination);
          ASSERT_LT(rank, test_case.node_count);
          ASSERT_LT(hop_count, test_case.digit_count);
          if (hop_count == 0) first_hops.insert(rank);
        }
      }
      ASSERT_LE(first_hops.size(), test_case.digit_count * (kOverlayRadix - 1));
    }
  }
}

}  // namespace
}  // namespace nudge
