// A rejected attempt of a retry leaves no trace in the fields or the mesh.
#include <gmock/gmock.h>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

class RejectedAttempt : public testing::Test {
 protected:
  RejectedAttempt() {
    simulation.set_initializer([](Region&) {});
  }

  /// Sets `result` to `source` plus `increment`, which is halved in the second attempt.
  KernelBuilder add_increment(Field source, Field result, double increment) {
    const auto increment_cells = [=](Region& region) {
      const InputView input = region.read(source);
      const OutputView output = region.write(result);
      region.for_each_cell([&](const Index& cell) {
        output(cell) =
            input(shift_index(cell, 0, 1)) + increment * region.get_step_fraction() / (1 + region.get_attempt());
      });
    };
    return simulation.add_kernel("increment", increment_cells).reads(source).writes(result);
  }

  void add_one_rejection(const SimulationBase::Body& body) {
    simulation.add_retry(body, [](Control& control) { return control.get_attempt() == 0; });
  }

  void refine_where_positive() {
    const auto tag_patch = [this](const Region& region) {
      return region.read(state)(-1, 0) > 0 ? Refinement::kRefine : Refinement::kKeep;
    };
    simulation.set_refinement_criterion(tag_patch, {state});
  }

  [[nodiscard]] StepSnapshot run_steps(int step_count) const {
    return run_simulation(simulation, step_count, true).back();
  }

  Simulation<2> simulation{{.root_patches = {3, 1}, .patch_cells = 4, .max_level = 1}};
  Field state = simulation.add_field("state", {.halo_width = 1});
  Field stage = simulation.add_field("stage", {.halo_width = 1, .lifetime = Lifetime::kStep});
};

TEST_F(RejectedAttempt, DoesNotChangeATemporaryFieldInLoopsAndSubcycles) {
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.1));
  add_increment(state, stage, 0);
  add_one_rejection([&] {
    simulation.add_do_while([&] { add_increment(stage, stage, 1); },
                            [](Control& control) { return control.get_iteration() < 2; });
    simulation.add_subcycle([&] { add_increment(stage, stage, 1); });
  });
  add_increment(stage, state, 0);
  EXPECT_THAT(list_field_values(run_steps(2), state), testing::Each(3));
}

TEST_F(RejectedAttempt, DoesNotChangeATemporaryFieldThatOnlyItWrites) {
  add_increment(state, stage, 1);
  add_one_rejection([&] {
    simulation.add_while([](Control& control) { return control.get_attempt() + control.get_iteration() == 0; },
                         [&] { add_increment(state, stage, 7); });
  });
  add_increment(stage, state, 0);
  EXPECT_THAT(list_field_values(run_steps(1), state), testing::Each(1));
}

TEST_F(RejectedAttempt, OfASolveDoesNotReachTheCriterion) {
  refine_where_positive();
  const Operand source(Operand::Factor([](const GlobalState& globals) { return 1 - globals.get_attempt(); }));
  add_one_rejection([&] {
    simulation.add_tridiagonal_solve("lines", {.solution = state, .source = source});
    simulation.add_elliptic_solve("planes", {.solution = state, .source = source, .a = 1.0});
    add_increment(state, stage, 0);
  });
  EXPECT_EQ(run_steps(2).patches.size(), 3);
}

TEST_F(RejectedAttempt, OfABookkeepingKernelDoesNotReachTheCriterion) {
  refine_where_positive();
  add_one_rejection([&] {
    simulation.add_subcycle([&] { add_increment(state, state, 1).set_task_kind(TaskKind::kCommunication); });
    add_increment(state, stage, 0);
  });
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 3, true);
  EXPECT_EQ(steps[0].patches.size(), 3);
  EXPECT_EQ(steps[1].patches.size(), 12);
}

}  // namespace
}  // namespace nudge::mesh
