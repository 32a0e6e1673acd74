#include "consensus/lineage.h"

#include <gtest/gtest.h>

#include "consensus/stored_run.h"

namespace nudge {
namespace {

/// `base_steps` is by generation.
Lineage build_lineage(const std::map<std::uint64_t, std::uint64_t>& base_steps) {
  Lineage lineage;
  for (const auto& [generation, step] : base_steps) lineage.add_generation({generation}, {step});
  return lineage;
}

TEST(LineageTest, IncludesOnlyTheStepsOfAGenerationUpToItsRestart) {
  const Lineage trunk = build_lineage({{1, 0}});
  const Lineage branch = build_lineage({{1, 0}, {2, 56}});
  EXPECT_TRUE(branch.includes_origin(trunk.find_origin({56})));
  EXPECT_FALSE(branch.includes_origin(trunk.find_origin({57})));
  EXPECT_FALSE(trunk.includes_origin(branch.find_origin({57})));
}

TEST(LineageTest, EarlierRestartDropsCommitsWhicheverGenerationIsHigher) {
  const Lineage branch = build_lineage({{1, 0}, {3, 56}});
  for (const std::uint64_t generation : {2, 4}) {
    const Lineage trunk = build_lineage({{1, 0}, {generation, 556}});
    EXPECT_TRUE(branch.drops_commits_of(trunk));
    EXPECT_FALSE(trunk.drops_commits_of(branch));
  }
}

TEST(LineageTest, SizeIsBoundedAndRestartsWithoutACommitDoNotCount) {
  Lineage lineage = build_lineage({{1, 0}});
  for (std::uint64_t generation = 2; generation < 100; ++generation) lineage.add_generation({generation}, {5});
  EXPECT_EQ(lineage, build_lineage({{1, 0}, {99, 5}}));
  for (std::uint64_t generation = 100; generation < 1000; ++generation)
    lineage.add_generation({generation}, {generation});
  EXPECT_EQ(get_size_bytes(encode(lineage)), 8 + 16 * Lineage::kMaxGenerationCount);
  EXPECT_TRUE(lineage.includes_origin({{5}, {1}}));
}

TEST(LineageTest, LatestLogIsChosenByDescentAndNotByGenerationOrCommitCount) {
  const StoredRun trunk{.committed_step = {556},
                        .position = {{1}, 2, 600},
                        .acknowledged_step = {550},
                        .lineage = build_lineage({{1, 0}})};
  StoredRun branch{.committed_step = {60},
                   .position = {{2}, 2, 900},
                   .acknowledged_step = {56},
                   .lineage = build_lineage({{1, 0}, {2, 56}})};
  EXPECT_EQ(select_latest_run({branch, trunk}).position, trunk.position);
  branch.acknowledged_step = {60};
  EXPECT_EQ(select_latest_run({trunk, branch}).position, branch.position) << "neither descends from the other";
  branch.lineage = build_lineage({{1, 0}, {2, 553}});
  branch.committed_step = {553};
  EXPECT_EQ(select_latest_run({trunk, branch}).position, branch.position);
}

}  // namespace
}  // namespace nudge
