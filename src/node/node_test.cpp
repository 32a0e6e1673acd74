// The core API on simulated clusters. src/simulator tests the mesh workloads.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/hash.h"
#include "graph/testing/ring_application.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

SimulationOptions make_options(const RingOptions& ring, std::size_t node_count, const std::string& policy) {
  SimulationOptions options;
  options.cluster.simulator.seed = ring.seed;
  options.cluster.node_count = node_count;
  options.cluster.node.policy = policy;
  options.cluster.node.control.settings.final_step = Step{ring.step_count};
  return options;
}

RunTotals run_with_checkers(const RingOptions& ring, const SimulationOptions& options) {
  const RingApplication application(ring);
  const RunSettings& settings = options.cluster.node.control.settings;
  const ExpectedRun expected = compute_expected_run(application, settings.final_step, settings.commit_interval);
  SimulationRun run(application, options);
  run.add_checkers(expected);
  run.start();
  EXPECT_NO_THROW(run.run_until_finished());
  EXPECT_EQ(run.get_cluster().get_acknowledged_step(), settings.final_step);
  return run.collect_totals();
}

template <typename... Texts>
void expect_diagnosis(Mistake mistake, Texts... texts) {
  const RingOptions ring{.mistake = mistake};
  const RingApplication application(ring);
  SimulationOptions options = make_options(ring, 5, "none");
  options.cluster.node.audit_fraction = 1;
  SimulationRun run(application, options);
  run.start();
  EXPECT_THAT([&] { run.run_until_finished(); }, ThrowsMessage<Error>(AllOf(HasSubstr(texts)...)));
}

TEST(Node, MatchesTheReferenceUnderEveryPolicy) {
  for (const std::string& policy : list_policy_names()) {
    for (const std::size_t node_count : {3, 16, 17, 37}) {
      SCOPED_TRACE(fmt::format("{} on {} nodes", policy, node_count));
      const RingOptions ring{.seed = node_count, .pair_count = 20};
      run_with_checkers(ring, make_options(ring, node_count, policy));
    }
  }
}

TEST(Node, MatchesTheReferenceUnderFaults) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const RingOptions ring{.seed = seed, .pair_count = 1 + mix_bits(seed) % 30, .step_count = 12};
    SimulationOptions options = make_options(ring, 3 + seed % 7, seed % 3 == 0 ? kDefaultPolicyName : "shuffle");
    options.cluster.machine.worker_count = 1 + seed % 2;
    options.cluster.node.control.settings.commit_interval = seed % 5 == 0 ? 5 : 1;
    options.faults.fault_count = 4;
    run_with_checkers(ring, options);
  }
}

TEST(Node, CopiesALargePatchInTheBackground) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    const RingOptions ring{.seed = seed, .step_count = 16, .large_block_bytes = 80 * kChunkSizeBytes + 8};
    SimulationOptions options = make_options(ring, 4, "shuffle");
    options.faults.fault_count = seed;
    const RunTotals totals = run_with_checkers(ring, options);
    if (seed == 0) {
      EXPECT_GT(totals.usage.counters.migrated_bytes, 2 * ring.large_block_bytes);
    }
  }
}

TEST(Node, NamesTheTaskThatThrows) {
  expect_diagnosis(Mistake::kThrows, "task update(0) of patch 22 in step 2", "negative density");
}

TEST(Node, DiagnosesDeadlocks) {
  expect_diagnosis(Mistake::kOmitsMessage, "step 2 is deadlocked", "message with tag 0 from patch 22");
  expect_diagnosis(Mistake::kWaitsInCycle, "step 2 is deadlocked", "message with tag 0 from patch 22");
  expect_diagnosis(Mistake::kSkipsReduction, "step 2 is deadlocked", "reduction round 0 of step 2");
  expect_diagnosis(Mistake::kSkipsUnawaitedReduction, "step 2 is deadlocked", "reduction round 1001 of step 2");
}

TEST(Node, DiagnosesWrongDeclarations) {
  expect_diagnosis(Mistake::kUsesOtherOperator, "different operators", "step 2");
  expect_diagnosis(Mistake::kReadsUndeclaredBlock, "undeclared access", "patch 22");
  expect_diagnosis(Mistake::kSpawnsExistingId, "two patches have the id 22", "step 3");
}

TEST(Node, AuditNamesTheNondeterministicKernel) {
  expect_diagnosis(Mistake::kReadsHiddenState, "task update(0) of patch 22", "nondeterministic");
}

}  // namespace
}  // namespace nudge
