// Which contributions a reduction combines, what it stores, and what a lagged one gives across regrids.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/stored_layout.h"
#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

class Reductions : public testing::Test {
 protected:
  Reductions() {
    simulation.set_initializer([](Region&) {});
  }

  /// Each of the 2 root patches contributes `value`, plus 100 per attempt and 1000 per iteration.
  void add_contributor(Reduction reduction, double value) {
    const auto contribute = [=](Region& region) {
      region.contribute(reduction, value + 100 * region.get_attempt() + 1000 * region.get_iteration());
    };
    simulation.add_kernel("contribute", contribute).contributes(reduction);
  }

  void add_cell_size_contributor(Reduction reduction) {
    const auto contribute = [=](Region& region) { region.contribute(reduction, region.get_geometry().cell_size[0]); };
    simulation.add_kernel("contribute", contribute).contributes(reduction);
  }

  void add_reader(Reduction reduction) {
    const Scalar result = simulation.add_scalar("result" + std::to_string(reader_count++));
    simulation.add_control([=](Control& control) { control.set_scalar(result, control.get_reduction(reduction)); })
        .awaits(reduction);
  }

  void refine_in_step_3() {
    simulation.set_refinement_criterion(
        [](const Region& region) { return region.get_step() == Step{3} ? Refinement::kRefine : Refinement::kKeep; });
  }

  /// By step, then by reader.
  [[nodiscard]] std::vector<double> list_results(int step_count = 1) const {
    std::vector<double> results;
    for (const StepSnapshot& step : run_simulation(simulation, step_count, true)) {
      std::copy_n(step.patches[0].descriptor.scalars.begin(), reader_count, std::back_inserter(results));
    }
    return results;
  }

  [[nodiscard]] std::vector<double> list_stored_values() const {
    std::vector<double> values;
    const std::vector<StepSnapshot> steps = run_simulation(simulation, 1);
    for (const ReductionResult& result : steps[0].commit.reductions) {
      if (result.key.round != kScalarRound) values.push_back(result.values[0]);
    }
    return values;
  }

  Simulation<2> simulation{
      {.root_patches = {2, 1}, .patch_cells = 4, .max_level = 2, .regrid_interval = 3, .upper = {8, 4}}};
  int reader_count = 0;
};

TEST_F(Reductions, CombinesKernelsUpToTheNextAwait) {
  const Reduction dt = simulation.add_reduction("dt", Min{});
  for (const double limit : {0.5, 0.001, 0.1}) add_contributor(dt, limit);
  add_reader(dt);
  for (const double limit : {0.3, 0.4}) add_contributor(dt, limit);
  add_reader(dt);
  EXPECT_THAT(list_results(), testing::ElementsAre(0.001, 0.3));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(0.3));
}

TEST_F(Reductions, StoresTheAcceptedAttemptOfARetry) {
  const Reduction sum = simulation.add_reduction("sum", Sum{});
  add_contributor(sum, 1);
  simulation.add_retry([&] { add_contributor(sum, 2); }, [](Control& control) { return control.get_attempt() < 2; })
      .awaits(sum);
  add_reader(sum);
  EXPECT_THAT(list_results(), testing::ElementsAre(2 * 203));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(2 * 203));
}

TEST_F(Reductions, DropsTheUnawaitedContributionOfARejectedAttempt) {
  const Reduction sum = simulation.add_reduction("sum", Sum{});
  const auto add_body = [&] {
    add_contributor(sum, 1);
    add_reader(sum);
    add_contributor(sum, 10);
  };
  simulation.add_retry(add_body, [](Control& control) { return control.get_attempt() < 1; });
  EXPECT_THAT(list_results(), testing::ElementsAre(2 * 101));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(2 * 110));
}

TEST_F(Reductions, LagGivesTheLastIterationOfALoop) {
  const Reduction sum = simulation.add_reduction("sum", Sum{}, {.lag = 1, .initial_value = -1});
  const Reduction unstored = simulation.add_reduction("unstored", Sum{}, {.lifetime = Lifetime::kStep});
  add_reader(sum);
  simulation.add_do_while([&] { add_contributor(sum, 1); },
                          [](Control& control) { return control.get_iteration() < 3; });
  add_contributor(unstored, 5);
  EXPECT_THAT(list_results(2), testing::ElementsAre(-1, 2 * 2001));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(2 * 2001));
}

TEST_F(Reductions, KeepsTheContributionBeforeALoopThatNeverRuns) {
  const Reduction dt = simulation.add_reduction("dt", Min{});
  add_contributor(dt, 7);
  simulation.add_while([](Control& control) { return control.get_step() == Step{2} && control.get_iteration() == 0; },
                       [&] { add_contributor(dt, 9); });
  add_reader(dt);
  EXPECT_THAT(list_results(2), testing::ElementsAre(7, 7));
}

bool is_before_iteration_2(Control& control) { return control.get_iteration() < 2; }

TEST_F(Reductions, CombinesTheEndOfALoopBodyWithTheNextIteration) {
  const Reduction sum = simulation.add_reduction("sum", Sum{});
  simulation.add_while(is_before_iteration_2, [&] {
    add_contributor(sum, 8);
    add_reader(sum);
    add_contributor(sum, 2);
  });
  EXPECT_THAT(list_results(), testing::ElementsAre(2 * (2 + 1008)));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(2 * 1002));
}

TEST_F(Reductions, AnAwaitInALoopEndsTheResultFromBeforeIt) {
  const Reduction sum = simulation.add_reduction("sum", Sum{});
  add_contributor(sum, 4);
  simulation.add_while([](Control& control) { return control.get_step() == Step{2} && is_before_iteration_2(control); },
                       [&] {
                         add_reader(sum);
                         add_contributor(sum, 2);
                       });
  add_contributor(sum, 8);
  add_reader(sum);
  EXPECT_THAT(list_results(2), testing::ElementsAre(0, 2 * (4 + 8), 2 * 2, 2 * (1002 + 8)));
}

TEST_F(Reductions, LagIncludesAKernelThatTheLastIterationSkips) {
  const Reduction sum = simulation.add_reduction("sum", Sum{}, {.lag = 1});
  add_reader(sum);
  const Scalar has_run = simulation.add_scalar("has_run");
  simulation.add_while(is_before_iteration_2, [&] {
    add_contributor(sum, 8);
    simulation.add_while([=](Control& control) { return control.get_scalar(has_run) == 0; },
                         [&] {
                           add_contributor(sum, 2);
                           simulation.add_control([=](Control& control) { control.set_scalar(has_run, 1); });
                         });
  });
  EXPECT_THAT(list_results(2), testing::ElementsAre(0, 2 * (2 + 1008)));
}

class RejectedContribution : public Reductions {
 protected:
  /// Adds a retry that rejects attempts 0 and 1. Only attempt 0 contributes.
  void add_retry_with_skipped_loop(Reduction reduction) {
    const auto should_continue = [](Control& control) { return control.get_attempt() + control.get_iteration() == 0; };
    simulation.add_retry([&] { simulation.add_while(should_continue, [&] { add_contributor(reduction, 10); }); },
                         [](Control& control) { return control.get_attempt() < 2; });
  }
};

TEST_F(RejectedContribution, IsNotStored) {
  const Reduction sum = simulation.add_reduction("sum", Sum{}, {.lag = 1});
  add_reader(sum);
  add_contributor(sum, 1);
  add_retry_with_skipped_loop(sum);
  EXPECT_THAT(list_results(2), testing::ElementsAre(0, 2));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(2));
}

TEST_F(RejectedContribution, LeavesNoValueIfItWasTheOnlyOne) {
  add_retry_with_skipped_loop(simulation.add_reduction("dt", Min{}));
  std::vector<std::size_t> value_counts;
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 1);
  for (const ReductionResult& result : steps[0].commit.reductions) {
    if (result.key.round != kScalarRound) value_counts.push_back(result.values.size());
  }
  EXPECT_THAT(value_counts, testing::ElementsAre(0));
}

TEST_F(RejectedContribution, LeavesTheIdentityIfALaterStepAwaitsIt) {
  add_retry_with_skipped_loop(simulation.add_reduction("dt", Min{}, {.lag = 1, .cell_size_exponent = 0}));
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(get_identity(ReductionOperator::kMin)));
}

TEST_F(RejectedContribution, IsNotAwaitedAfterTheRetry) {
  const Reduction sum = simulation.add_reduction("sum", Sum{}, {.lifetime = Lifetime::kStep});
  add_contributor(sum, 1);
  add_reader(sum);
  add_retry_with_skipped_loop(sum);
  add_reader(sum);
  EXPECT_THAT(list_results(), testing::ElementsAre(2, 2));
}

TEST_F(RejectedContribution, DoesNotReplaceThatOfAnEarlierIteration) {
  const Reduction sum = simulation.add_reduction("sum", Sum{});
  const Scalar outer_iteration = simulation.add_scalar("outer_iteration");
  const auto contribute = [=](Region& region) { region.contribute(sum, 1 + region.get_scalar(outer_iteration)); };
  const auto add_retry_body = [&] {
    simulation.add_while([](Control& control) { return control.get_attempt() + control.get_iteration() == 0; },
                         [&] { simulation.add_kernel("contribute", contribute).contributes(sum); });
  };
  simulation.add_while(is_before_iteration_2, [&] {
    simulation.add_control([=](Control& control) { control.set_scalar(outer_iteration, control.get_iteration()); });
    simulation.add_retry(add_retry_body,
                         [](Control& control) { return control.get_attempt() < control.get_iteration(); });
  });
  add_contributor(sum, 0);
  EXPECT_THAT(list_stored_values(), testing::ElementsAre(2 * (1 + 100)));
}

TEST_F(Reductions, LaggedMinimumIsRefreshedAfterARegrid) {
  const Reduction dt = simulation.add_reduction("dt", Min{}, {.lag = 2});
  refine_in_step_3();
  add_cell_size_contributor(dt);
  add_reader(dt);
  EXPECT_THAT(list_results(6), testing::ElementsAre(0, 0, 1, 0.5, 0.5, 0.5));
}

TEST_F(Reductions, CellSizeExponentAllowsForEachPossibleRefinement) {
  const Reduction dt = simulation.add_reduction("dt", Min{}, {.lag = 2, .cell_size_exponent = 1});
  refine_in_step_3();
  add_reader(dt);
  add_cell_size_contributor(dt);
  EXPECT_THAT(list_results(7), testing::ElementsAre(0, 0, 1, 0.5, 0.5, 0.5, 0.25));
}

TEST_F(Reductions, RefusesALaggedMinimumThatCannotFollowRefinement) {
  const Reduction dt = simulation.add_reduction("dt", Min{}, {.lag = 1});
  refine_in_step_3();
  add_reader(dt);
  add_cell_size_contributor(dt);
  EXPECT_THAT([&] { return list_results(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("cell_size_exponent")));
}

}  // namespace
}  // namespace nudge::mesh
