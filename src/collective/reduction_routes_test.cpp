#include "collective/reduction_routes.h"

#include <gmock/gmock.h>

#include <map>
#include <ranges>
#include <set>

namespace nudge {
namespace {

using RoutesById = std::map<NodeId, ReductionRoutes>;

/// Some slots are vacant, and some members degraded.
RoutesById create_all_routes(std::uint64_t slot_count) {
  std::vector<Member> members;
  for (std::uint64_t id = 1; id <= slot_count; ++id) members.push_back({.id = {id}, .name = std::to_string(id)});
  const View full_view(Epoch{1}, Step{}, members);
  std::erase_if(members, [](const Member& member) { return member.id.value % 7 == 2; });
  for (Member& member : members) member.slow_resource = member.id.value % 11 == 5 ? Resource::kCpu : Resource::kNone;
  const View view = full_view.create_successor(Epoch{2}, Step{}, members);
  RoutesById routes;
  for (const Member& member : view.get_members()) {
    const ReductionRoutes& own = routes[member.id] = find_reduction_routes(view, member.id);
    EXPECT_FALSE(member.is_degraded() && own.is_mirror());
  }
  return routes;
}

TEST(ReductionRoutesTest, HeadsAloneReachEachMemberOnce) {
  for (const std::uint64_t slot_count : {1, 3, 5, 40, 65, 257, 1100}) {
    const RoutesById all_routes = create_all_routes(slot_count);
    std::multiset<NodeId> recipients;
    for (const auto& [id, routes] : all_routes) {
      if (!routes.tree.parent) recipients.insert(id);
      if (routes.is_mirror()) continue;
      if (routes.twin) recipients.insert(*routes.twin);
      for (const ReductionRoutes::Recipient& recipient : routes.recipients) recipients.insert(recipient.id);
    }
    EXPECT_TRUE(std::ranges::equal(recipients, std::views::keys(all_routes))) << slot_count << " slots";
  }
}

std::size_t count_max_hops(const RoutesById& all_routes) {
  std::size_t max_hop_count = 0;
  for (const auto& [id, routes] : all_routes) {
    std::size_t hop_count = 0;
    for (auto parent = routes.tree.parent; parent; parent = all_routes.at(*parent).tree.parent) ++hop_count;
    max_hop_count = std::max(max_hop_count, hop_count);
  }
  return max_hop_count;
}

TEST(ReductionRoutesTest, SmallViewHasFewLevels) {
  EXPECT_EQ(count_max_hops(create_all_routes(16)), 1);
  EXPECT_EQ(count_max_hops(create_all_routes(32)), 2);
}

TEST(ReductionRoutesTest, LargeViewKeepsItsFewChildrenWhenMembersLeave) {
  const RoutesById all_routes = create_all_routes(33);
  ASSERT_LT(all_routes.size(), 32);
  for (const auto& [id, routes] : all_routes) EXPECT_LE(routes.tree.children.size(), 3 + 3 + 2);
}

TEST(ReductionRoutesTest, DegradedMembersAreLeaves) {
  for (const std::uint64_t slot_count : {32, 33, 257}) {
    for (const auto& [id, routes] : create_all_routes(slot_count))
      EXPECT_TRUE(id.value % 11 != 5 || routes.tree.children.empty()) << id.value << " of " << slot_count;
  }
}

TEST(ReductionRoutesTest, ResultsReturnOnTheLinksOfTheReports) {
  const RoutesById all_routes = create_all_routes(1100);
  std::set<std::pair<NodeId, NodeId>> report_links;
  std::set<std::pair<NodeId, NodeId>> result_links;
  for (const auto& [id, routes] : all_routes) {
    if (routes.pair.parent) report_links.emplace(id, *routes.pair.parent);
    if (routes.parent_mirror) report_links.emplace(id, *routes.parent_mirror);
    for (const auto* recipients : {&routes.recipients, &routes.second_recipients}) {
      for (const ReductionRoutes::Recipient& recipient : *recipients) result_links.emplace(recipient.id, id);
    }
    if (routes.twin) {
      EXPECT_EQ(all_routes.at(*routes.twin).twin, id);
    }
  }
  EXPECT_EQ(report_links, result_links);
  EXPECT_GT(report_links.size(), 3 * all_routes.size() / 2);
}

}  // namespace
}  // namespace nudge
