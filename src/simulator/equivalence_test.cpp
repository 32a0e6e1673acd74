// Simulated clusters of production nodes against the reference, with every checker.
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "simulator/testing/fault_scenario.h"
#include "stencil/application.h"
#include "stencil/random_workload.h"

namespace nudge {
namespace {

FaultScenario create_fault_free_scenario(const stencil::Workload& workload, std::size_t node_count,
                                         std::size_t worker_count, const std::string& policy) {
  FaultScenario scenario{.workload = workload};
  ClusterOptions& cluster = scenario.simulation.cluster;
  cluster.node_count = node_count;
  cluster.machine.worker_count = worker_count;
  cluster.node.policy = policy;
  cluster.node.control.settings.final_step = {static_cast<std::uint64_t>(workload.steps.count)};
  return scenario;
}

/// The node count and the worker count.
class EquivalenceTest : public testing::TestWithParam<std::tuple<std::size_t, std::size_t>> {};

TEST_P(EquivalenceTest, RandomWorkloadsMatchTheReferenceUnderEveryPolicy) {
  const auto [node_count, worker_count] = GetParam();
  std::uint64_t seed = 1000 * node_count + 100 * worker_count;
  for (const std::string& policy : list_policy_names()) {
    const int workload_count = policy == "shuffle" || policy == kDefaultPolicyName ? 2 : 1;
    for (int index = 0; index < workload_count; ++index, ++seed) {
      SCOPED_TRACE(fmt::format("policy {}, workload seed {}", policy, seed));
      EXPECT_NO_THROW(run_fault_scenario(
          create_fault_free_scenario(stencil::generate_workload(seed), node_count, worker_count, policy)));
    }
  }
}

TEST_P(EquivalenceTest, PublicWorkloadsMatchTheReference) {
  const auto [node_count, worker_count] = GetParam();
  for (const auto& entry : std::filesystem::directory_iterator(NUDGE_WORKLOAD_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    SCOPED_TRACE(entry.path());
    stencil::Workload workload = stencil::load_workload(entry.path());
    workload.steps.count = 5;
    workload.payload.size_kib = std::min<std::int64_t>(workload.payload.size_kib, 4096);  // 64 MiB would take seconds.
    EXPECT_NO_THROW(
        run_fault_scenario(create_fault_free_scenario(workload, node_count, worker_count, kDefaultPolicyName)));
  }
}

INSTANTIATE_TEST_SUITE_P(Clusters, EquivalenceTest, testing::Combine(testing::Values(3, 5, 24), testing::Values(1, 4)));

/// Counts the epochs that keep all members, and those that lose one.
struct EpochCounter final : ClusterObserver {
  void on_view(Machine& /*machine*/, const ViewPointer& view) override {
    if (last_view && view->get_epoch() <= last_view->get_epoch()) return;
    if (const ViewPointer previous = std::exchange(last_view, view)) {
      const auto is_kept = [&](const Member& member) { return view->find_rank(member.id).has_value(); };
      if (!std::ranges::all_of(previous->get_members(), is_kept)) {
        ++eviction_count;
      } else if (view->get_size() == previous->get_size()) {
        ++unchanged_count;
      }
    }
  }

  ViewPointer last_view;
  int unchanged_count = 0;
  int eviction_count = 0;
};

// Rerouting hides most link faults from the protocols, so the campaign must have some that it cannot hide.
TEST(CampaignCoverageTest, LinkResetsAloneCauseEpochsAndEvictions) {
  EpochCounter counter;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    FaultScenario scenario = generate_fault_scenario(seed);
    scenario.simulation.faults = {.fault_count = 8, .kinds = {FaultKind::kLinkReset}};
    scenario.resumed_step_count = 0;
    counter.last_view.reset();
    EXPECT_NO_THROW(run_fault_scenario(scenario, &counter)) << "seed " << seed;
  }
  EXPECT_GT(counter.unchanged_count, 0);
  EXPECT_GT(counter.eviction_count, 0);
}

TEST(ReplayTest, SeedReplaysARunWithFaults) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const FaultScenario scenario = generate_fault_scenario(seed);
    EXPECT_EQ(run_fault_scenario(scenario), run_fault_scenario(scenario)) << "seed " << seed;
  }
}

TEST(ReplayTest, ThreadCountDoesNotChangeARun) {
  const stencil::Workload workload = stencil::generate_workload(3);
  const auto application = stencil::create_application(workload, 4);
  const auto encode_totals = [&](std::size_t thread_count) {
    SimulationOptions options = create_fault_free_scenario(workload, 20, 1, kDefaultPolicyName).simulation;
    options.cluster.simulator.thread_count = thread_count;
    SimulationRun run(*application, options);
    run.start();
    run.run_until_finished();
    return flatten_chain(encode(run.collect_totals()));
  };
  EXPECT_EQ(encode_totals(1), encode_totals(3));
}

}  // namespace
}  // namespace nudge
