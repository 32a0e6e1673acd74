#include "collective/view.h"

#include <gtest/gtest.h>

#include <set>

#include "base/check.h"
#include "base/hash.h"
#include "collective/tree.h"

namespace nudge {
namespace {

using Edges = std::set<std::pair<std::string, std::string>>;

Member create_member(std::uint64_t index, std::uint64_t incarnation = 0) {
  return {.id = NodeId{mix_bits(1 + index + (incarnation << 32U))}, .name = fmt::format("n{}", index)};
}

View create_view(Rank member_count) {
  std::vector<Member> members;
  for (Rank index = member_count; index-- > 0;) members.push_back(create_member(index));
  return {Epoch{1}, Step{}, members};
}

View change_view(const View& view, const std::set<Rank>& removed_ranks, std::vector<Member> members = {}) {
  for (Rank rank = 0; rank < view.get_size(); ++rank) {
    if (!removed_ranks.contains(rank)) members.push_back(view.get_members()[rank]);
  }
  return view.create_successor(view.get_epoch() + 1, Step{}, std::move(members));
}

std::vector<std::string> list_names(const View& view) {
  std::vector<std::string> names;
  for (const Member& member : view.get_members()) names.push_back(member.name);
  return names;
}

/// Also checks that parents and children agree, and that the subtrees partition the ranks.
Edges list_tree_edges(const View& view) {
  Edges edges;
  for (const Member& member : view.get_members()) {
    const TreePosition position = find_tree_position(view, member.id);
    EXPECT_EQ(position.parent.has_value(), position.rank != 0);
    Rank next_rank = position.rank + 1;
    for (const NodeId child : position.children) {
      const TreePosition child_position = find_tree_position(view, child);
      EXPECT_EQ(child_position.parent, member.id);
      EXPECT_EQ(std::exchange(next_rank, child_position.subtree_end), child_position.rank);
      edges.emplace(member.name, view.get_members()[child_position.rank].name);
    }
    EXPECT_EQ(next_rank, position.subtree_end);
  }
  EXPECT_EQ(edges.size() + 1, view.get_size());
  return edges;
}

std::size_t count_new_edges(const View& previous, const View& view) {
  Edges edges = list_tree_edges(view);
  for (const auto& edge : list_tree_edges(previous)) edges.erase(edge);
  return edges.size();
}

TEST(ViewTest, ReturningMembersTakeTheirFormerSlotsInAnyOrder) {
  const View initial = create_view(20);
  View view = change_view(initial, {0, 7, 8, 19});
  EXPECT_EQ(view.get_slots().get_slot(7), 10U);
  for (const std::uint64_t index : {8, 19, 0, 7}) view = change_view(view, {}, {create_member(index, 1)});
  EXPECT_EQ(list_names(view), list_names(initial));
  EXPECT_TRUE(view.get_roster().vacancies.empty());
}

TEST(ViewTest, NewMembersFillVacanciesBeforeSlotsAreAdded) {
  const View view = change_view(create_view(5), {1}, {create_member(11), create_member(10)});
  EXPECT_EQ(list_names(view), (std::vector<std::string>{"n0", "n10", "n2", "n3", "n4", "n11"}));
}

TEST(ViewTest, VacanciesAreDroppedOnceHalfOfTheSlotsAreVacant) {
  const View view = change_view(create_view(8), {0, 1, 2});
  EXPECT_EQ(view.get_slots().get_slot_count(), 8U);
  EXPECT_EQ(change_view(view, {0}).get_slots().get_slot_count(), 4U);
}

TEST(ViewTest, RefusesAVacancyOutOfRange) {
  EXPECT_THROW(View(Epoch{1}, Step{}, Roster{{create_member(0)}, {{2, "n2"}}}), Error);
}

TEST(TreeTest, AChangeOfMembersMovesOnlyTheirOwnEdges) {
  const View initial = create_view(1000);
  EXPECT_EQ(count_new_edges(initial, change_view(initial, {5})), 0U);
  EXPECT_LE(count_new_edges(initial, change_view(initial, {32})), kTreeRadix);
  EXPECT_LE(count_new_edges(initial, change_view(initial, {0})), 3 * kTreeRadix);
  EXPECT_EQ(count_new_edges(initial, change_view(initial, {}, {create_member(1000)})), 1U);
  std::set<Rank> ranks;
  for (Rank rank = 250; rank < 350; ++rank) ranks.insert(rank);
  EXPECT_LE(count_new_edges(initial, change_view(initial, ranks)), 2 * kTreeRadix);
}

}  // namespace
}  // namespace nudge
