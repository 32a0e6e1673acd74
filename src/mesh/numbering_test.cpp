#include "mesh/numbering.h"

#include <gtest/gtest.h>

#include <set>

#include "mesh/topology.h"

namespace nudge::mesh {
namespace {

TEST(PatchNumbering, EnumeratesEveryRootOnceInIdOrder) {
  for (const Index& roots : {Index{1, 1, 1}, {2, 1, 1}, {3, 7, 1}, {17, 16, 1}, {1, 9, 1}, {3, 3, 3}, {5, 2, 9}}) {
    const PatchNumbering numbering(roots[2] > 1 ? 3 : 2, roots, 2, {1, 1, 1}, {roots[1], 2, roots[0]});
    std::set<Index> positions;
    for (std::uint64_t rank = 0; rank < numbering.count_roots(); ++rank) {
      const PatchId id = numbering.get_root_id(rank);
      const PatchLocation location = numbering.get_location(id);
      EXPECT_EQ(numbering.get_id(location), id);
      EXPECT_TRUE(rank == 0 || numbering.get_root_id(rank - 1) < id);
      positions.insert(location.position);
    }
    std::set<Index> expected;
    Box{{}, roots}.for_each_index([&](const Index& position) { expected.insert(position); });
    EXPECT_EQ(positions, expected);
  }
}

TEST(PatchNumbering, ConsecutiveRootsOfAPowerOfTwoGridShareAFace) {
  for (const Index& roots : {Index{32, 32, 1}, {16, 16, 16}}) {
    const PatchNumbering numbering(roots[2] > 1 ? 3 : 2, roots, 0);
    for (std::uint64_t rank = 1; rank < numbering.count_roots(); ++rank) {
      const Index from = numbering.get_location(numbering.get_root_id(rank - 1)).position;
      const Index to = numbering.get_location(numbering.get_root_id(rank)).position;
      ASSERT_EQ(std::abs(from[0] - to[0]) + std::abs(from[1] - to[1]) + std::abs(from[2] - to[2]), 1) << rank;
    }
  }
}

TEST(PatchNumbering, RangesOfOblongPatchesAreCompactInCells) {
  const PatchNumbering numbering(3, {8, 64, 1}, 1, {1, 1, 0}, {16, 4, 64});
  for (std::uint64_t rank = 0; rank < 16; ++rank) {
    const auto [x, y, z] = numbering.get_location(numbering.get_root_id(rank)).position;
    EXPECT_TRUE(x < 2 && y < 8) << rank;
    const PatchLocation child{1, {2 * x + 1, 2 * y + 1, 0}};
    EXPECT_EQ(numbering.get_location(numbering.get_id(child)), child);
    EXPECT_GT(numbering.get_id(child), numbering.get_root_id(rank));
    EXPECT_LE(numbering.get_id(child), numbering.get_tree_ids({x, y, z}).last);
  }
}

TEST(PatchNumbering, DescendantsLieBetweenTheirRootAndTheNext) {
  const Topology topology(3, {.root_patches = {3, 2, 5}, .max_level = 2});
  const PatchNumbering& numbering = topology.get_numbering();
  for (std::uint64_t rank = 0; rank + 1 < numbering.count_roots(); ++rank) {
    for (const PatchLocation& child : topology.list_children(numbering.get_location(numbering.get_root_id(rank)))) {
      EXPECT_GT(numbering.get_id(child), numbering.get_root_id(rank));
      for (const PatchLocation& grandchild : topology.list_children(child)) {
        const PatchId id = numbering.get_id(grandchild);
        EXPECT_GT(id, numbering.get_id(child));
        EXPECT_LT(id, numbering.get_root_id(rank + 1));
        EXPECT_EQ(numbering.get_location(id), grandchild);
      }
    }
  }
}

TEST(PatchNumbering, RefusesAGridWhoseIdsOverflow) {
  EXPECT_NO_THROW(PatchNumbering(3, {16, 16, 16}, 15));
  EXPECT_THROW(PatchNumbering(3, {17, 16, 16}, 15), Error);
}

}  // namespace
}  // namespace nudge::mesh
