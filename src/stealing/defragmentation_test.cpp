#include "stealing/defragmentation.h"

#include <gtest/gtest.h>

#include "stealing/testing/fake_patch_host.h"

namespace nudge {
namespace {

class DefragmentationTest : public ::testing::Test {
 protected:
  static constexpr NodeId kSelf = FakePatchHost::kSelf;
  static constexpr NodeId kPeer{2};
  static constexpr NodeId kOtherPeer{3};

  /// A chain of 100 patches from id 100 on, with a remote neighbor at its first patch.
  DefragmentationTest() {
    for (std::uint64_t id = 100; id < 200; ++id) {
      host.add_patch({id}, 1e-3).neighbors = {{{id - 1}, id == 100 ? kPeer : kSelf}, {{id + 1}, kSelf}};
    }
  }
  [[nodiscard]] PatchesByNode select_in_pass(std::uint64_t pass_index) {
    return select_fragments(survey_patches(host, {FakePatchHost::kStep}, {}, {}), host, kSelf, pass_index);
  }

  FakePatchHost host;
};

TEST_F(DefragmentationTest, SendsASmallComponentWholeToItsMainNeighbor) {
  host.add_patch({1}, 1e-3).neighbors = {{{2}, kSelf}, {{5}, kPeer}};
  host.add_patch({2}, 1e-3).neighbors = {{{1}, kSelf}, {{3}, kSelf}};
  host.add_patch({3}, 1e-3).neighbors = {{{2}, kSelf}, {{6}, kOtherPeer}, {{7}, kOtherPeer}};
  const PatchesByNode selection = select_in_pass(1);
  ASSERT_EQ(selection.size(), 1U);
  EXPECT_EQ(selection.at(kOtherPeer).size(), 3U);
}

TEST_F(DefragmentationTest, KeepsAComponentWithMuchWork) {
  host.add_patch({1}, 30e-3).neighbors = {{{5}, kPeer}};
  EXPECT_TRUE(select_in_pass(6).empty());
}

TEST_F(DefragmentationTest, SendsAProtrudingPatchInOneDirectionPerPass) {
  host.add_patch({1}, 1e-3).neighbors = {{{150}, kSelf}, {{5}, kPeer}, {{6}, kPeer}};
  const PatchesByNode selection = select_in_pass(6);
  ASSERT_EQ(selection.at(kPeer).size(), 1U);
  EXPECT_EQ(selection.at(kPeer).front().id, PatchId{1});
  EXPECT_TRUE(select_in_pass(9).empty());
}

TEST_F(DefragmentationTest, LimitsTheSizeOfAPush) {
  std::vector<LocalPatch> patches{{.size_bytes = 40}, {.size_bytes = 70}, {.size_bytes = 50}};
  limit_total_size(patches, 100);
  ASSERT_EQ(patches.size(), 2U);
  EXPECT_EQ(patches.back().size_bytes, 50U);
}

}  // namespace
}  // namespace nudge
