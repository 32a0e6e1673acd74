#include <gmock/gmock.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

PointFunction create_noise(int seed, double offset) {
  return [=](const Point& point) { return offset + get_noise({point[0] + seed, point[1], point[2]}); };
}

void check_tridiagonal_residual(const MeshOptions& options, int axis, const std::array<PointFunction, 3>& stencil) {
  TestMesh mesh(3, options);
  const auto get_ghost = [](const WallGhost& ghost) { return ghost.coordinates[1] - 0.5 * ghost.mirror_value; };
  const Field solution = mesh.add_field(get_zero, {.halo_width = 1, .component_count = 2, .wall = get_ghost});
  const std::array coefficients{mesh.add_field(stencil[0]), mesh.add_field(stencil[1]), mesh.add_field(stencil[2])};
  const Field source = mesh.add_field(get_noise);
  mesh.simulation.add_tridiagonal_solve(
      "solve", {{solution, 1}, axis, coefficients[0], coefficients[1], coefficients[2], source});
  const auto compute_product = [&](Region& region) {
    const OutputView product = region.write(source);
    for (int distance = -1; distance <= 1; ++distance) {
      region.for_each_cell(
          [&, u = region.read(solution), factors = region.read(coefficients[distance + 1])](const Index& cell) {
            product(cell) += factors(cell) * u(shift_index(cell, axis, distance), 1);
          });
    }
  };
  KernelBuilder kernel = mesh.simulation.add_kernel("multiply", compute_product).reads(solution).writes(source);
  for (const Field field : coefficients) kernel.reads(field);
  mesh.run_steps();
  EXPECT_LT(mesh.measure_max_error(source, get_noise), 1e-14);
  EXPECT_EQ(mesh.measure_max_error(solution, get_zero), 0);
}

/// For equations that need no pivoting, and then for central advection, which needs it in some lines.
void check_tridiagonal_residual(const MeshOptions& options, int axis) {
  check_tridiagonal_residual(options, axis, {create_noise(1, -1), create_noise(2, 2), create_noise(3, -0.7)});
  const auto get_speed = [=](Point point) {
    point[axis] = 0;
    return 3 * get_noise(point);
  };
  check_tridiagonal_residual(options, axis,
                             {[&](const Point& point) { return -get_speed(point); }, create_noise(2, 2), get_speed});
}

TEST(TridiagonalSolve, SatisfiesAsymmetricEquationsAlongEachAxis) {
  for (const int axis : {0, 1, 2}) {
    for (const int patch_cells : {2, 6}) {
      SCOPED_TRACE(testing::Message() << "axis " << axis << ", patch_cells " << patch_cells);
      check_tridiagonal_residual({.root_patches = {5, 1, 2}, .patch_cells = patch_cells}, axis);
      check_tridiagonal_residual({.root_patches = {5, 1, 2}, .patch_cells = patch_cells, .boundaries = kAllWalls},
                                 axis);
    }
  }
  check_tridiagonal_residual({.root_patches = {300, 1, 1}, .patch_cells = 4}, 0);
}

TEST(TridiagonalSolve, SatisfiesEquationsThatAreSolvedInSlices) {
  check_tridiagonal_residual({.root_patches = {1, 10, 1}, .patch_shape = {20, 4, 22}}, 1);
  check_tridiagonal_residual({.root_patches = {2, 1, 5}, .boundaries = kAllWalls, .patch_shape = {20, 14, 2}}, 2);
}

TEST(TridiagonalSolve, FollowsConnections) {
  check_tridiagonal_residual(
      {.root_patches = {2, 4, 1},
       .boundaries = kAllWalls,
       .patch_shape = {2, 4, 6},
       .connections = {{1, {{0, 0, 0}, {1, 1, 1}}, {0, 3, 0}}, {1, {{0, 2, 0}, {1, 3, 1}}, {0, 1, 0}}}},
      1);
}

TEST(Solvers, RefuseToCoupleCellsAcrossATwistShift) {
  const TwistShift twist{2, [](const Point&) { return 0.3; }};
  TestMesh mesh(3,
                {.root_patches = {1, 2, 1}, .patch_cells = 4, .connections = {{1, {{0, 1, 0}, {1, 2, 1}}, {}, twist}}});
  const Field values = mesh.add_field(get_noise);
  EXPECT_THROW(mesh.simulation.add_tridiagonal_solve("line", {values, 1}), Error);
  EXPECT_THROW(mesh.simulation.add_axis_sum("line_sum", {values, values, {1}}), Error);
  mesh.simulation.add_axis_sum("surface_sum", {values, values, {1, 2}});
  mesh.simulation.add_elliptic_solve("conduct", {.solution = values, .source = values, .a = 1.0, .axes = {1}});
  EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("'conduct' cannot couple cells across the twist_shift"));
}

TEST(ShiftAlongAxis, InterpolatesAWaveAndRefusesInvalidUse) {
  const auto get_wave = [](const Point& point) { return std::sin(kTwoPi * point[1]); };
  const auto get_distance = [](const Point& point) { return 5 * point[0] - 3; };
  const auto run_shift = [&](const TwistShift& shift, int interior_task_count) {
    TestMesh mesh(2, {.root_patches = {2, 1}});
    const Field values = mesh.add_field(get_wave, {.halo_width = 1});
    mesh.simulation.add_kernel("shift", [&](Region& region) { shift_along_axis(region, values, values, shift); })
        .reads(values)
        .writes(values)
        .set_interior_task_count(interior_task_count);
    mesh.run_steps();
    return mesh.measure_max_error(values, [&](const Point& point) {
      return get_wave({0, point[1] + get_distance(point)});
    });
  };
  const auto throws_error = [](const char* text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); };
  EXPECT_LT(run_shift({1, get_distance}, 0), 4e-5);
  EXPECT_THAT([&] { run_shift({1, get_distance}, 1); }, throws_error("needs the whole patch"));
  EXPECT_THAT([&] { run_shift({2, get_distance}, 0); }, throws_error("the axis of 'shift_along_axis' is 2"));
  EXPECT_THAT([&] { run_shift({1, [](const Point&) { return std::nan(""); }}, 0); }, throws_error("must be finite"));
}

TEST(TridiagonalSolve, IsExactForLinearFieldsAcrossLevels) {
  const auto get_linear = [](const Point& point) { return 1 + 2 * point[0] - 3 * point[1] + point[2]; };
  const MeshOptions cube{.root_patches = {3, 3, 3}, .patch_cells = 4, .max_level = 2, .boundaries = kAllWalls};
  const MeshOptions sliced{.root_patches = {3, 5, 1},
                           .max_level = 2,
                           .boundaries = kAllWalls,
                           .patch_shape = {8, 4, 50},
                           .refined_axes = {true, true, false}};
  for (const auto& [options, axis] : {std::pair(cube, 0), {cube, 1}, {cube, 2}, {sliced, 1}}) {
    TestMesh mesh(3, options);
    const Field solution =
        mesh.add_field(get_zero, {.wall = [&](const WallGhost& ghost) { return get_linear(ghost.coordinates); }});
    mesh.simulation.add_tridiagonal_solve("solve", {solution, axis, 1.0, -2.0, 1.0});
    mesh.run_steps();
    EXPECT_LT(mesh.measure_max_error(solution, get_linear), 1e-11) << "axis " << axis;
  }
}

TEST(TridiagonalSolve, RefusesTheConstantsOfADerivativeOnlyAlongARefinedAxis) {
  const auto get_error = [](int axis, const std::function<void(TridiagonalProblem&, Field)>& edit_problem) {
    TestMesh mesh(2, {.root_patches = {2, 2},
                      .patch_cells = 4,
                      .max_level = 1,
                      .boundaries = kAllWalls,
                      .refined_axes = {true, false}});
    const Field u = mesh.add_field(get_noise, {.wall = reflect_odd});
    TridiagonalProblem problem{u, axis, -2.5, 6.0, -2.5, u};
    edit_problem(problem, mesh.add_field(create_noise(1, 6)));
    mesh.simulation.add_tridiagonal_solve("solve", problem);
    return mesh.get_error_message();
  };
  const auto is_refusal = testing::HasSubstr("axis 0 is refined");
  EXPECT_THAT(get_error(0, [](auto&, Field) {}), is_refusal);
  EXPECT_THAT(get_error(0, [](auto& problem, Field field) { problem.diagonal = field; }), is_refusal);
  EXPECT_THAT(get_error(0, [](auto& problem, Field field) { problem.lower = field; }), is_refusal);
  EXPECT_THAT(get_error(0, [](auto& problem, Field) { problem.upper = 2.5; }), is_refusal);
  EXPECT_THAT(get_error(0, [](auto& problem, Field) { problem.lower = problem.upper = -1.0; }), is_refusal);
  EXPECT_THAT(get_error(0,
                        [](auto& problem, Field f) {
                          problem = {problem.solution, 0, 1.0, -2.0, 1.0, {f, 0, 0.01}};
                        }),
              is_refusal);
  EXPECT_THAT(get_error(0, [](auto& problem, Field) { problem.lower = problem.upper = 0.1; }), is_refusal);
  EXPECT_EQ(get_error(0, [](auto& problem, Field) { problem.lower = problem.upper = 0.6; }), "");
  EXPECT_EQ(get_error(1, [](auto&, Field) {}), "");
  EXPECT_EQ(get_error(0, [](auto& problem, Field) { problem.is_independent_of_cell_size = true; }), "");
  EXPECT_EQ(get_error(0, [](auto& problem, Field) { problem.lower = problem.upper = 0.0; }), "");
  EXPECT_EQ(get_error(0, [](auto& problem, Field) { problem.lower = problem.upper = 1.5; }), "");
  EXPECT_EQ(get_error(0, [](auto& problem, Field field) { problem.lower = problem.upper = {field, 0, -0.1}; }), "");
  EXPECT_EQ(get_error(0, [](auto& problem, Field f) { problem = {problem.solution, 0, 1.0, -2.0, 1.0, f}; }), "");
  EXPECT_EQ(get_error(0, [](auto& problem, Field f) { problem = {problem.solution, 0, -1.0, f, -1.0, f}; }), "");
}

double get_exponential(const Point& point) { return std::exp(point[0] + 2 * point[1] + 3 * point[2]); }

/// Also checks that the sums conserve the integral.
double measure_sum_error(const std::vector<int>& axes, int patch_cells) {
  TestMesh mesh(3, {.root_patches = {3, 2, 3}, .patch_cells = patch_cells, .max_level = 2, .boundaries = kAllWalls});
  const Field source = mesh.add_field(get_exponential);
  const Field result = mesh.add_field(get_zero);
  mesh.simulation.add_axis_sum("sum", {result, source, axes});
  mesh.run_steps();
  EXPECT_NEAR(integrate_field(mesh.last_step, result, 3) / integrate_field(mesh.last_step, source, 3), 1, 1e-13);
  return mesh.measure_max_error(result, [&](Point point) {
    double factor = 1;
    for (const int axis : axes) {
      point[axis] = 0;
      factor *= std::expm1(axis + 1) / (axis + 1);
    }
    return factor * get_exponential(point);
  });
}

TEST(AxisSum, IsConservativeAndOfSecondOrderOnARefinedMesh) {
  for (const std::vector<int>& axes : std::vector<std::vector<int>>{{0}, {1}, {2}, {1, 2}, {2, 0}, {0, 1, 2}}) {
    EXPECT_GT(std::log2(measure_sum_error(axes, 8) / measure_sum_error(axes, 16)), 1.8) << testing::PrintToString(axes);
  }
}

TEST(AxisSum, AveragesWithAWeightInPlace) {
  TestMesh mesh(2, {.root_patches = {3, 4}, .patch_cells = 4});
  const Field values = mesh.add_field([](const Point& point) { return point[0] * std::cos(kTwoPi * point[1]); });
  const Field weight = mesh.add_field([](const Point& point) { return 2 + std::cos(kTwoPi * point[1]); });
  mesh.simulation.add_axis_sum("average", {values, values, {1}, weight, true});
  mesh.run_steps();
  EXPECT_LT(mesh.measure_max_error(values, [](const Point& point) { return point[0] / 4; }), 1e-15);
}

TEST(AxisSum, RefusesAnAverageWithoutWeightAndASubcycle) {
  TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 4});
  const Field values = mesh.add_field(get_noise);
  mesh.simulation.add_axis_sum("average", {values, values, {1}, 0.0, true});
  EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("needs a positive integral of the weight"));
  Simulation<2> subcycled({.root_patches = {2, 2}});
  EXPECT_THAT([&] { subcycled.add_subcycle([&] { subcycled.add_axis_sum("sum", {values}); }); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("inside add_subcycle")));
}

}  // namespace
}  // namespace nudge::mesh
