#include "recovery/suspect_calls.h"

#include <gtest/gtest.h>

#include "stencil/application.h"

namespace nudge {
namespace {

class SuspectCallsTest : public testing::Test {
 protected:
  /// Loses `node` in step 5. Patch 0 belongs to `first_owner`, and patch 1 to `second_owner`.
  void lose_node(std::uint64_t node, std::uint64_t first_owner, std::uint64_t second_owner) {
    TileMap map(NodeId{first_owner});
    map.assign_ranges({{{PatchId{1}, kAllPatches.last}, NodeId{second_owner}}});
    calls_.add_loss({{NodeId{node}}, {Epoch{1}, Step{100}, {{Step{1}, map}}}, Step{5}});
  }
  [[nodiscard]] bool is_suspect(std::uint64_t patch, std::uint64_t step) const {
    return calls_.contains_call(*application_, {PatchId{patch}, Step{step}}, [&] { return std::to_string(patch); });
  }

  std::shared_ptr<const Application> application_ = stencil::create_application({}, 3);
  SuspectCalls calls_;
};

TEST_F(SuspectCallsTest, UnrelatedLossesMakeNoCallSuspect) {
  lose_node(1, 1, 2);
  EXPECT_FALSE(is_suspect(0, 5));
  lose_node(2, 3, 2);
  for (const std::uint64_t patch : {0, 1}) {
    EXPECT_FALSE(is_suspect(patch, 5));
    EXPECT_FALSE(is_suspect(patch, 6));
  }
}

TEST_F(SuspectCallsTest, LostLoansAndLostCallsAreSuspectUntilTheirStepIsCommitted) {
  calls_.add_lost_loans({{PatchId{0}, Step{5}}});
  calls_.add_lost_call(Step{6}, "1");
  EXPECT_TRUE(is_suspect(0, 5));
  EXPECT_TRUE(is_suspect(1, 6));
  EXPECT_FALSE(is_suspect(0, 6));
  EXPECT_FALSE(is_suspect(1, 5));
  calls_.on_commit(Step{5});
  EXPECT_FALSE(is_suspect(0, 5));
  EXPECT_TRUE(is_suspect(1, 6));
  calls_.on_commit(Step{6});
  EXPECT_FALSE(calls_.has_suspects());
}

TEST_F(SuspectCallsTest, PatchThatLostTwoOwnersIsSuspectForEightSteps) {
  lose_node(1, 1, 2);
  calls_.on_commit(Step{4});
  lose_node(3, 3, 2);
  EXPECT_TRUE(is_suspect(0, 13));
  EXPECT_FALSE(is_suspect(0, 14));
  EXPECT_FALSE(is_suspect(1, 5));
  calls_.on_commit(Step{13});
  EXPECT_FALSE(calls_.has_suspects());
}

TEST_F(SuspectCallsTest, ThirdLossMakesAllCallsSuspectUntilTheNextCommit) {
  for (const std::uint64_t node : {7, 8, 9}) lose_node(node, 1, 2);
  EXPECT_TRUE(is_suspect(1, 6));
  calls_.on_commit(Step{5});
  EXPECT_FALSE(is_suspect(1, 6));
}

}  // namespace
}  // namespace nudge
