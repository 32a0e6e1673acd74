// The step sizes of implicit steps, and their recovery from attempts that fail.
#include <gmock/gmock.h>

#include <complex>
#include <numbers>

#include "implicit/testing/equations.h"

namespace nudge::mesh {
namespace {

using Values = CellEquations::Values;
using Complex = std::complex<double>;

double get_time(const StepSnapshot& step) { return step.patches.front().descriptor.scalars[0]; }

/// Multiplies y[0] + i y[1] by `factor`.
CellEquations::Rates create_linear_rates(Complex factor) {
  return [=](double, const Values& y) {
    const Complex rate = factor * Complex(y[0], y[1]);
    return Values{rate.real(), rate.imag()};
  };
}

/// The largest error of a step, in tolerances.
double measure_local_error(Complex implicit_factor, Complex explicit_factor, double tolerance) {
  const CellEquations equations({1, 0, 0}, 1e-3 / std::abs(implicit_factor), create_linear_rates(implicit_factor),
                                create_linear_rates(explicit_factor), {.relative_tolerance = tolerance});
  double max_error = 0, time = 0;
  Complex value = 1;
  for (const StepSnapshot& step : run_simulation(equations.simulation, 12)) {
    const Complex expected = value * std::exp((implicit_factor + explicit_factor) * (get_time(step) - time));
    const double scale = tolerance * std::abs(value) + 1e-8;
    value = {equations.get_values(step)[0], equations.get_values(step)[1]};
    time = get_time(step);
    max_error = std::max(max_error, std::abs(value - expected) / scale / std::numbers::sqrt3);
  }
  return max_error;
}

TEST(ErrorControl, KeepsTheToleranceAtAnyRatioOfTheRates) {
  for (const double tolerance : {1e-3, 1e-4, 1e-6}) {
    for (double ratio = -0.904; ratio < 1; ratio += 0.01)
      EXPECT_LT(measure_local_error(-1, -ratio, tolerance), 2) << ratio << " " << tolerance;
  }
  for (int seed = 0; seed < 100; ++seed) {
    const Complex factor = std::polar(1.0, std::numbers::pi * (0.5 + hash_to_unit({seed, 0})));
    const Complex ratio = std::polar(2 * hash_to_unit({seed, 1}), 2 * std::numbers::pi * hash_to_unit({seed, 2}));
    EXPECT_LT(measure_local_error(factor, ratio * factor, 1e-4), 2) << seed;
  }
}

TEST(ErrorControl, AdvancesASlowComponentBesideAnyStiffness) {
  for (const double stiffness : {1e12, 1e16, 1e20, 1e24}) {
    const auto get_rates = [=](double, const Values& y) {
      return Values{-stiffness * (y[0] * y[0] - 2), -y[1], y[1] - 2 * y[2]};
    };
    const CellEquations equations({std::numbers::sqrt2, 1, 1}, 1e-3, get_rates, {}, {.duration = create_constant(1)});
    const Values values = equations.get_values(run_simulation(equations.simulation, 1).back());
    for (const int index : {1, 2}) EXPECT_NEAR(values[index], 1 / std::numbers::e, 1e-3) << stiffness;
  }
}

TEST(ErrorControl, FollowsAGrowingModeBelowTheTolerance) {
  for (const Complex factor : {Complex(0.5, 0), Complex(0.5, 0.87), Complex(0.5, 5)}) {
    for (const double first_dt : {1e-3, 100.0}) {
      for (const bool has_explicit_rate : {false, true}) {
        const Complex damping = has_explicit_rate ? 0.3 : 0;
        const CellEquations equations(
            {1e-20, 0, 0}, first_dt, create_linear_rates(has_explicit_rate ? -damping : factor),
            has_explicit_rate ? create_linear_rates(factor + damping) : nullptr, {.duration = create_constant(30)});
        const auto [x, y, z] = equations.get_values(run_simulation(equations.simulation, 1).back());
        EXPECT_NEAR(std::log(std::hypot(x, y) / 1e-20) / 30, factor.real(), 0.1)
            << factor << " " << first_dt << " " << has_explicit_rate;
      }
    }
  }
}

TEST(ErrorControl, TakesNoForcingForAGrowingMode) {
  const CellEquations equations({1, 0, 0}, 1e-3, [](double time, const Values&) { return Values{time}; }, {}, {});
  EXPECT_NEAR(get_time(run_simulation(equations.simulation, 6).back()), 3.906, 1e-9);
}

TEST(ErrorControl, KeepsTheTimeFiniteAtASteadyState) {
  const CellEquations equations({0, 0, 0}, 1e-3, [](double, const Values& y) { return Values{1 - y[0]}; }, {}, {});
  const StepSnapshot step = run_simulation(equations.simulation, 600).back();
  EXPECT_NEAR(equations.get_values(step)[0], 1, 1e-12);
  EXPECT_THAT(get_time(step), testing::AllOf(testing::Gt(1e100), testing::Lt(1e103)));
}

TEST(ErrorControl, RefusesADurationIfMaxDtIsZero) {
  const CellEquations equations({1, 0, 0}, 1, create_linear_rates(-1), {},
                                {.max_dt = create_constant(0), .duration = create_constant(1)});
  EXPECT_THAT([&] { return run_simulation(equations.simulation, 1); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("max_dt of 'react' is 0")));
}

/// One field on 2 x 2 patches, which an implicit step advances.
struct FieldEquation {
  explicit FieldEquation(const ScalarProfile& get_initial_value) {
    simulation.set_initializer(create_profile_kernel(state, get_initial_value));
  }

  void add_step(ImplicitProblem problem, double first_dt) {
    problem.state = state;
    problem.time = time;
    problem.dt = simulation.add_scalar("dt", first_dt);
    simulation.add_implicit_step("advance", problem);
  }

  void add_function(Field input, Field output, const std::function<double(double)>& function) {
    const auto apply_function = [=](Region& region) {
      region.for_each_cell(
          [&, u = region.read(input), v = region.write(output)](const Index& cell) { v(cell) = function(u(cell)); });
    };
    simulation.add_kernel("apply_function", apply_function).reads_local(input).writes(output);
  }

  Simulation<2> simulation{{.root_patches = {2, 2}, .patch_cells = 8}};
  Field state = simulation.add_field("state", {.halo_width = 1});
  Scalar time = simulation.add_scalar("time");
};

TEST(ErrorControl, TakesLongStepsWithAPreconditionerOfAnyNorm) {
  for (const auto& [conductivity, gain] : {std::pair{1e6, 1.0}, {1e11, 1.0}, {1e3, 1e-12}, {1e3, 1e12}}) {
    FieldEquation equation([](const Point&) { return 1; });
    SimulationBase& simulation = equation.simulation;
    const auto add_rate = [&, conductivity = conductivity](Field input, Field output) {
      const auto get_source = [](const Point& point) { return 1 + std::cos(2 * std::numbers::pi * point[0]); };
      simulation.add_kernel("heat", create_profile_kernel(output, get_source)).writes(output);
      add_transport(simulation, input, output, -1, conductivity, 0);
    };
    const auto add_preconditioner = [&, conductivity = conductivity, gain = gain](Field input, Field output,
                                                                                  Scalar factor) {
      const Operand b([=](const GlobalState& globals) { return conductivity * globals.get_scalar(factor); });
      simulation.add_elliptic_solve("precondition",
                                    {.solution = output, .source = input, .a = 1.0, .b = {b}, .tolerance = 0.05});
      equation.add_function(output, output, [=](double value) { return gain * value; });
    };
    equation.add_step({.implicit_rate = add_rate, .precondition = add_preconditioner, .max_dt = create_constant(1)},
                      1e-3);
    const StepSnapshot step = run_simulation(simulation, 10).back();
    EXPECT_GT(get_time(step), 2) << conductivity << " " << gain;
    EXPECT_THAT(list_field_values(step, equation.state), testing::Each(testing::DoubleNear(1 + get_time(step), 1e-3)));
  }
}

/// Each of these leaves a uniform field unchanged, and fails for a source that is not finite.
void add_smoothing(FieldEquation& equation, int kind, Field field) {
  SimulationBase& simulation = equation.simulation;
  if (kind < 2) {
    simulation.add_elliptic_solve("smooth", {.solution = field,
                                             .source = field,
                                             .a = 1.0,
                                             .b = {0.01},
                                             .axes = kind == 0 ? std::vector{0} : std::vector{0, 1}});
  } else if (kind == 2) {
    simulation.add_tridiagonal_solve(
        "smooth", {.solution = field, .lower = -1.0, .diagonal = 3.0, .upper = -1.0, .source = field});
  } else if (kind == 3) {
    simulation.add_axis_sum("smooth", {.result = field, .source = field, .axes = {0}, .is_average = true});
  } else {
    const auto add_copy = [&](Field input, Field output) { equation.add_function(input, output, std::identity()); };
    simulation.add_krylov_solve("smooth", {.solution = field, .source = field, .apply_operator = add_copy});
  }
}

TEST(ErrorControl, RetriesIfATrialStateReachesASolve) {
  for (int kind = 0; kind < 5; ++kind) {
    for (const double initial_value : {1.0, -1.0}) {
      FieldEquation equation([=](const Point&) { return initial_value; });
      const auto add_rate = [&](Field input, Field output) {
        equation.add_function(input, output, [](double value) { return -std::sqrt(value); });
        add_smoothing(equation, kind, output);
      };
      equation.add_step({.implicit_rate = add_rate, .duration = create_constant(1.9)}, 1.9);
      const auto run_step = [&] {
        return list_field_values(run_simulation(equation.simulation, 1).back(), equation.state);
      };
      if (initial_value > 0) {
        EXPECT_THAT(run_step(), testing::Each(testing::DoubleNear(0.0025, 1e-4))) << kind;
      } else {
        EXPECT_THAT(run_step, testing::ThrowsMessage<Error>(testing::HasSubstr("of 'smooth'"))) << kind;
      }
    }
  }
}

TEST(ErrorControl, RetriesIfATrialStateIsANegativeCoefficient) {
  FieldEquation equation([](const Point&) { return 1; });
  const auto add_rate = [&](Field input, Field output) {
    equation.add_function(input, output, [](double value) { return -value; });
    equation.simulation.add_elliptic_solve("smooth", {.solution = output, .source = output, .a = 1.0, .b = {input}});
  };
  equation.add_step({.implicit_rate = add_rate, .duration = create_constant(5)}, 5);
  EXPECT_THAT(list_field_values(run_simulation(equation.simulation, 1).back(), equation.state),
              testing::Each(testing::DoubleNear(std::exp(-5), 1e-4)));
}

TEST(ErrorControl, RestoresTheTimeOfAStepThatARetryRejects) {
  FieldEquation equation([](const Point&) { return 0; });
  const auto add_rate = [&](Field input, Field output) {
    equation.add_function(input, output, [](double) { return 1; });
  };
  equation.simulation.add_retry([&] { equation.add_step({.implicit_rate = add_rate}, 1); },
                                [](Control& control) {
                                  control.set_scalar({1}, 0.5);
                                  return control.get_attempt() < 2;
                                });
  const StepSnapshot step = run_simulation(equation.simulation, 2).back();
  EXPECT_EQ(get_time(step), 1);
  EXPECT_THAT(list_field_values(step, equation.state), testing::Each(testing::DoubleNear(1, 1e-6)));
}

TEST(KrylovSolve, SolvesForASourceOfAnyMagnitude) {
  for (const double source : {1e-320, 1e-300, 1e-170, 1e170, 1e290}) {
    FieldEquation equation([=](const Point&) { return source; });
    const auto add_operator = [&](Field input, Field output) {
      equation.add_function(input, output, [](double value) { return 1001 * value; });
    };
    equation.simulation.add_krylov_solve(
        "damp", {.solution = equation.state, .source = equation.state, .apply_operator = add_operator});
    EXPECT_THAT(list_field_values(run_simulation(equation.simulation, 1).back(), equation.state),
                testing::Each(testing::DoubleNear(source / 1001, 1e-12 * source + 1e-323)));
  }
}

TEST(KrylovSolve, EndsAtTheRoundingErrorOfAStiffOperator) {
  const auto get_wave = [](const Point& point) { return std::cos(2 * std::numbers::pi * point[0]); };
  FieldEquation equation([=](const Point& point) { return 1 + get_wave(point); });
  const auto add_operator = [&](Field input, Field output) {
    equation.add_function(input, output, std::identity());
    add_transport(equation.simulation, input, output, 1, 1e6, 0);
  };
  equation.simulation.add_krylov_solve(
      "diffuse", {.solution = equation.state, .source = equation.state, .apply_operator = add_operator});
  const double eigenvalue = 1e6 * std::pow(32 * std::sin(std::numbers::pi / 16), 2);
  EXPECT_LT(compute_max_error(equation.simulation, run_simulation(equation.simulation, 1).back(), equation.state,
                              [=](const Point& point) { return 1 + get_wave(point) / (1 + eigenvalue); }),
            1e-10);
}

TEST(KrylovSolve, GivesItsOperatorTheIterationOfTheEnclosingLoop) {
  FieldEquation equation([](const Point&) { return 24; });
  SimulationBase& simulation = equation.simulation;
  const auto add_operator = [&](Field input, Field output) {
    const auto scale_input = [=](Region& region) {
      region.for_each_cell([&, u = region.read(input), v = region.write(output)](const Index& cell) {
        v(cell) = (1 + region.get_iteration()) * u(cell);
      });
    };
    simulation.add_kernel("scale", scale_input).reads_local(input).writes(output);
  };
  const KrylovProblem problem{.solution = equation.state, .source = equation.state, .apply_operator = add_operator};
  simulation.add_while([](Control& control) { return control.get_iteration() < 4; },
                       [&] { simulation.add_krylov_solve("inside", problem); });
  simulation.add_krylov_solve("outside", problem);
  EXPECT_THAT(list_field_values(run_simulation(simulation, 1).back(), equation.state),
              testing::Each(testing::DoubleNear(1, 1e-9)));
}

}  // namespace
}  // namespace nudge::mesh
