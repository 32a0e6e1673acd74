// Reductions, loops, retries, payloads, the task graph and the diagnosis of mistakes.
#include <gmock/gmock.h>

#include "graph/patch_state.h"
#include "graph/stage_graph.h"
#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kCellCount = 6 * 8 * 8;

/// A field that is uniform in space and counts the kernels that have incremented it.
class CounterProgram : public testing::Test {
 protected:
  CounterProgram() {
    simulation.set_initializer([](Region&) {});
  }

  /// Also checks that the ghost cells have the same count.
  KernelBuilder add_increment() {
    const auto increment = [this](Region& region) {
      const InputView input = region.read(counter);
      region.for_each_cell([&](const Index& cell) {
        ASSERT_EQ(input(shift_index(cell, 0, 1)), input(shift_index(cell, 1, -1)));
        region.write(counter)(cell) = input(cell) + 1;
        region.contribute(total, input(cell) + 1);
      });
    };
    return simulation.add_kernel("increment", increment)
        .reads(counter)
        .writes(counter)
        .contributes(total)
        .set_interior_task_count(3);
  }

  [[nodiscard]] double get_count(const GlobalState& state) const { return state.get_reduction(total) / kCellCount; }

  [[nodiscard]] std::vector<double> list_counts(int step_count) const {
    std::vector<double> counts;
    for (const StepSnapshot& step : run_simulation(simulation, step_count, true)) {
      counts.push_back(step.patches.back().get_values(counter).back());
    }
    return counts;
  }

  void expect_error(const std::string& message) const {
    EXPECT_THAT([this] { return list_counts(1); }, ThrowsMessage<Error>(HasSubstr(message)));
  }

  Simulation<2> simulation{{.root_patches = {3, 2}, .patch_cells = 8}};
  Field counter = simulation.add_field("counter", {.halo_width = 1});
  Reduction total = simulation.add_reduction("total", Sum{});
};

TEST_F(CounterProgram, ReductionsDecideLoopCounts) {
  add_increment();
  const auto is_below_limit = [&](Control& control) {
    return get_count(control) < 4.0 * static_cast<double>(control.get_step().value % 3);
  };
  simulation.add_while(is_below_limit, [&] { add_increment(); }).awaits(total);
  add_increment();
  EXPECT_THAT(list_counts(4), ElementsAre(5, 9, 11, 13));
}

TEST_F(CounterProgram, NestedLoopsCountTheirOwnIterations) {
  simulation.add_do_while(
      [&] {
        simulation.add_do_while([&] { add_increment(); }, [](Control& control) { return control.get_iteration() < 3; });
        add_increment();
      },
      [](Control& control) { return control.get_iteration() < 2; });
  EXPECT_THAT(list_counts(2), ElementsAre(8, 16));
}

TEST_F(CounterProgram, RetryRestoresFieldsButNotScalars) {
  const Scalar attempt_total = simulation.add_scalar("attempt_total", 10);
  const auto should_reject = [&](Control& control) {
    // The sum of both kernels of the latest attempt: 3 step - 2 and 3 step - 1.
    EXPECT_EQ(get_count(control), 6.0 * static_cast<double>(control.get_step().value) - 3);
    control.set_scalar(attempt_total, control.get_scalar(attempt_total) + 1);
    return std::cmp_less(control.get_attempt(), control.get_step().value - 1);
  };
  const auto add_body = [&] {
    add_increment();
    add_increment();
  };
  simulation.add_retry(add_body, should_reject).awaits(total);
  add_increment();
  EXPECT_THAT(list_counts(3), ElementsAre(3, 6, 9));
  EXPECT_EQ(run_simulation(simulation, 3).back().patches[2].descriptor.scalars[attempt_total.index], 10 + 1 + 2 + 3);
}

TEST_F(CounterProgram, LaggedVectorReductionsGiveEarlierSteps) {
  const Reduction extremes = simulation.add_reduction("extremes", Max{}, {.size = 3, .lag = 2, .initial_value = -7});
  std::map<Step, std::array<double, 3>> results;
  const auto measure = [&](Region& region) {
    for (int index = 0; index < 3; ++index) results[region.get_step()][index] = region.get_reduction(extremes, index);
    region.for_each_cell([&](const Index& cell) {
      region.contribute(extremes, region.read(counter)(cell), 0);
      region.contribute(extremes, region.get_geometry().position[0] * 8 + cell[0], 2);
    });
  };
  add_increment();
  simulation.add_kernel("measure", measure).reads(counter).awaits(extremes).contributes(extremes);
  EXPECT_THAT(list_counts(4), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(results[Step{2}], ElementsAre(-7, -7, -7));
  EXPECT_THAT(results[Step{4}], ElementsAre(2, -std::numeric_limits<double>::infinity(), 23));
}

TEST_F(CounterProgram, LaggedReductionInsideALoopGivesTheLastIteration) {
  const Reduction lagged = simulation.add_reduction("lagged", Min{}, {.lag = 1, .initial_value = -1});
  std::map<Step, double> results;
  const auto contribute_count = [&](Region& region) {
    results[region.get_step()] = region.get_reduction(lagged);
    region.for_each_cell([&](const Index& cell) { region.contribute(lagged, region.read(counter)(cell)); });
  };
  const auto add_body = [&] {
    add_increment();
    simulation.add_kernel("contribute_count", contribute_count).reads(counter).awaits(lagged).contributes(lagged);
  };
  simulation.add_do_while(add_body, [](Control& control) { return control.get_iteration() < 3; });
  EXPECT_THAT(list_counts(3), ElementsAre(3, 6, 9));
  EXPECT_EQ(results, (std::map<Step, double>{{{1}, -1}, {{2}, 3}, {{3}, 6}}));
}

TEST_F(CounterProgram, StoresOnlyPersistentFieldsWithoutGhosts) {
  const Field temporary = simulation.add_field("temporary", {.halo_width = 2, .lifetime = Lifetime::kStep});
  simulation.add_retry([&] { add_increment().writes(temporary); }, [](Control&) { return false; });
  EXPECT_EQ(run_simulation(simulation, 1)[0].commit.size_bytes, kCellCount * sizeof(double));
}

TEST_F(CounterProgram, PayloadWindowIsUpdatedInPlace) {
  simulation.set_initializer([](Region& region) {
    if (region.get_geometry().position == Index{}) region.create_payload(4);
  });
  const auto get_window = [](Step step, std::uint64_t size_bytes) { return ByteRange{step.value % size_bytes, 1}; };
  const auto mark_window = [&](Region& region) {
    if (!region.read_payload().empty()) region.write_payload(get_window(region.get_step(), 4))[0] = std::byte{9};
  };
  simulation.add_kernel("mark_window", mark_window).reads_payload().writes_payload(get_window);
  EXPECT_THAT(run_simulation(simulation, 2)[1].patches[0].blocks[kPayloadBlock],
              ElementsAre(std::byte{0}, std::byte{9}, std::byte{9}, std::byte{0}));
}

TEST_F(CounterProgram, NextHalosWaitOnlyForTheBoundaryTask) {
  add_increment();
  add_increment();
  const PatchState patch = PatchState::create_initial(simulation, 0);
  StageGraph graph;
  simulation.build_stage({patch.get_id(), Step{1}, 0, patch.get_descriptor()}, graph);
  std::vector<std::pair<std::string, int>> predecessor_counts;
  for (const StageGraph::Task& task : graph.get_tasks()) {
    predecessor_counts.emplace_back(simulation.get_kernel_name(task.kernel), task.predecessor_count);
  }
  using testing::Pair;
  EXPECT_THAT(predecessor_counts,
              ElementsAre(Pair("send_halos", 0), Pair("increment", 0), Pair("prefetch_halos", 1), Pair("increment", 0),
                          Pair("increment", 0), Pair("increment", 0), Pair("combine_contributions", 4)));
}

TEST_F(CounterProgram, NamesAnUndeclaredField) {
  simulation.add_kernel("careless", [&](Region& region) { return region.write(counter); }).reads(counter);
  expect_error("field 'counter' was not declared with writes");
}

TEST_F(CounterProgram, NamesAReductionThatIsAwaitedTooEarly) {
  add_increment().awaits(total);
  expect_error("reduction 'total' is awaited before");
}

TEST_F(CounterProgram, NamesAStepFieldThatWasNotWritten) {
  add_increment().reads(simulation.add_field("temporary", {.halo_width = 1, .lifetime = Lifetime::kStep}));
  expect_error("field 'temporary' is read before");
}

TEST_F(CounterProgram, DoesNotNeedTheHalosOfALoopThatNeverRuns) {
  const Field temporary = simulation.add_field("temporary", {.halo_width = 1, .lifetime = Lifetime::kStep});
  add_increment();
  simulation.add_while([](Control&) { return false; }, [&] { add_increment().reads(temporary); });
  EXPECT_THAT(list_counts(1), ElementsAre(1));
}

TEST_F(CounterProgram, RefusesAReductionInsideASubcycle) {
  simulation.add_subcycle([&] { add_increment(); });
  expect_error("kernel 'increment' is inside add_subcycle");
}

TEST(Simulation, RefusesInvalidOptions) {
  EXPECT_THAT(
      [] {
        Simulation<2>({.root_patches = {2, 2}, .patch_cells = 7});
      },
      ThrowsMessage<Error>(HasSubstr("patch_cells is 7, but must be even")));
  EXPECT_THAT([] { Simulation<3>({.root_patches = {2, 2}}); }, ThrowsMessage<Error>(HasSubstr("root_patches[2] is 0")));
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 1});
  EXPECT_THAT([&] { simulation.add_field("u", {.halo_width = 3}); },
              ThrowsMessage<Error>(HasSubstr("halo_width of 'u' is 3, but must be from 0 to 2")));
}

}  // namespace
}  // namespace nudge::mesh
