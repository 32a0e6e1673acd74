#include "balancing/tile_moves.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/testing/ring_application.h"

namespace nudge {
namespace {

using testing::ElementsAre;

/// The parameter selects cut_nearest_ranges or move_tiles.
class TileMovesTest : public testing::TestWithParam<bool> {
 protected:
  /// Tile i has the id i. Each takes one second per step and to move, and has one byte.
  void add_nodes(const std::vector<int>& tile_counts) {
    for (const int count : tile_counts) {
      const NodeId id{problem_.nodes.size() + 1};
      problem_.nodes.push_back({.id = id,
                                .seconds = 1.0 * count,
                                .size_bytes = 1.0 * count,
                                .lost_seconds = 1000,
                                .imbalanced_step_count = 10});
      for (int index = 0; index < count; ++index) {
        const PatchId patch{problem_.tiles.size()};
        problem_.tiles.push_back({{patch, patch}, id, 1, 1, 1});
        map_.assign_ranges({{{patch, kAllPatches.last}, id}});
      }
    }
  }
  [[nodiscard]] MovePlan plan_moves() const {
    return GetParam() ? cut_nearest_ranges(problem_) : move_tiles(problem_, map_);
  }

  RingApplication application_{{}};
  MoveProblem problem_;
  TileMap map_{NodeId{1}};
};
INSTANTIATE_TEST_SUITE_P(RangesAndSingleTiles, TileMovesTest, testing::Bool());

TEST_P(TileMovesTest, EqualLoadsMoveNothing) {
  add_nodes({10, 10, 10});
  EXPECT_EQ(plan_moves().map, map_);
  EXPECT_EQ(plan_moves().migration_seconds, 0);
}

TEST_P(TileMovesTest, NewRangesGainNothingFromTheMessagesOfOneNode) {
  add_nodes({10, 10, 10});
  problem_.nodes[1].seconds += 30;
  EXPECT_EQ(cut_nearest_ranges(problem_).gain_seconds, 0);
}

TEST_P(TileMovesTest, OrderOfTheTilesDoesNotMatter) {
  add_nodes({20, 10, 3});
  const TileMap expected_map = plan_moves().map;
  std::ranges::rotate(problem_.tiles, problem_.tiles.begin() + 25);
  std::swap(problem_.tiles[2], problem_.tiles[17]);
  EXPECT_EQ(plan_moves().map, expected_map);
}

TEST_P(TileMovesTest, FillsAnEmptyNode) {
  add_nodes({20, 10, 0});
  EXPECT_THAT(plan_moves().node_seconds, ElementsAre(10, 10, 10));
  EXPECT_EQ(plan_moves().gain_seconds, 10);
}

TEST_P(TileMovesTest, SlowNodeGetsLess) {
  add_nodes({14, 14, 14});
  problem_.nodes[1].time_factor = 3;
  EXPECT_THAT(plan_moves().node_seconds, ElementsAre(18, 6, 18));
}

TEST_P(TileMovesTest, LargePayloadStaysWhileItsNeighborsMove) {
  add_nodes({20, 0});
  for (const int index : {0, 19}) problem_.tiles[index].migration_seconds = 11;
  const MovePlan plan = plan_moves();
  EXPECT_THAT(plan.node_seconds, ElementsAre(10, 10));
  for (const std::uint64_t patch : {0, 19}) EXPECT_EQ(plan.map.find_owner(application_, {patch}), NodeId{1});
}

TEST_P(TileMovesTest, DrainingNodeIsEmptiedAtAnyCost) {
  add_nodes({10, 10, 10});
  problem_.nodes.pop_back();
  problem_.tiles.back().migration_seconds = 1e6;
  const MovePlan plan = plan_moves();
  EXPECT_THAT(plan.node_seconds, ElementsAre(15, 15));
  for (std::uint64_t patch = 0; patch < 40; ++patch) EXPECT_NE(plan.map.find_owner(application_, {patch}), NodeId{3});
}

TEST_P(TileMovesTest, NoNodeReceivesMoreThanItsMemoryBudget) {
  add_nodes({30, 0, 0});
  problem_.nodes[1].memory_budget_bytes = problem_.nodes[2].memory_budget_bytes = 4;
  EXPECT_THAT(plan_moves().node_seconds, ElementsAre(22, 4, 4));
}

TEST_P(TileMovesTest, DrainedTilesGoToTheNodesThatHaveMemory) {
  add_nodes({10, 10, 10});
  problem_.nodes.pop_back();
  problem_.nodes[1].memory_budget_bytes = 12;
  const MovePlan plan = plan_moves();
  // The planner discards ranges that exceed a budget.
  EXPECT_EQ(plan.exceeds_memory_budget, GetParam());
  if (!GetParam()) {
    EXPECT_THAT(plan.node_seconds, ElementsAre(18, 12));
  }
}

TEST_P(TileMovesTest, NodesBetweenASurplusAndADeficitKeepTheirTiles) {
  add_nodes({20, 10, 10, 10, 5, 5});
  const MovePlan plan = plan_moves();
  EXPECT_THAT(plan.node_seconds, ElementsAre(10, 10, 10, 10, 10, 10));
  for (std::uint64_t patch = 20; patch < 50; ++patch)
    EXPECT_EQ(plan.map.find_owner(application_, {patch}), NodeId{patch / 10});
}

}  // namespace
}  // namespace nudge
