// Copies and voters span racks, so that the loss of a whole rack pauses nothing.
#include <gmock/gmock.h>

#include "membership/voter_plan.h"
#include "simulator/simulation_run.h"
#include "stencil/application.h"
#include "storage/placement.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Hosts have 2 nodes. The names alternate between the racks.
View create_view_with_racks(const std::vector<std::size_t>& rack_sizes) {
  std::vector<Member> members;
  for (std::size_t index = 0; index < std::ranges::max(rack_sizes); ++index) {
    for (std::size_t rack = 0; rack < rack_sizes.size(); ++rack) {
      const std::uint64_t id = members.size() + 1;
      if (index < rack_sizes[rack])
        members.push_back({{id}, {id}, fmt::format("n{}", id), "", fmt::format("r{}/h{}", rack, index / 2)});
    }
  }
  return {Epoch{1}, Step{}, members};
}

/// The fewest racks and hosts of any writer's replicas. The disks of `unwritable_rack` are unusable.
std::pair<std::size_t, std::size_t> count_fewest_racks_and_hosts(const View& view, const char* unwritable_rack = "") {
  const auto get_suitability = [&](Rank rank) {
    return view.get_members()[rank].get_rack() == unwritable_rack ? Suitability::kUnwritable : Suitability::kPreferred;
  };
  std::pair<std::size_t, std::size_t> counts{3, 3};
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    const PlacementRing ring(view, seed);
    for (Rank origin = 0; origin < view.get_size(); ++origin) {
      std::set<std::string_view> racks;
      std::set<std::string_view> hosts;
      for (const Rank rank : ring.choose_replicas({ring.list_triple(origin), origin, get_suitability})) {
        racks.insert(view.get_members()[rank].get_rack());
        hosts.insert(view.get_members()[rank].failure_domain);
      }
      counts = {std::min(counts.first, racks.size()), std::min(counts.second, hosts.size())};
    }
  }
  return counts;
}

TEST(Racks, CopiesSpanThreeRacksOrElseThreeHosts) {
  using testing::Pair;
  EXPECT_THAT(count_fewest_racks_and_hosts(create_view_with_racks({64, 64, 64, 64})), Pair(3, 3));
  EXPECT_THAT(count_fewest_racks_and_hosts(create_view_with_racks({10, 1, 1})), Pair(3, 3));
  EXPECT_THAT(count_fewest_racks_and_hosts(create_view_with_racks({6, 6, 6}), "r1"), Pair(2, 3));
  EXPECT_THAT(count_fewest_racks_and_hosts(create_view_with_racks({6, 6})), Pair(2, 3));
  EXPECT_THAT(count_fewest_racks_and_hosts(create_view_with_racks({6})), Pair(1, 3));
}

TEST(Racks, TinyThirdRackDoesNotGetACopyOfEverything) {
  const View view = create_view_with_racks({64, 64, 2});
  EXPECT_EQ(view.get_rack_layout(), RackLayout::kUnequal);
  EXPECT_THAT(count_fewest_racks_and_hosts(view), testing::Pair(2, 3));
}

TEST(Racks, VotersSpanRacksAndThenHosts) {
  const MemberTable table(create_view_with_racks({20, 4, 4}));
  const View& view = table.get_view();
  Configuration crowded;
  for (const Member& member : view.get_members()) {
    if (member.get_rack() == "r0" && crowded.size() < kTargetVoterCount) crowded.push_back(create_server(member, true));
  }
  const auto is_true = [](NodeId) { return true; };
  const VoterHealth health{crowded[0].id, std::not_fn(is_true), is_true, is_true};
  for (int change_count = 0; const auto next = plan_voter_change(crowded, table, health); ++change_count) {
    ASSERT_LT(change_count, 20);
    crowded = *next;
  }
  for (const Configuration& voters : {choose_initial_voters(view), crowded}) {
    std::map<std::string_view, int> counts_by_rack;
    std::set<std::string_view> hosts;
    for (const Server& voter : voters) {
      ++counts_by_rack[table.find_member(voter.id)->get_rack()];
      hosts.insert(table.find_member(voter.id)->failure_domain);
    }
    EXPECT_THAT(counts_by_rack, testing::Each(testing::Pair(testing::_, testing::Le(2))));
    EXPECT_EQ(hosts.size(), 5);
  }
}

TEST(Racks, EachRackInTurnIsLostWithoutAPause) {
  constexpr std::size_t kRackSize = 6;
  constexpr std::size_t kRackCount = 4;
  const auto application =
      stencil::create_application(stencil::parse_workload("mesh = {patches_per_node = 2, patch_cells = 4, fields = 1}\n"
                                                          "cost = {min_ms = 200.0, max_ms = 300.0}"),
                                  kRackSize * kRackCount);
  SimulationOptions options;
  options.cluster = {.node_count = kRackSize * kRackCount, .nodes_per_failure_domain = 2, .nodes_per_rack = kRackSize};
  options.cluster.node.control.settings = {.final_step = {100}, .keep_last = 2};
  const ExpectedRun expected = compute_expected_run(*application, {100}, 1);
  SimulationRun run(*application, options);
  run.add_checkers(expected);
  run.start();
  SimulatedCluster& cluster = run.get_cluster();
  Simulator& simulator = cluster.get_simulator();
  const auto wait_for_steps = [&](std::uint64_t step_count) {
    const Step step = cluster.get_acknowledged_step() + step_count;
    return simulator.run_until([&] { return cluster.get_acknowledged_step() >= step; }, 40s);
  };
  for (std::size_t rack = 0; rack < kRackCount; ++rack) {
    ASSERT_TRUE(wait_for_steps(10)) << cluster.describe_nodes();
    for (std::size_t index = 0; index < kRackSize; ++index) simulator.get_machine(rack * kRackSize + index).cut_power();
    ASSERT_TRUE(wait_for_steps(5)) << cluster.describe_nodes();
    for (std::size_t index = 0; index < kRackSize; ++index) simulator.get_machine(rack * kRackSize + index).restart();
  }
  run.run_until_finished();
}

}  // namespace
}  // namespace nudge
