#include "lending/loan_plan.h"

#include <gmock/gmock.h>

#include "base/hash.h"

namespace nudge {
namespace {

std::vector<Member> create_members(std::size_t member_count) {
  std::vector<Member> members;
  for (std::uint64_t id = 1; id <= member_count; ++id) members.push_back({.id = {id}, .name = std::to_string(id)});
  return members;
}

PartnerGraph create_graph(std::vector<Member> members) {
  return PartnerGraph(std::make_shared<View>(Epoch{1}, Step{}, std::move(members)));
}

PredictedLoad create_load(double task_seconds) {
  return {CompactFloat(task_seconds), CompactFloat(task_seconds), CompactFloat(0.01), CompactFloat(1e-4)};
}

std::vector<double> compute_planned_seconds(const PartnerGraph& graph, const std::vector<PredictedLoad>& loads) {
  std::vector<double> seconds(loads.size());
  for (RankRange group; group.end < loads.size();) {
    group = graph.find_group(group.end);
    const auto group_loads = std::span(loads).subspan(group.begin, group.get_size());
    for (const MemberPlan& plan : GroupPlanner(graph, group).plan_loans(group_loads)) {
      seconds[plan.rank] += loads[plan.rank].task_seconds.get_value();
      for (std::size_t index = 0; const Rank thief : graph.list_partners(plan.rank)) {
        const double lent_seconds = plan.partners.at(index++).lent_seconds.get_value();
        seconds[plan.rank] -= lent_seconds;
        seconds[thief] += lent_seconds;
      }
    }
  }
  return seconds;
}

TEST(PartnerGraphTest, IsSymmetricAndBoundedAlsoWithVacantSlots) {
  for (const std::size_t member_count : {2, 3, 4, 12, 13, 14, 16, 200, 383, 384, 639, 2000}) {
    std::vector<Member> members = create_members(member_count);
    const View full_view(Epoch{1}, Step{}, members);
    members.erase(members.begin() + 1);
    for (const View& view : {full_view, full_view.create_successor(Epoch{2}, Step{}, members)}) {
      const PartnerGraph graph(std::make_shared<View>(view));
      for (Rank rank = 0; rank < view.get_size(); ++rank) {
        const auto partners = graph.list_partners(rank);
        EXPECT_LE(partners.size(), PartnerGraph::kMaxPartnerCount);
        EXPECT_GE(partners.size(), std::min(view.get_size() - 1, 10U));
        for (const Rank partner : partners) ASSERT_EQ(std::ranges::count(graph.list_partners(partner), rank), 1);
      }
    }
  }
}

TEST(PartnerGraphTest, JoinsASmallLastBlockToThePrecedingGroup) {
  EXPECT_EQ(create_graph(create_members(383)).find_group(382).get_size(), 383);
  const PartnerGraph graph = create_graph(create_members(513));
  EXPECT_EQ(graph.find_group(255).get_size(), 256);
  EXPECT_EQ(graph.find_group(512).begin, 256);
}

TEST(LoanPlanTest, LendsNothingWithinThePredictionError) {
  std::vector<PredictedLoad> loads(50, create_load(1));
  loads[7] = create_load(1.008);
  EXPECT_EQ(compute_planned_seconds(create_graph(create_members(50)), loads)[7], loads[7].task_seconds.get_value());
}

TEST(LoanPlanTest, EvensOutRandomLoads) {
  std::vector<PredictedLoad> loads;
  for (std::uint64_t rank = 0; rank < 300; ++rank) {
    loads.push_back(create_load(0.5 + static_cast<double>(mix_bits(rank) % 1000) / 1000));
  }
  EXPECT_THAT(compute_planned_seconds(create_graph(create_members(300)), loads), testing::Each(testing::Lt(1.08)));
}

TEST(LoanPlanTest, EvensOutEachGroupOfALargeCluster) {
  std::vector<PredictedLoad> loads;
  for (std::uint64_t rank = 0; rank < 1100; ++rank) {
    loads.push_back(create_load(0.5 + static_cast<double>(mix_bits(rank) % 1000) / 1000));
  }
  EXPECT_THAT(compute_planned_seconds(create_graph(create_members(1100)), loads), testing::Each(testing::Lt(1.12)));
}

TEST(LoanPlanTest, PassesASurplusOnBeyondThePartners) {
  std::vector<PredictedLoad> loads(300, create_load(1));
  loads[0] = create_load(10);
  // The 12 partners alone would end at 1.69.
  EXPECT_THAT(compute_planned_seconds(create_graph(create_members(300)), loads), testing::Each(testing::Lt(1.25)));
}

TEST(LoanPlanTest, RespectsSpeedsDrainsAndUnlendableWork) {
  std::vector<Member> members = create_members(5);
  members[1].worker_count = 2;
  members[3].is_draining = true;
  std::vector<PredictedLoad> loads{
      create_load(9), {}, {.slowdown = CompactFloat(2)}, {}, {.task_seconds = CompactFloat(3)}};
  const std::vector<double> seconds = compute_planned_seconds(create_graph(members), loads);
  EXPECT_NEAR(seconds[1], 2 * seconds[0], 0.5);
  EXPECT_NEAR(seconds[2], seconds[0] / 2, 0.2);
  EXPECT_EQ(seconds[3], 0);
  EXPECT_EQ(seconds[4], 3);
}

}  // namespace
}  // namespace nudge
