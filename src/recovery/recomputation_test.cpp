#include "recovery/recomputation.h"

#include <gmock/gmock.h>

#include "consensus/recovery_point.h"

namespace nudge {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<CommitRecord> create_history(std::uint64_t interval, std::uint64_t last_step) {
  std::vector<CommitRecord> commits;
  for (std::uint64_t step = interval; step <= last_step; step += interval)
    commits.push_back({{step}, {step - interval}});
  return commits;
}

TEST(Recomputation, SourcesAreTheSavedStepsTheArchivedOnesAndTheInitialState) {
  ArchiveState archive{.stored_step = {40}};
  for (const std::uint64_t step : {10, 20, 40, 50}) archive.kept_steps.append_step({step});
  archive.lost_steps.append_step({20});
  EXPECT_THAT(list_source_steps({90}, create_history(10, 100), {.horizon = {60}, .archived = {60}}, archive),
              ElementsAre(Step{80}, Step{70}, Step{40}, Step{10}, Step{0}));
}

TEST(Recomputation, NoSourcePrecedesTheOrigin) {
  EXPECT_THAT(list_source_steps({6}, create_history(1, 6), {.horizon = {4}, .origin_step = {3}}, {}),
              ElementsAre(Step{5}, Step{3}));
}

TEST(Recomputation, ComparisonNamesTheFirstDifferenceAndIgnoresMeasurements) {
  const CommitRecord logged{{4}, {2}, Hash128{1}, 7, 64, {{{{3}, 0}, {{1.0}}}, {{{4}, 0}, {{1.0, 0.0}}}}};
  CommitRecord computed = logged;
  computed.work.task_count = 9;
  EXPECT_EQ(compare_with_commit(logged, computed), "");
  computed.reductions.erase(computed.reductions.begin());
  EXPECT_THAT(compare_with_commit(logged, computed), HasSubstr("1 persistent reductions instead of 2"));
  computed.previous_step = {3};
  EXPECT_EQ(compare_with_commit(logged, computed), "");
  computed.reductions[0].values = std::vector{1.0, -0.0};
  EXPECT_THAT(compare_with_commit(logged, computed),
              HasSubstr("value 1 of reduction round 0 of step 4 is -0 instead of 0"));
  computed.digest = Hash128{2};
  EXPECT_THAT(compare_with_commit(logged, computed), HasSubstr(format_hex(logged.digest)));
  computed.patch_count = 8;
  EXPECT_THAT(compare_with_commit(logged, computed), HasSubstr("8 patches instead of 7"));
}

TEST(Recomputation, StepBetweenCommitsIsComparedByItsReductions) {
  const CommitRecord logged{{9}, {0}, Hash128{1}, 7, 64, {{{{2}, 0}, {{1.0}}}, {{{8}, 0}, {{2.0}}}}};
  CommitRecord computed{{3}, {0}, Hash128{2}, 8, 64, {logged.reductions.front()}};
  EXPECT_EQ(compare_with_commit(logged, computed), "");
  computed.reductions[0].values = std::vector{5.0};
  EXPECT_THAT(compare_with_commit(logged, computed), HasSubstr("round 0 of step 2 is 5 instead of 1"));
}

TEST(Recomputation, VerifiedStepIsTheLastCommit) {
  const Recomputation recomputation{{7}, {{{10}, 3}, {{30}, 10}}};
  for (const auto& [step, expected] : {std::pair(7U, 7U), {9, 7}, {10, 10}, {19, 10}, {25, 20}, {30, 30}})
    EXPECT_EQ(recomputation.find_verified_step({step}), Step{expected});
}

}  // namespace
}  // namespace nudge
