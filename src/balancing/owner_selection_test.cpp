#include "balancing/owner_selection.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;

class OwnerSelectionTest : public testing::Test {
 protected:
  /// All have the same load.
  void create_members(Rank member_count) {
    for (Rank rank = 0; rank < member_count; ++rank) {
      members_.push_back({.id = NodeId{rank + 1U}, .name = std::to_string(rank)});
      loads_.push_back({.rank = rank, .seconds = 1, .size_bytes = 100, .memory_budget_bytes = 1000});
    }
  }
  void clear_load(Rank rank) { loads_[rank].seconds = loads_[rank].size_bytes = 0; }
  OwnerSelection select_with_late_ranks(const std::vector<Rank>& late_ranks, bool may_create_spares = true) {
    std::set<NodeId> late_nodes;
    for (const Rank rank : late_ranks) late_nodes.insert(members_[rank].id);
    return select_owners(View(Epoch{1}, Step{}, members_), late_nodes, loads_, may_create_spares);
  }

  std::vector<Member> members_;
  std::vector<NodeLoad> loads_;
};

TEST_F(OwnerSelectionTest, GivesTheTilesOfALateMemberToAnEmptyOne) {
  create_members(5);
  clear_load(3);
  const OwnerSelection selection = select_with_late_ranks({1});
  EXPECT_THAT(selection.owner_ranks, ElementsAre(0, 2, 3, 4));
  EXPECT_THAT(selection.substitutes, ElementsAre(Pair(1, 3)));
}

TEST_F(OwnerSelectionTest, RejectsASubstituteThatIsSlowOrLacksMemoryOrHasNotReported) {
  create_members(6);
  for (const Rank rank : {2, 3, 4}) clear_load(rank);
  loads_[2].time_factor = 2;
  loads_[3].memory_budget_bytes = 99;
  loads_[4] = {};
  const OwnerSelection selection = select_with_late_ranks({1});
  EXPECT_THAT(selection.owner_ranks, ElementsAre(0, 2, 3, 5));
  EXPECT_THAT(selection.substitutes, IsEmpty());
}

TEST_F(OwnerSelectionTest, KeepsAllOwnersIfAllAreLate) {
  create_members(3);
  EXPECT_THAT(select_with_late_ranks({0, 1, 2}).owner_ranks, ElementsAre(0, 1, 2));
}

TEST_F(OwnerSelectionTest, KeepsLateAndDegradedOwnersIfTheOthersLackMemory) {
  create_members(4);
  for (NodeLoad& load : loads_) load.memory_budget_bytes = 130;
  EXPECT_THAT(select_with_late_ranks({1}).owner_ranks, ElementsAre(0, 1, 2, 3));
  members_[1].slow_resource = Resource::kCpu;
  EXPECT_THAT(select_with_late_ranks({}).owner_ranks, ElementsAre(0, 1, 2, 3));
}

TEST_F(OwnerSelectionTest, KeepsALateOwnerIfTheOthersWouldExceed85PercentOfTheirBudgets) {
  create_members(4);
  for (NodeLoad& load : loads_) load.memory_budget_bytes = 155;
  EXPECT_THAT(select_with_late_ranks({1}).owner_ranks, ElementsAre(0, 1, 2, 3));
  for (NodeLoad& load : loads_) load.memory_budget_bytes = 160;
  EXPECT_THAT(select_with_late_ranks({1}).owner_ranks, ElementsAre(0, 2, 3));
}

TEST_F(OwnerSelectionTest, KeepsALateOwnerWhosePatchFitsNoOtherMember) {
  create_members(9);
  for (NodeLoad& load : loads_) load.memory_budget_bytes = 190;
  loads_[1].max_patch_bytes = 100;
  EXPECT_THAT(select_with_late_ranks({1}).owner_ranks, testing::Contains(1));
  loads_[1].max_patch_bytes = 50;
  EXPECT_THAT(select_with_late_ranks({1}).owner_ranks, testing::Not(testing::Contains(1)));
}

TEST_F(OwnerSelectionTest, KeepsAFewSparesOnlyWhileAMemberIsLate) {
  create_members(102);
  for (const Rank rank : {1, 2, 3, 4, 5}) clear_load(rank);
  EXPECT_EQ(select_with_late_ranks({1}).owner_ranks.size(), 97U);
  EXPECT_EQ(select_with_late_ranks({}).owner_ranks.size(), 102U);
  clear_load(6);
  EXPECT_EQ(select_with_late_ranks({1}).owner_ranks.size(), 99U);
}

TEST_F(OwnerSelectionTest, MakesSparesOfTheSlowestMembersWhenTilesAreDividedAnyway) {
  create_members(60);
  loads_[7].time_factor = 1.5;
  EXPECT_THAT(select_with_late_ranks({1}).owner_ranks, testing::AllOf(testing::SizeIs(58), Not(Contains(7))));
  EXPECT_EQ(select_with_late_ranks({1}, false).owner_ranks.size(), 59U);
}

}  // namespace
}  // namespace nudge
