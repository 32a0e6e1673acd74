// All operations of this directory in one program, on a mesh that changes in every step.
#include <gtest/gtest.h>

#include "simulator/simulation_run.h"
#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

constexpr Step kFinalStep{4};

Simulation<2> create_solver_program() {
  Simulation<2> simulation({.root_patches = {3, 3}, .patch_cells = 8, .max_level = 2});
  const Field state = simulation.add_field("state", {.halo_width = 1, .corner_ghosts = true});
  const Field potential = simulation.add_field("potential", {.halo_width = 1, .lifetime = Lifetime::kStep});
  const Field average = simulation.add_field("average");
  const Reduction cycles = simulation.add_reduction("cycles", Max{});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&, values = region.write(state), averages = region.write(average)](const Index& cell) {
      averages(cell) = values(cell) = get_noise(region.get_geometry().get_cell_center(cell));
    });
  });
  simulation.set_refinement_criterion(create_random_criterion(1));
  const auto mix_fields = [=](Region& region) {
    region.for_each_cell(
        [u = region.read(state), phi = region.read(potential), next = region.write(state)](const Index& cell) {
          next(cell) = u(shift_index(cell, 0, 1)) + phi(shift_index(cell, 1, -1));
        });
  };
  const auto add_iteration = [&] {
    simulation.add_elliptic_solve("potential",
                                  {.solution = potential, .source = state, .tolerance = 1e-2, .cycle_count = cycles});
    simulation.add_kernel("mix", mix_fields).reads(state).reads(potential).writes(state);
    simulation.add_axis_sum("average", {average, state, {1}});
    simulation.add_kernel("mix_again", mix_fields).reads(state).reads(potential).writes(state);
  };
  simulation.add_do_while(add_iteration, [](Control& control) { return control.get_iteration() < 2; });
  const Operand b([=](const GlobalState& globals) { return 1e-3 * globals.get_reduction(cycles); });
  simulation.add_elliptic_solve("conduct", {.solution = state, .source = state, .a = 1.0, .b = {b}, .axes = {0}})
      .awaits(cycles);
  simulation.add_tridiagonal_solve("filter", {state, 1, -0.1, 1.2, -0.1, state, true});
  simulation.add_tridiagonal_solve("advect", {state, 0, -2.0, 1.0, 2.0, state, true});
  return simulation;
}

TEST(Solvers, PassTheChecksOfTheReference) {
  EXPECT_GT(run_simulation(create_solver_program(), 2, true).back().patches.size(), 9);
}

void expect_reference_under_faults(const SimulationBase& simulation) {
  const ExpectedRun expected = compute_expected_run(simulation, kFinalStep, 1);
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    SimulationOptions options{.cluster = {.node_count = 6}};
    options.faults = {4, {parse_fault_name("kill"), parse_fault_name("power-loss")}};
    options.cluster.simulator.seed = seed;
    options.cluster.machine.worker_count = 2;
    options.cluster.node.control.settings.final_step = kFinalStep;
    if (seed % 2 == 0) options.cluster.node.policy = "shuffle";
    SimulationRun run(simulation, options);
    run.add_checkers(expected);
    run.start();
    EXPECT_NO_THROW(run.run_until_finished());
  }
}

TEST(Solvers, MatchTheReferenceUnderStealingAndFaults) { expect_reference_under_faults(create_solver_program()); }

TEST(Solvers, TestsOfTheTrueResidualMatchTheReferenceUnderFaults) {
  TestMesh mesh(2, {.root_patches = {3, 3}, .patch_cells = 8, .max_level = 1});
  const Field source = mesh.add_field([](const Point& point) { return get_noise(point) > 0.8 ? 1 : 0; });
  for (const double b : {1e-4, 1e9}) {
    mesh.simulation.add_elliptic_solve(
        "conduct", {.solution = mesh.add_field(get_zero), .source = source, .a = 1.0, .b = {b}, .tolerance = 1e-4});
  }
  expect_reference_under_faults(mesh.simulation);
}

TEST(Solvers, PredictedGuessesAndKeptSetupsMatchTheReferenceUnderFaults) {
  Simulation<2> simulation({.root_patches = {3, 1},
                            .max_level = 2,
                            .boundaries = {Boundary::kWall, Boundary::kPeriodic},
                            .patch_shape = {8, 12},
                            .refined_axes = {true, false}});
  const Field b = simulation.add_field("b");
  const Field potential =
      simulation.add_field("potential", {.prolongation = Prolongation::kQuadratic, .wall = reflect_odd});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&, values = region.write(b)](const Index& cell) {
      values(cell) = 1 + get_noise(region.get_geometry().get_cell_center(cell));
    });
  });
  simulation.set_refinement_criterion(create_random_criterion(1));
  const Operand source(
      b, 0, [](const GlobalState& globals) { return 1.0 + globals.get_attempt() + globals.get_step().value; });
  const auto add_solves = [&] {
    simulation.add_elliptic_solve(
        "multigrid", {.solution = potential, .source = source, .b = {b}, .tolerance = 1e-3, .guess_history = 2});
    simulation.add_elliptic_solve(
        "again", {.solution = potential, .source = source, .b = {b}, .tolerance = 1e-2, .guess_history = 1});
    simulation.add_elliptic_solve("modes", {.solution = potential, .source = source});
  };
  simulation.add_retry(add_solves, [](Control& control) { return control.get_attempt() == 0; });
  EXPECT_GT(run_simulation(simulation, 3, true).back().patches.size(), 3);
  expect_reference_under_faults(simulation);
}

TEST(Solvers, EarlyGuessesMatchTheReferenceUnderFaults) {
  Simulation<2> simulation({.root_patches = {3, 3}, .patch_cells = 4, .max_level = 1});
  const Field source = simulation.add_field("source");
  const Field potential = simulation.add_field("potential", {.halo_width = 1, .wall = reflect_odd});
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_random_criterion(1), {potential});
  const auto update_source = [=](Region& region) {
    region.for_each_cell([&, phi = region.read(potential), values = region.write(source)](const Index& cell) {
      values(cell) = phi(shift_index(cell, 0, 1)) + get_noise(region.get_geometry().get_cell_center(cell));
    });
  };
  const EllipticProblem problem{
      .solution = potential, .source = source, .a = 1e3, .tolerance = 0.1, .guess_history = 1};
  simulation.add_elliptic_solve("first", problem);
  const auto add_iteration = [&] {
    simulation.add_kernel("update_source", update_source).reads(potential).writes(source);
    simulation.add_elliptic_solve("repeated", problem);
  };
  simulation.add_do_while(add_iteration, [](Control& control) { return control.get_iteration() < 2; });
  EXPECT_GT(run_simulation(simulation, 3, true).back().patches.size(), 9);
  expect_reference_under_faults(simulation);
}

TEST(Solvers, BatchesOfComponentsMatchTheReferenceUnderFaults) {
  Simulation<2> simulation({.root_patches = {3, 3}, .patch_cells = 8, .max_level = 2});
  const Field state = simulation.add_field("state", {.halo_width = 1, .component_count = 2});
  const Field temporary = simulation.add_field("temporary", {.component_count = 2, .lifetime = Lifetime::kStep});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&, values = region.write(state)](const Index& cell) {
      values(cell, 0) = get_noise({region.get_geometry().get_cell_center(cell)[0], 0, 0});
      values(cell, 1) = values(cell, 0) > 0.5 ? 1 : 0;
    });
  });
  simulation.set_refinement_criterion(create_random_criterion(1));
  const Field shifted = simulation.add_field("shifted", {.lifetime = Lifetime::kStep});
  for (const int index : {0, 1}) {
    const auto shift_component = [=](Region& region) {
      region.for_each_cell([&, input = region.read(state), output = region.write(shifted)](const Index& cell) {
        output(cell) = input(shift_index(cell, 0, 1), index);
      });
    };
    simulation.add_kernel("shift", shift_component).reads(state).writes(shifted);
    simulation.add_axis_sum("sum", {{temporary, index}, shifted, {1}});
  }
  for (const int index : {0, 1}) {
    simulation.add_elliptic_solve("conduct",
                                  {.solution = {state, index}, .source = {temporary, index}, .a = 1.0, .axes = {1}});
  }
  EXPECT_GT(run_simulation(simulation, 3, true).back().patches.size(), 9);
  expect_reference_under_faults(simulation);
}

TEST(Solvers, NeedTwoTasksPerPatchAndOneMoreForALineOfAnyLength) {
  for (const int patch_count : {4, 1024}) {
    TestMesh mesh(2, {.root_patches = {patch_count, 1}, .patch_cells = 2});
    const Field values = mesh.add_field(get_noise);
    mesh.simulation.add_axis_sum("sum", {values, values, {0}});
    mesh.simulation.add_tridiagonal_solve("solve", {values, 0, -1.0, 3.0, -1.0, values});
    EXPECT_EQ(compute_expected_run(mesh.simulation, {1}, 1).compute_task_count, 2 * (2 * patch_count + 1));
  }
}

}  // namespace
}  // namespace nudge::mesh
