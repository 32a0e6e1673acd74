#include "stealing/broker.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.h"
#include "stealing/dormancy.h"

namespace nudge {
namespace {

/// Runs one round over the whole broker tree, and applies the tickets.
class Round {
 public:
  /// Assigns node ids: the rank plus 1.
  explicit Round(std::vector<NodeLoad> loads) : nodes(std::move(loads)) {
    const BrokerGroup root = list_enclosing_groups(SlotMap(nodes.size()), 0).back();
    const LoadReport report = collect_report(root);
    distribute_plan(root, {.level = root.level, .decision = RoundPacer().decide_round(report.load, {})});
  }

  [[nodiscard]] float get_max_finish_seconds() const {
    float seconds = 0;
    for (const NodeLoad& node : nodes) seconds = std::max(seconds, node.capacity > 0 ? node.work / node.capacity : 0);
    return seconds;
  }

  std::vector<NodeLoad> nodes;
  std::map<NodeId, std::size_t> pull_counts;  ///< By victim.
  std::size_t max_report_size = 0;

 private:
  LoadReport collect_report(const BrokerGroup& group) {
    if (group.level == 0) {
      NodeLoad& node = nodes[group.begin];
      node.node = NodeId{group.begin + 1U};
      if (node.capacity == 0) return {.first_rank = group.begin};
      return {.first_rank = group.begin,
              .load = {.node_count = 1, .capacity = node.capacity, .work = node.work, .busiest_nodes = {node}}};
    }
    Broker& broker = brokers_.emplace(std::pair(group.level, group.begin), group).first->second;
    LoadReport total;
    for (const BrokerGroup& child : group.list_children())
      total = broker.add_report(collect_report(child)).value_or(total);
    max_report_size = std::max(max_report_size, total.load.busiest_nodes.size());
    return total;
  }

  void distribute_plan(const BrokerGroup& group, const Plan& plan) {
    if (group.level == 0) {
      for (const Ticket& ticket : plan.transfers.imports) {
        nodes[group.begin].work += ticket.work;
        nodes.at(ticket.victim.value - 1).work -= ticket.work;
        ++pull_counts[ticket.victim];
      }
      return;
    }
    const auto plans = brokers_.at({group.level, group.begin}).split_plan(plan);
    const std::vector<BrokerGroup> children = group.list_children();
    for (std::size_t index = 0; index < children.size(); ++index) distribute_plan(children[index], plans[index].second);
  }

  std::map<std::pair<std::uint32_t, Rank>, Broker> brokers_;
};

NodeLoad make_divisible_load(float work, float capacity = 1) {
  return {.capacity = capacity, .work = work, .fine_work = work};
}

class ClusterSizeTest : public ::testing::TestWithParam<Rank> {};
INSTANTIATE_TEST_SUITE_P(AroundEachFanOut, ClusterSizeTest,
                         ::testing::Values(2, 3, 8, 9, 24, 64, 65, 512, 513, 2003, 4097));

TEST_P(ClusterSizeTest, GroupsNestAndHaveBoundedFanOut) {
  for (Rank rank = 0; rank < GetParam(); ++rank) {
    const std::vector<BrokerGroup> groups = list_enclosing_groups(SlotMap(GetParam()), rank);
    ASSERT_EQ(groups.front().get_broker(rank), rank);
    ASSERT_EQ(groups.back().end - groups.back().begin, GetParam());
    std::size_t role_count = 0;
    for (std::size_t level = 1; level < groups.size(); ++level) {
      ASSERT_LE(groups[level].list_children().size(), kMaxBrokerFanOut);
      for (Rank round_index = 0; round_index < kBrokerRotationCount; ++round_index) {
        role_count += groups[level].get_broker(round_index) == rank ? 1 : 0;
      }
    }
    ASSERT_LE(role_count, kBrokerRotationCount / 2);
  }
}

TEST_P(ClusterSizeTest, OneRoundBalancesDivisibleWork) {
  std::vector<NodeLoad> loads;
  float total_work = 0;
  for (Rank rank = 0; rank < GetParam(); ++rank) {
    loads.push_back(make_divisible_load(rank % 41 == 0 ? 10 : 0.5F + static_cast<float>(mix_bits(rank) % 100) / 100));
    total_work += loads.back().work;
  }
  const Round round(loads);
  EXPECT_LT(round.get_max_finish_seconds(), 1.2F * total_work / static_cast<float>(GetParam()));
  EXPECT_LE(round.max_report_size, kMaxReportedNodeCount);
}

TEST(BrokerTest, LeavesABalancedClusterAlone) {
  std::vector<NodeLoad> loads(300, make_divisible_load(1));
  loads[7] = make_divisible_load(1.05F);
  EXPECT_TRUE(Round(loads).pull_counts.empty());
}

TEST(BrokerTest, PullsPerVictimDoNotGrowWithTheIdleNodes) {
  for (const std::size_t node_count : {100, 2000}) {
    std::vector<NodeLoad> loads(node_count, make_divisible_load(0));
    loads[5] = {.capacity = 1, .work = 1, .grain = 0.001F, .coarse_work = 1};
    const Round round(loads);
    EXPECT_LE(round.pull_counts.at(NodeId{6}), 32U);
    EXPECT_LT(round.get_max_finish_seconds(), 0.11F);
  }
}

TEST(BrokerTest, SharesWorkByWorkerCount) {
  const Round round({make_divisible_load(9, 1), make_divisible_load(0, 8)});
  EXPECT_NEAR(round.nodes[1].work, 8, 0.01);
}

TEST(BrokerTest, FeedsAnEmptyNodeFromNodesWithinTheTolerance) {
  std::vector<NodeLoad> loads(16, make_divisible_load(1));
  loads[3] = make_divisible_load(0);
  EXPECT_GT(Round(loads).nodes[3].work, 0.5F);
}

TEST(BrokerTest, GivesNothingToADrainingNode) {
  const Round round({make_divisible_load(2), make_divisible_load(0, 0), make_divisible_load(0)});
  EXPECT_EQ(round.nodes[1].work, 0);
  EXPECT_NEAR(round.nodes[2].work, 1, 0.01);
}

TEST(BrokerTest, ExchangesALargePatchForSmallOnes) {
  const Round round({{.capacity = 1, .work = 0.16F, .grain = 0.04F, .coarse_work = 0.16F}, make_divisible_load(0.14F)});
  EXPECT_LT(round.get_max_finish_seconds(), 0.161F);
  const Round uneven({{.capacity = 1, .work = 0.2F, .grain = 0.1F, .coarse_work = 0.2F}, make_divisible_load(0.12F)});
  EXPECT_NEAR(uneven.get_max_finish_seconds(), 0.16F, 0.005F);
}

/// 100 nodes with `seconds` of a step of 1 s remaining.
GroupLoad make_cluster_load(float seconds, float max_pull_seconds) {
  return {.node_count = 100,
          .capacity = 100,
          .work = 100 * seconds,
          .step_work = 100,
          .has_movable_patches = true,
          .max_pull_seconds = max_pull_seconds,
          .busiest_nodes = {make_divisible_load(seconds)}};
}

TEST(RoundPacerTest, EndsGlobalRoundsWhereASlowPullWouldDelayTheStep) {
  RoundPacer pacer;
  EXPECT_FALSE(pacer.decide_round(make_cluster_load(0.22F, 0.002F), {}).is_next_local);
  EXPECT_FALSE(pacer.decide_round(make_cluster_load(0.9F, 0.2F), {}).is_next_local);
  EXPECT_TRUE(pacer.decide_round(make_cluster_load(0.22F, 0.002F), {}).is_next_local);

  GroupLoad imbalanced = make_cluster_load(0.22F, 0);
  imbalanced.busiest_nodes = {make_divisible_load(1)};
  EXPECT_FALSE(pacer.decide_round(imbalanced, {}).is_next_local);
}

TEST(RoundPacerTest, MakesNoLocalMoveThatMayArriveAfterTheVictimWouldFinish) {
  RoundPacer pacer;
  GroupLoad cluster = make_cluster_load(0.22F, 0.2F);
  cluster.max_local_pull_seconds = 0.1F;
  RoundDecision decision;
  for (int step = 0; step < 20; ++step) decision = pacer.decide_round(cluster, {});
  const auto count_tickets = [&](float victim_seconds) {
    std::vector<GroupLoad> nodes;
    for (const float work : {victim_seconds, 0.0F}) {
      nodes.push_back({.node_count = 1, .capacity = 1, .work = work, .busiest_nodes = {make_divisible_load(work)}});
    }
    const BalanceTarget target = decide_local_round(merge_loads(nodes), {}, decision, std::chrono::seconds(1)).target;
    return match_loads(nodes, {}, target)[1].imports.size();
  };
  EXPECT_EQ(count_tickets(0.04F), 0U);
  EXPECT_EQ(count_tickets(0.15F), 1U);
}

TEST(RoundPacerTest, LocalRoundsEndEvenIfTheWorkDoesNotShrink) {
  RoundDecision decision{.step_seconds = 1, .is_next_local = true};
  for (int round = 0; round < 10 && decision.is_next_local; ++round) {
    decision = decide_local_round(make_cluster_load(0.2F, 0), {}, decision, {});
  }
  EXPECT_FALSE(decision.is_next_local);
}

TEST(RoundPacerTest, PushesFromAllNodesFitIntoTheReserve) {
  GroupLoad cluster = make_cluster_load(1, 0);
  cluster.min_free_bytes = 1'000'000;
  const RoundDecision decision = RoundPacer().decide_round(cluster, {});
  EXPECT_GT(decision.max_push_bytes, 0U);
  EXPECT_LE(2 * decision.max_push_bytes * cluster.node_count, decision.push_reserve_bytes);
  EXPECT_LT(decision.push_reserve_bytes, cluster.min_free_bytes);
}

TEST(RoundPacerTest, ChecksAgainSoonIfARoundMeetsTheStartOfAStep) {
  RoundPacer pacer;
  GroupLoad cluster{
      .horizon = {Step{1}}, .capacity = 1, .work = 1, .step_work = 1, .busiest_nodes = {{.capacity = 1, .work = 1}}};
  EXPECT_GT(to_seconds(pacer.decide_round(cluster, {}).report_delay), 0);
  cluster.horizon.step = Step{2};
  EXPECT_LT(to_seconds(pacer.decide_round(cluster, {}).report_delay), 0.2);
  EXPECT_GT(to_seconds(pacer.decide_round(cluster, {}).report_delay), 0.5);
}

TEST(RoundPacerTest, BalancesWholeStepsOnlyIfNoNodeCanWorkFarAhead) {
  const auto counts_whole_step = [](float stage_count, float reduction_count) {
    const GroupLoad cluster{
        .capacity = 1, .patch_count = 1, .stage_count = stage_count, .reduction_count = reduction_count};
    return RoundPacer().decide_round(cluster, {}).counts_whole_step_next;
  };
  EXPECT_FALSE(counts_whole_step(2, 1));
  EXPECT_TRUE(counts_whole_step(12, 11));
  EXPECT_FALSE(counts_whole_step(12, 1));
  EXPECT_TRUE(counts_whole_step(100, 0));
}

TEST(RoundPacerTest, BecomesDormantAfterAWholeStepWithoutPulls) {
  RoundPacer pacer;
  const auto is_dormant_at = [&](std::uint64_t step, bool has_pulled_patches) {
    GroupLoad cluster = make_cluster_load(0.8F, 0);
    cluster.horizon.step = Step{step};
    cluster.has_pulled_patches = has_pulled_patches;
    return pacer.decide_round(cluster, {}).is_dormant;
  };
  EXPECT_FALSE(is_dormant_at(1, false));
  EXPECT_FALSE(is_dormant_at(2, true));
  EXPECT_FALSE(is_dormant_at(3, false));
  EXPECT_TRUE(is_dormant_at(4, false));
  EXPECT_FALSE(is_dormant_at(20, false));
}

TEST_P(ClusterSizeTest, ARoundRequestReachesEveryNode) {
  for (const std::uint64_t round_index : {1, 6, 15}) {
    std::set<Rank> reached_ranks{GetParam() / 2};
    for (std::vector<Rank> pending_ranks{GetParam() / 2}; !pending_ranks.empty();) {
      const Rank rank = pending_ranks.back();
      pending_ranks.pop_back();
      for (const Rank neighbor :
           list_round_neighbors(list_enclosing_groups(SlotMap(GetParam()), rank), rank, round_index)) {
        if (reached_ranks.insert(neighbor).second) pending_ranks.push_back(neighbor);
      }
    }
    EXPECT_EQ(reached_ranks.size(), GetParam());
  }
}

TEST(BrokerTest, ComparesNodesAtTheLatestHorizon) {
  const std::vector<GroupLoad> loads{{.horizon = {{3}}, .work = 1, .step_work = 2}, {.horizon = {{5}}, .work = 1}};
  const GroupLoad total = merge_loads(loads);
  EXPECT_EQ(total.horizon.step, Step{5});
  EXPECT_EQ(total.work, 6);
}

}  // namespace
}  // namespace nudge
