#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <set>

#include "graph/stage_graph.h"
#include "implicit/testing/equations.h"
#include "simulator/simulation_run.h"

namespace nudge::mesh {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

double get_plane(const Point& point) { return 1 + 2 * point[0] - point[1]; }

/// Steady convection and diffusion between walls that hold the linear solution get_plane.
class ConvectionProgram {
 public:
  static constexpr double kVelocity = 10;

  ConvectionProgram(int dimension_count, bool is_preconditioned, KrylovProblem problem = {})
      : simulation(dimension_count, {.root_patches = {2, 3, 1},
                                     .patch_cells = 4,
                                     .max_level = 1,
                                     .refine_initial_state = true,
                                     .boundaries = {Boundary::kWall, Boundary::kWall}}) {
    const auto get_ghost = [](const WallGhost& ghost) {
      Point wall = ghost.coordinates;
      wall[ghost.axis] = ghost.is_upper ? 1 : 0;
      return 2 * get_plane(wall) - ghost.mirror_value;
    };
    problem.solution = solution = simulation.add_field("solution", {.halo_width = 1, .wall = get_ghost});
    problem.source = simulation.add_field("source");
    problem.iteration_count = iterations = simulation.add_reduction("iterations", Max{});
    simulation.set_initializer(create_profile_kernel(problem.source, [](const Point&) { return 2 * kVelocity; }));
    simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
    problem.apply_operator = [&](Field input, Field output) {
      add_transport(simulation, input, output, 1, 1, kVelocity);
    };
    if (is_preconditioned) {
      problem.precondition = [&](Field input, Field output) {
        simulation.add_elliptic_solve("diffuse", {.solution = output, .source = input, .tolerance = 1e-2});
      };
    }
    simulation.add_krylov_solve("convect", problem);
  }

  SimulationBase simulation;
  Field solution;
  Reduction iterations;
};

TEST(KrylovSolve, GivesTheSameSolutionWithAndWithoutAPreconditioner) {
  for (const int dimension_count : {2, 3}) {
    const ConvectionProgram plain(dimension_count, false, {.tolerance = 1e-12, .restart_length = 20});
    const ConvectionProgram preconditioned(dimension_count, true, {.tolerance = 1e-12});
    const StepSnapshot plain_step = run_simulation(plain.simulation, 2).back();
    const std::vector<StepSnapshot> steps = run_simulation(preconditioned.simulation, 3);
    EXPECT_THAT(list_field_values(plain_step, plain.solution),
                testing::Pointwise(testing::DoubleNear(1e-10), list_field_values(steps[1], plain.solution)));
    EXPECT_LT(compute_max_error(plain.simulation, plain_step, plain.solution, get_plane), 1e-10);
    EXPECT_GT(get_count(plain_step, plain.iterations), 60);
    EXPECT_LT(get_count(steps[1], plain.iterations), 30);
    EXPECT_EQ(get_count(steps[2], plain.iterations), 0) << "the last solution is the guess";
  }
}

/// Records what the stages of step 2, which follows the refinement, declare.
class RecordingSimulation final : public SimulationBase {
 public:
  explicit RecordingSimulation(const SimulationBase& simulation) : SimulationBase(simulation) {}

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    SimulationBase::build_stage(stage, builder);
    if (stage.step.value != 2) return;
    StageGraph graph;
    SimulationBase::build_stage(stage, graph);
    const std::lock_guard lock(mutex_);
    for (const StageGraph::Port& port : graph.get_sends()) sent_messages.emplace(stage.patch, port.peer, port.tag);
    for (const StageGraph::Port& port : graph.get_receives())
      received_messages.emplace(port.peer, stage.patch, port.tag);
    for (const ContributionSpec& contribution : graph.get_contributions()) rounds.insert(contribution.round);
  }

  mutable std::set<std::tuple<PatchId, PatchId, MessageTag>> sent_messages, received_messages;
  mutable std::set<std::uint64_t> rounds;

 private:
  mutable std::mutex mutex_;
};

TEST(KrylovSolve, NeedsOneReductionPerIterationAndLeavesNoMessageUnreceived) {
  for (const bool is_preconditioned : {false, true}) {
    const ConvectionProgram program(2, is_preconditioned, {.restart_length = 200});
    const RecordingSimulation simulation(program.simulation);
    const double iteration_count = get_count(run_simulation(simulation, 2).back(), program.iterations);
    EXPECT_GT(iteration_count, 10);
    // The others are the first and the last residual, and the count of iterations. The preconditioner adds the election
    // of its root, and the step's check for a change of the mesh.
    EXPECT_EQ(simulation.rounds.size(), iteration_count + (is_preconditioned ? 5 : 3)) << is_preconditioned;
    EXPECT_EQ(simulation.sent_messages.size(), simulation.received_messages.size()) << is_preconditioned;
  }
}

TEST(KrylovSolve, AcceptsAProblemThatItsWallsDrive) {
  for (const double source : {0.0, 1e-12}) {
    ConvectionProgram program(2, false);
    program.simulation.set_initializer(create_profile_kernel({1}, [=](const Point&) { return source; }));
    EXPECT_EQ(get_count(run_simulation(program.simulation, 3).back(), program.iterations), 0) << source;
  }
}

TEST(KrylovSolve, NamesItsResidualsIfItDoesNotConverge) {
  const ConvectionProgram program(2, false, {.max_iteration_count = 6, .restart_length = 3});
  EXPECT_THAT([&] { return run_simulation(program.simulation, 2); },
              ThrowsMessage<Error>(AllOf(HasSubstr("'convect' has not reached"),
                                         testing::ContainsRegex("were [0-9.]+, [0-9.]+, [0-9.]+"))));
}

/// The values at 1e11 are those of problem ROBER in the Test Set for IVP Solvers of the University of Bari, by Mazzia
/// and Magherini. The others agree with the output of SUNDIALS' example cvRoberts_dns within its error of 3e-4.
TEST(ImplicitStep, SolvesRobertsonsReactions) {
  const auto get_rates = [](double, const CellEquations::Values& y) {
    const double decay = 0.04 * y[0] - 1e4 * y[1] * y[2], pairing = 3e7 * y[1] * y[1];
    return CellEquations::Values{-decay, decay - pairing, pairing};
  };
  for (const auto& [duration, expected] : std::map<double, CellEquations::Values>{
           {40, {0.7158270687, 9.185534765e-6, 0.2841637457}},
           {4e5, {4.938e-3, 1.985e-8, 0.9951}},
           {1e11, {0.2083340149701255e-7, 0.8333360770334713e-13, 0.9999999791665050}}}) {
    const CellEquations equations({1, 0, 0}, 1.0, get_rates, {},
                                  {.relative_tolerance = 1e-6,
                                   .absolute_tolerance = {1e-13, 1e-18, 1e-8},
                                   .duration = create_constant(duration)});
    const StepSnapshot step = run_simulation(equations.simulation, 1).back();
    for (int index = 0; index < 3; ++index)
      EXPECT_NEAR(equations.get_values(step)[index], expected[index], 1e-3 * expected[index]);
    EXPECT_EQ(step.patches.front().descriptor.scalars[equations.time.index], duration);
    EXPECT_GT(get_count(step, equations.counts, kRejectedSteps), 0) << "the first dt is far too long";
    EXPECT_LT(get_count(step, equations.counts, kAcceptedSteps), 2500);
  }
}

TEST(ImplicitStep, IsOfSecondOrderWithAnExplicitPart) {
  const auto get_decay = [](double time, const CellEquations::Values& y) {
    return CellEquations::Values{-2 * time * y[0], -2 * time * y[1]};
  };
  const auto get_rotation = [](double time, const CellEquations::Values& y) {
    return CellEquations::Values{-y[1], y[0], std::cos(time)};
  };
  const auto compute_error = [&](double dt, double tolerance) {
    const CellEquations equations({1, 0, 0}, dt, get_decay, get_rotation,
                                  {.relative_tolerance = tolerance,
                                   .absolute_tolerance = {tolerance},
                                   .max_dt = create_constant(dt),
                                   .duration = create_constant(1)});
    const auto [x, y, z] = equations.get_values(run_simulation(equations.simulation, 1).back());
    return std::hypot(x - std::cos(1) / std::numbers::e, y - std::sin(1) / std::numbers::e, z - std::sin(1));
  };
  EXPECT_NEAR(compute_error(1.0 / 32, 1e-4) / compute_error(1.0 / 64, 1e-4), 4, 0.3);
  EXPECT_LT(compute_error(1, 1e-9), 1e-6);
}

TEST(ImplicitStep, TakesLongStepsAtAnyStiffness) {
  for (const double stiffness : {1e3, 1e8, 1e13}) {
    const auto get_rates = [=](double time, const CellEquations::Values& y) {
      return CellEquations::Values{stiffness * (std::cos(time) - y[0]) - std::sin(time)};
    };
    const CellEquations equations({1, 0, 0}, 0.1, get_rates, {},
                                  {.relative_tolerance = 1e-5, .duration = create_constant(1)});
    const StepSnapshot step = run_simulation(equations.simulation, 1).back();
    EXPECT_NEAR(equations.get_values(step)[0], std::cos(1), 2e-5) << stiffness;
    EXPECT_LT(get_count(step, equations.counts, kAcceptedSteps), 20) << stiffness;
  }
}

TEST(ImplicitStep, RetriesAfterARateThatIsNotFiniteAndNamesTheResidualsIfThatFails) {
  const auto get_drain = [](double, const CellEquations::Values& y) {
    return CellEquations::Values{-2 * std::sqrt(y[0])};
  };
  const CellEquations draining({1, 0, 0}, 100, get_drain, {}, {});
  const StepSnapshot step = run_simulation(draining.simulation, 1).back();
  EXPECT_GT(get_count(step, draining.counts, kRejectedSteps), 2);
  EXPECT_NEAR(draining.get_values(step)[0], std::pow(1 - step.patches.front().descriptor.scalars[0], 2), 1e-4);
  const auto get_failure = [](double time, const CellEquations::Values&) {
    return CellEquations::Values{time > 0 ? std::nan("") : 1};
  };
  const CellEquations failing({1, 0, 0}, 1, get_failure, {}, {});
  EXPECT_THAT([&] { return run_simulation(failing.simulation, 1); },
              ThrowsMessage<Error>(
                  AllOf(HasSubstr("'react' has found no acceptable step"), HasSubstr("Newton residuals were"))));
}

TEST(ImplicitStep, ScheduleRefusesItsTimeAndAdvancesAnother) {
  const auto get_rates = [](double, const CellEquations::Values&) { return CellEquations::Values{1, 0, 0}; };
  for (const bool shares_time : {false, true}) {
    CellEquations equations({0, 0, 0}, 1, get_rates, {}, {.duration = [](const GlobalState&) { return 0.25; }});
    const Scalar time = shares_time ? equations.time : equations.simulation.add_scalar("schedule_time");
    equations.simulation.add_control(
        [time](Control& control) { TimeSchedule{.stop_time = 1}.advance_time(control, time, 0.25); });
    const auto run_to_stop_time = [&] { return run_simulation(equations.simulation, 10); };
    if (shares_time) {
      EXPECT_THAT(run_to_stop_time, ThrowsMessage<Error>(HasSubstr("'react' would both advance the scalar 'time'")));
    } else {
      EXPECT_NEAR(equations.get_values(run_to_stop_time().back())[0], 1, 1e-6);
    }
  }
}

TEST(ImplicitStep, GivesBoundaryKernelsTheTimeOfEachStage) {
  // u = t + x^2 / 2 solves du/dt = d2u/dx2, also on the grid.
  Simulation<2> simulation(
      {.root_patches = {2, 1}, .patch_cells = 4, .boundaries = {Boundary::kWall, Boundary::kPeriodic}});
  const Field state = simulation.add_field("state", {.halo_width = 1});
  const Scalar time = simulation.add_scalar("time");
  const auto get_profile = [](const Point& point) { return point[0] * point[0] / 2; };
  simulation.set_initializer(create_profile_kernel(state, get_profile));
  simulation.set_boundary_kernel(state, 0, {}, [=](WallRegion& wall) {
    wall.get_ghost_box().for_each_index([&](const Index& ghost) {
      wall.write_ghosts()(ghost) = wall.get_scalar(time) + get_profile(wall.get_geometry().get_cell_center(ghost));
    });
  });
  simulation.add_implicit_step(
      "advance",
      {.state = state,
       .time = time,
       .dt = simulation.add_scalar("dt", 1),
       .implicit_rate = [&](Field input, Field output) { add_transport(simulation, input, output, -1, 1, 0); },
       .relative_tolerance = 1e-6,
       .duration = create_constant(1.5)});
  EXPECT_LT(compute_max_error(simulation, run_simulation(simulation, 2).back(), state,
                              [=](const Point& point) { return 3 + get_profile(point); }),
            1e-6);
}

/// Diffusion and explicit convection on a mesh that changes in every step, inside other constructs.
SimulationBase create_random_program(int seed) {
  const auto has_feature = [=](int feature) { return hash_to_unit({seed, feature}) < 0.5; };
  MeshOptions options{.root_patches = {2, 2, 1}, .patch_cells = 4, .max_level = 1};
  const bool has_twist = has_feature(0);
  if (has_twist) add_twist_connection(options, 0.3);
  SimulationBase simulation(has_feature(1) || has_twist ? 2 : 3, options);
  const Field state = simulation.add_field("state", {.halo_width = 1, .corner_ghosts = !has_twist && has_feature(2)});
  simulation.set_initializer(create_profile_kernel(
      state, [](const Point& point) { return 2 + std::sin(2 * std::numbers::pi * (point[0] + point[1])); }));
  simulation.set_refinement_criterion(create_random_criterion(seed));
  ImplicitProblem problem{.state = state,
                          .time = simulation.add_scalar("time"),
                          .dt = simulation.add_scalar("dt", 0.02),
                          .relative_tolerance = 1e-2};
  problem.implicit_rate = [&](Field input, Field output) { add_transport(simulation, input, output, -1, 0.3, 0); };
  if (has_feature(3))
    problem.explicit_rate = [&](Field input, Field output) { add_transport(simulation, input, output, -1, 0, 1); };
  if (has_feature(4)) {
    problem.precondition = [&](Field input, Field output, Scalar factor) {
      const Operand b([=](const GlobalState& globals) { return 0.3 * globals.get_scalar(factor); });
      simulation.add_elliptic_solve("lines", {.solution = output, .source = input, .a = 1.0, .b = {b}, .axes = {0}});
    };
  }
  const auto add_step = [&] { simulation.add_implicit_step("advance", problem); };
  if (has_feature(5)) {
    simulation.add_retry(add_step, [](Control& control) { return control.get_attempt() == 0; });
  } else {
    simulation.add_do_while(add_step, [](Control& control) { return control.get_iteration() < 2; });
  }
  return simulation;
}

TEST(ImplicitStep, MatchesTheReferenceUnderStealingAndFaultsInRandomPrograms) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    const SimulationBase simulation = create_random_program(seed);
    const StepSnapshot step = run_simulation(simulation, 2, seed == 0).back();
    EXPECT_THAT(list_field_values(step, {0}), testing::Each(testing::DoubleNear(2, 0.9)));
    const ExpectedRun expected = compute_expected_run(simulation, {3}, 1);
    SimulationOptions options;
    options.cluster.node_count = 5;
    options.faults = {3, {parse_fault_name("kill"), parse_fault_name("power-loss")}};
    options.cluster.simulator.seed = seed;
    options.cluster.machine.worker_count = 2;
    options.cluster.node.control.settings.final_step = {3};
    if (seed % 2 == 0) options.cluster.node.policy = "shuffle";
    SimulationRun run(simulation, options);
    run.add_checkers(expected);
    run.start();
    EXPECT_NO_THROW(run.run_until_finished());
  }
}

}  // namespace
}  // namespace nudge::mesh
