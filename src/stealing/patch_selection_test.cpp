#include "stealing/patch_selection.h"

#include <gmock/gmock.h>

#include <cmath>

#include "stealing/testing/fake_patch_host.h"

namespace nudge {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId kVictim = FakePatchHost::kSelf;
constexpr NodeId kThief{2};
constexpr std::uint64_t kLargeSizeBytes = 64U << 20U;

class PatchSelectionTest : public ::testing::Test {
 protected:
  LoadSurvey survey_load(Step horizon = FakePatchHost::kStep) { return survey_patches(host, {horizon}, {}, link); }

  std::vector<std::uint64_t> select_ids(SelectionRequest request) {
    request.victim = kVictim;
    request.thief = kThief;
    std::vector<std::uint64_t> ids;
    for (const LocalPatch& patch : select_patches(survey_load(), host, request)) ids.push_back(patch.id.value);
    return ids;
  }

  FakePatchHost host;
  LinkEstimate link{.bytes_per_second = 1.6e9};
};

TEST_F(PatchSelectionTest, FillsTheRequestWithTheLargestPatchesThatFit) {
  for (const std::uint64_t milliseconds : {1, 2, 8, 40}) host.add_patch({milliseconds}, milliseconds * 1e-3);
  EXPECT_THAT(select_ids({.work = 10e-3F}), ElementsAre(8, 2));
}

TEST_F(PatchSelectionTest, SkipsRunningPatches) {
  host.add_patch({1}, 5e-3).is_movable = false;
  EXPECT_THAT(select_ids({.work = 1}), IsEmpty());
}

TEST_F(PatchSelectionTest, GrowsARegionFromTheThiefsBorder) {
  host.add_patch({1}, 5e-3).neighbors = {{{0}, kVictim}, {{2}, kVictim}};
  host.add_patch({2}, 5e-3).neighbors = {{{1}, kVictim}, {{3}, kVictim}};
  host.add_patch({3}, 5e-3).neighbors = {{{2}, kVictim}, {{4}, kThief}};
  EXPECT_THAT(select_ids({.work = 10e-3F}), ElementsAre(3, 2));
}

TEST_F(PatchSelectionTest, StaysWithinTheThiefsMemory) {
  for (const std::uint64_t id : {1, 2, 3}) host.add_patch({id}, 5e-3).size_bytes = 1000;
  EXPECT_EQ(select_ids({.work = 1, .max_size_bytes = 2999}).size(), 2U);
}

TEST_F(PatchSelectionTest, MovesALargePatchOnlyAfterKeepingItCostItsPrice) {
  FakePatchHost::Patch& patch = host.add_patch({1}, 3e-3);
  patch.size_bytes = kLargeSizeBytes;
  const SelectionRequest request{.work = 1, .max_expensive_step_work = 1};
  patch.cost.overload_seconds = 30e-3F;
  EXPECT_THAT(select_ids(request), IsEmpty());
  patch.cost.overload_seconds = 500e-3F;
  EXPECT_THAT(select_ids(request), ElementsAre(1));
  EXPECT_THAT(select_ids({.work = 1, .max_expensive_step_work = 2e-3F}), IsEmpty());
  link.bytes_per_second = 1e8;
  EXPECT_THAT(select_ids(request), IsEmpty());
}

TEST_F(PatchSelectionTest, MovesOnlyPatchesWithMuchWorkFromALinkBoundNode) {
  link.bytes_per_second = 10e6;  // A patch takes 1 ms to move, and 2 ms to replicate.
  host.add_patch({1}, 4e-3).size_bytes = 10'000;
  host.add_patch({2}, 10e-3).size_bytes = 10'000;
  EXPECT_THAT(select_ids({.work = 1}), ElementsAre(2, 1));
  for (std::uint64_t id = 3; id <= 10; ++id) host.add_patch({id}, 0.2e-3).size_bytes = 10'000;
  EXPECT_THAT(select_ids({.work = 1}), ElementsAre(2));
}

TEST_F(PatchSelectionTest, CountsWholeStepsUpToTheHorizon) {
  host.add_patch({1}, 4e-3);
  host.finish_task({1}, 0, 2e-3);
  EXPECT_EQ(survey_load(FakePatchHost::kStep - 1).work, 0);
  EXPECT_NEAR(survey_load().work, 2e-3, 1e-6);
  EXPECT_NEAR(survey_load(FakePatchHost::kStep + 2).work, 10e-3, 1e-6);
}

TEST_F(PatchSelectionTest, InfersACostJumpBetweenTwoPatchesThatMeasuredIt) {
  for (std::uint64_t id = 1; id <= 6; ++id) host.add_patch({id}, 1e-3);
  host.finish_task({1}, 0, 10e-3);
  host.finish_task({3}, 0, 10e-3);
  host.finish_task({4}, 0, 0.5e-3);
  host.finish_task({6}, 0, 0.5e-3);
  infer_cost_changes(host.list_patches(), host.get_cost_model(), {});
  const LoadSurvey result = survey_load();
  EXPECT_NEAR(result.patches[1].work, 20e-3, 1e-5);
  const float share = host.get_cost_model().get_recent_increase_share();
  EXPECT_LT(share, 0.3F);
  EXPECT_NEAR(result.patches[4].work, std::lerp(1e-3, 20e-3, share), 1e-5);
}

}  // namespace
}  // namespace nudge
