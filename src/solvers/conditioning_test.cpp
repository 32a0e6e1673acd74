// Singular, stiff, badly scaled and steep problems give a right answer or an error.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cfenv>
#include <cmath>
#include <csignal>

#include "graph/application_scope.h"
#include "reference/reference.h"
#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

/// In patch order.
std::vector<double> collect_values(const TestMesh& mesh, Field field) {
  std::vector<double> values;
  for (const PatchSnapshot& patch : mesh.last_step.patches) {
    std::ranges::copy(patch.get_values(field), std::back_inserter(values));
  }
  return values;
}

void check_singular_line(const MeshOptions& options, double contrast) {
  SCOPED_TRACE(fmt::format("{} patches of {} cells, {} levels, contrast {}", options.root_patches[0],
                           options.patch_cells, options.max_level, contrast));
  for (const double a : {0.0, 1e-3 * contrast}) {
    TestMesh mesh(2, options);
    const Field solution = mesh.add_field(get_zero);
    const Field b = mesh.add_field([=](const Point& point) { return 0.7 * std::pow(contrast, get_noise({point[0]})); });
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = 1.0, .a = a, .b = {b}, .axes = {0}});
    const std::string message = mesh.get_error_message();
    EXPECT_TRUE(a == 0 ? message.find("singular") != std::string::npos : message.empty()) << a << message;
  }
  TestMesh mesh(2, options);
  const double r = 0.1 * contrast;
  mesh.simulation.add_tridiagonal_solve("solve", {mesh.add_field(get_zero), 0, -r, 2 * r, -r, 1.0, true});
  EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("singular"));
}

TEST(Conditioning, EverySingularLineIsAnError) {
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    for (const int patch_count : {1, 2, 3, 17}) {
      for (const int patch_cells : {4, 12, 32, 50}) {
        MeshOptions options{.root_patches = {patch_count, 1}, .patch_cells = patch_cells};
        options.boundaries[0] = boundary;
        for (const double contrast : {1.0, 3.0, 1e4}) check_singular_line(options, contrast);
        options.max_level = 2;
        check_singular_line(options, 3);
      }
    }
  }
}

TEST(Conditioning, IsolatedRegionWithoutSolutionFailsTheDirectSolve) {
  for (const int patch_cells : {16, 24, 32, 40}) {
    MeshOptions options{.root_patches = {4, 1}, .patch_cells = patch_cells};
    options.boundaries[0] = Boundary::kWall;
    TestMesh mesh(2, options);
    const Field solution = mesh.add_field(get_zero, {.wall = reflect_odd});
    const Field b = mesh.add_field(
        [](const Point& point) { return std::abs(std::abs(point[0] - 0.5) - 0.25) < 1e-9 ? 0 : 1; }, {.face_axis = 0});
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = 1.0, .b = {b, 1.0}});
    EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("has not converged")) << patch_cells;
  }
}

TEST(Conditioning, StiffLinesConvergeOnARefinedMesh) {
  for (const double stiffness : {1e4, 1e5, 1e6, 1e7}) {
    TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2});
    const Field solution = mesh.add_field([](const Point& point) { return 100 + 90 * std::sin(kTwoPi * point[0]); });
    const Field b = mesh.add_field([=](const Point& point) { return stiffness * (1 + get_noise(point)); });
    mesh.simulation.add_elliptic_solve("solve",
                                       {.solution = solution, .source = solution, .a = 1.0, .b = {b}, .axes = {1}});
    ASSERT_EQ(mesh.get_error_message(), "") << stiffness;
    EXPECT_LT(
        mesh.measure_max_error(solution, [](const Point& point) { return 100 + 90 * std::sin(kTwoPi * point[0]); }), 1);
  }
}

/// Solves equations that are stiff along the closed axis 0, and whose solution equals the source 1 + gradient * y.
void check_stiff_solve(MeshOptions options, double gradient,
                       const std::function<void(TestMesh&, Field, double)>& add_solve) {
  const auto get_expected = [=](const Point& point) { return 1 + gradient * point[1]; };
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    for (const double stiffness : {1e3, 1e6, 1e8, 1e9}) {
      options.boundaries[0] = boundary;
      TestMesh mesh(2, options);
      const Field solution = mesh.add_field(get_expected);
      add_solve(mesh, solution, stiffness);
      ASSERT_EQ(mesh.get_error_message(), "") << stiffness;
      EXPECT_LT(mesh.measure_max_error(solution, get_expected), 1e-10)
          << stiffness << ", max_level " << options.max_level;
    }
  }
}

TEST(Conditioning, StiffFourierSolveIsAccurate) {
  check_stiff_solve({.root_patches = {3, 1}, .patch_cells = 8}, 0, [](TestMesh& mesh, Field u, double stiffness) {
    mesh.simulation.add_elliptic_solve("solve", {.solution = u, .source = u, .a = 1.0, .b = {100 * stiffness, 1.0}});
  });
}

TEST(Conditioning, StiffLineSolveIsAccurate) {
  for (const int max_level : {0, 2}) {
    // The narrow stiff region lies inside one root patch.
    for (const double half_width : {0.1, 1.0}) {
      const MeshOptions options{
          .root_patches = {3, 4}, .patch_cells = 8, .max_level = max_level, .boundaries = kAllWalls};
      check_stiff_solve(options, 0.7, [=](TestMesh& mesh, Field u, double stiffness) {
        const Field b = mesh.add_field([=](const Point& point) {
          return std::abs(point[0] - 0.5) < half_width ? stiffness * (1 + get_noise(point)) : 1;
        });
        mesh.simulation.add_elliptic_solve("solve", {.solution = u, .source = u, .a = 1.0, .b = {b}, .axes = {0}});
      });
    }
  }
}

TEST(Conditioning, StiffTridiagonalSolveIsAccurate) {
  for (const int max_level : {0, 2}) {
    for (const double sign : {1.0, -1.0}) {
      const MeshOptions options{
          .root_patches = {3, 4}, .patch_cells = 8, .max_level = max_level, .boundaries = kAllWalls};
      check_stiff_solve(options, 0.7, [=](TestMesh& mesh, Field u, double stiffness) {
        const double r = sign * stiffness;
        mesh.simulation.add_tridiagonal_solve("solve", {u, 0, -10 * r, sign + 21 * r, -11 * r, {u, 0, sign}, true});
      });
    }
  }
}

TEST(Conditioning, StiffLinesStayAccurateBesideNonDominantRows) {
  for (const double off_diagonal : {0.25, 1.5}) {
    const MeshOptions options{.root_patches = {3, 4}, .patch_cells = 8, .max_level = 2, .boundaries = kAllWalls};
    check_stiff_solve(options, 0.7, [=](TestMesh& mesh, Field u, double stiffness) {
      // The last line of each root patch has positive off-diagonals. All row sums are 1.
      const auto add_coefficient = [&](double last_line_value, double stiff_value) {
        return mesh.add_field(
            [=](const Point& point) { return std::fmod(32 * point[1], 8) > 7 ? last_line_value : stiff_value; });
      };
      mesh.simulation.add_tridiagonal_solve(
          "solve", {u, 0, add_coefficient(off_diagonal, -10 * stiffness), add_coefficient(1, 1 + 21 * stiffness),
                    add_coefficient(-off_diagonal, -11 * stiffness), u});
    });
  }
}

TEST(Conditioning, LongWellConditionedNonDominantLinesAreSolved) {
  // Implicit central advection, and indefinite Helmholtz equations.
  for (const auto& [lower, diagonal, upper] :
       {std::array{-50.0, 1.0, 50.0}, {-300.0, 1.0, 300.0}, {-1.0, 1.1, -1.0}, {-1.0, 1.7, -1.0}}) {
    for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
      TestMesh mesh(2, {.root_patches = {7, 1}, .boundaries = {boundary}, .patch_shape = {64, 2}});
      const Field u = mesh.add_field(get_zero);
      mesh.simulation.add_tridiagonal_solve("solve", {u, 0, lower, diagonal, upper, lower + diagonal + upper});
      ASSERT_EQ(mesh.get_error_message(), "") << "lower " << lower << ", diagonal " << diagonal;
      EXPECT_LT(mesh.measure_max_error(u, [](const Point&) { return 1.0; }), 1e-8);
    }
  }
}

TEST(Conditioning, SingularNonDominantLinesAreErrors) {
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    for (int velocity = 1; velocity <= 40; ++velocity) {
      TestMesh mesh(2, {.root_patches = {1 + velocity % 7, 1}, .boundaries = {boundary}, .patch_shape = {32, 2}});
      const double lower = -0.7 - velocity, upper = -0.7 + velocity;
      mesh.simulation.add_tridiagonal_solve("solve", {mesh.add_field(get_zero), 0, lower, -lower - upper, upper, 1.0});
      EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("singular")) << velocity;
    }
  }
}

/// Solves u(i - 1) + diagonal u(i) + u(i + 1) = source on a periodic line, whose condition number is below its cell
/// count unless that is a multiple of 4. Returns the largest error of u, which is a wave of amplitude 1.
double measure_small_pivot_error(int patch_cells, double diagonal) {
  TestMesh mesh(2, {.root_patches = {3, 1}, .patch_cells = patch_cells});
  const auto get_wave = [](const Point& point) { return std::sin(kTwoPi * point[0] + point[1]); };
  const Field u = mesh.add_field(get_wave);
  const double eigenvalue = diagonal + 2 * std::cos(kTwoPi / (3 * patch_cells));
  mesh.simulation.add_tridiagonal_solve("solve", {u, 0, 1.0, diagonal, 1.0, {u, 0, eigenvalue}});
  mesh.run_steps();
  return mesh.measure_max_error(u, get_wave);
}

TEST(Conditioning, SmallPivotsKeepTheAccuracy) {
  // Patches of 2 cells have no inner cells, so the root eliminates all.
  for (const int patch_cells : {2, 6, 10}) {
    for (const double diagonal : {1e-2, 1e-3, 1e-4, 1e-11, 1e-13, 1e-15, 1e-20, 1e-100, 0.0}) {
      EXPECT_LT(measure_small_pivot_error(patch_cells, diagonal), 1e-13) << patch_cells << " cells, " << diagonal;
    }
  }
}

TEST(Conditioning, EverySingularAdvectionLineIsAnError) {
  TestMesh mesh(2, {.root_patches = {7, 1}, .boundaries = {Boundary::kWall}, .patch_shape = {8, 2}});
  const double lower = -1.4012144133764233, upper = 0.0012144133764232512;
  mesh.simulation.add_tridiagonal_solve("solve", {mesh.add_field(get_zero), 0, lower, -lower - upper, upper, 1.0});
  EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("singular"));
}

TEST(Conditioning, StiffLinesWithAZeroMeanSourceConverge) {
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    for (const bool is_tridiagonal : {false, true}) {
      // The source is proportional to the stiffness, so the solution has a limit of order 1.
      const auto compute_solution = [=](double stiffness) {
        TestMesh mesh(
            2, {.root_patches = {2, 3}, .patch_cells = 16, .max_level = 2, .boundaries = {boundary, Boundary::kWall}});
        const Field u =
            mesh.add_field([](const Point& point) { return std::cos(2 * kTwoPi * point[0]) * (1 + point[1]); });
        const Operand source(u, 0, 100 * stiffness);
        if (is_tridiagonal) {
          const double r = 1024 * stiffness;
          mesh.simulation.add_tridiagonal_solve("solve", {u, 0, -r, 1 + 2 * r, -r, source, true});
        } else {
          mesh.simulation.add_elliptic_solve(
              "solve", {.solution = u, .source = source, .a = 1.0, .b = {stiffness}, .axes = {0}});
        }
        mesh.run_steps();
        return collect_values(mesh, u);
      };
      const auto is_near_limit = testing::Pointwise(testing::DoubleNear(1e-3), compute_solution(1e4));
      for (const double stiffness : {1e5, 1e6, 1e7, 1e8}) {
        EXPECT_THAT(compute_solution(stiffness), is_near_limit) << stiffness << ", is_tridiagonal " << is_tridiagonal;
      }
    }
  }
}

TEST(Conditioning, StiffOneSidedPeriodicLinesConverge) {
  for (const int patch_cells : {4, 6, 8}) {
    for (const double r : {1e9, 3e9, 1e10, 3e10, 1e11}) {
      TestMesh mesh(2, {.root_patches = {4, 4}, .max_level = 3, .patch_shape = {patch_cells, 8}});
      mesh.simulation.set_refinement_criterion([](const Region& region) {
        const auto position = region.get_geometry().position;
        return position[0] + position[1] == 0 ? Refinement::kRefine : Refinement::kKeep;
      });
      const Field u =
          mesh.add_field([](const Point& point) { return std::cos(4 * kTwoPi * point[0]) * (1 + point[1]); });
      mesh.simulation.add_tridiagonal_solve("solve", {u, 0, 0.0, 1 + r, -r, u, true});
      ASSERT_EQ(mesh.get_error_message(), "") << patch_cells << " cells, r " << r;
      EXPECT_LT(mesh.measure_max_error(u, get_zero), 2);  // The maximum of the source.
    }
  }
}

TEST(Conditioning, NeumannWallInRobinFormEqualsThePlainForm) {
  const auto compute_solution = [](const std::function<double(const WallGhost&)>& wall) {
    TestMesh mesh(2, {.root_patches = {2, 1}, .patch_cells = 6, .boundaries = kAllWalls});
    const Field solution = mesh.add_field(get_zero, {.wall = wall});
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution});
    mesh.run_steps();
    return collect_values(mesh, solution);
  };
  for (int gradient = 1; gradient <= 100; ++gradient) {
    const auto get_robin_ghost = [=](const WallGhost& ghost) {
      const double factor = 0.7 / ghost.cell_size[ghost.axis];
      return (0.7 * gradient + factor * ghost.mirror_value) / factor;
    };
    const auto get_ghost = [=](const WallGhost& ghost) {
      return ghost.mirror_value + gradient * ghost.cell_size[ghost.axis];
    };
    ASSERT_THAT(compute_solution(get_robin_ghost),
                testing::Pointwise(testing::DoubleNear(1e-6), compute_solution(get_ghost)));
  }
}

std::vector<double> solve_scaled_problem(double source_scale, double wall_value, double coefficient,
                                         const std::vector<int>& axes = {}) {
  TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 8, .max_level = 1, .boundaries = kAllWalls});
  const Field solution =
      mesh.add_field(get_noise, {.wall = [=](const WallGhost& ghost) { return 2 * wall_value - ghost.mirror_value; }});
  const Field source = mesh.add_field([](const Point& point) { return point[0] < 0.5 ? get_noise(point) : 0; });
  mesh.simulation.add_elliptic_solve(
      "solve",
      {.solution = solution, .source = {source, 0, source_scale}, .a = coefficient, .b = {coefficient}, .axes = axes});
  mesh.run_steps();
  return collect_values(mesh, solution);
}

TEST(Conditioning, SolutionIsProportionalToATinyOrHugeRightSide) {
  for (const auto& [source, wall_value] : {std::pair{1.0, 0.0}, {0.0, 1.0}, {1.0, 1.0}}) {
    const std::vector<double> expected = solve_scaled_problem(source, wall_value, 1);
    for (const double scale : {1e-300, 1e-160, 1e-150, 1e-20, 1e160, 1e280}) {
      std::vector<double> values = solve_scaled_problem(scale * source, scale * wall_value, 1);
      for (double& value : values) value /= scale;
      ASSERT_THAT(values, testing::Pointwise(testing::DoubleNear(1e-8), expected)) << scale;
    }
  }
  EXPECT_THAT(solve_scaled_problem(0, 0, 1), testing::Each(0.0));
}

TEST(Conditioning, LinesWithTinyCoefficientsStayCoupled) {
  EXPECT_THAT(solve_scaled_problem(1e-170, 0, 1e-170, {0}),
              testing::Pointwise(testing::DoubleNear(1e-12), solve_scaled_problem(1, 0, 1, {0})));
}

TEST(Conditioning, MultigridIsIndependentOfTheScaleOfTheCoefficients) {
  const std::vector<double> expected = solve_scaled_problem(1, 1, 1);
  for (const double scale : {1e-280, 1e-170, 1e160, 1e280}) {
    ASSERT_THAT(solve_scaled_problem(scale, 1, scale), testing::Pointwise(testing::DoubleNear(1e-8), expected))
        << scale;
  }
}

TEST(Conditioning, StrongAnisotropyAlongAClosedAxisConvergesOnARefinedMesh) {
  // The solution is constant along the strong axis, so it depends on the weak terms alone.
  const auto get_wave = [](const Point& point) { return std::sin(kTwoPi * point[0]); };
  for (const Boundary boundary : {Boundary::kPeriodic, Boundary::kWall}) {
    for (const auto& [a, anisotropy] : {std::pair{1.0, 1e6}, {1.0, 1e8}, {0.0, 1e6}}) {
      SCOPED_TRACE(fmt::format("a {}, anisotropy {:g}", a, anisotropy));
      TestMesh mesh(
          2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2, .boundaries = {Boundary::kPeriodic, boundary}});
      const Field solution = mesh.add_field(get_zero);
      const Operand source(mesh.add_field(get_wave), 0, a + kTwoPi * kTwoPi);
      mesh.simulation.add_elliptic_solve(
          "solve", {.solution = solution, .source = source, .a = a, .b = {1.0, anisotropy}, .max_cycle_count = 60});
      ASSERT_EQ(mesh.get_error_message(), "");
      EXPECT_LT(mesh.measure_max_error(solution, get_wave), 0.02);
    }
  }
}

TEST(Conditioning, ExtremeAnisotropyKeepsTheAccuracyOnARefinedMesh) {
  const auto solve_problem = [](double anisotropy) {
    TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2});
    const Field solution = mesh.add_field(get_zero);
    const Field source = mesh.add_field([](const Point& point) { return 40 * std::sin(kTwoPi * point[0]); });
    mesh.simulation.add_elliptic_solve("solve",
                                       {.solution = solution, .source = source, .a = 1.0, .b = {1.0, anisotropy}});
    mesh.run_steps();
    return collect_values(mesh, solution);
  };
  const std::vector<double> expected = solve_problem(1e8), values = solve_problem(1e12);
  EXPECT_THAT(values, testing::Pointwise(testing::DoubleNear(1e-5), expected));
  // The solution differs from its limit by about 10 / anisotropy.
  const auto is_near_limit = testing::Pointwise(testing::DoubleNear(1e-8), values);
  for (const double anisotropy : {1e10, 1e13}) EXPECT_THAT(solve_problem(anisotropy), is_near_limit) << anisotropy;
  for (const double anisotropy : {1e14, 1e15, 1e16, 1e18, 1e24}) {
    try {
      EXPECT_THAT(solve_problem(anisotropy), is_near_limit) << anisotropy;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("has not converged")) << anisotropy;
    }
  }
}

TEST(Conditioning, InsulatorOnARefinedMeshConverges) {
  for (int position = 0; position < 16; ++position) {
    TestMesh mesh(2, {.root_patches = {2, 4}, .patch_cells = 16, .max_level = 1});
    const Field solution = mesh.add_field(get_zero);
    const Field source = mesh.add_field(get_noise);
    const Field b = mesh.add_field([=](const Point& point) {
      return std::hypot(point[0] - 0.55, point[1] - 0.45) < 0.1 + 0.02 * position ? 0 : 1e3;
    });
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = source, .a = 1.0, .b = {b, b}});
    ASSERT_EQ(mesh.get_error_message(), "") << position;
  }
}

TEST(Conditioning, ExactFirstCycleConverges) {
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8});
  const Field solution = mesh.add_field(get_zero);
  mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = 1.0, .a = 1.0, .b = {0.0}});
  ASSERT_EQ(mesh.get_error_message(), "");
  EXPECT_LT(mesh.measure_max_error(solution, [](const Point&) { return 1.0; }), 1e-14);
}

/// Exits with 0 if the solve succeeds. b is 1 in the cells at the lower wall of axis 0, and `inner_b` elsewhere.
void solve_with_traps(const Operand& source, double inner_b) {
  feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
  suspend_application_traps();
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .boundaries = kAllWalls});
  const Field solution = mesh.add_field(get_noise, {.wall = reflect_odd});
  const Field b = mesh.add_field([=](const Point& point) { return point[0] < 1.0 / 32 ? 1 : inner_b; });
  mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = source, .a = 1.0, .b = {b}});
  std::_Exit(mesh.get_error_message().empty() ? 0 : 1);
}

TEST(ConditioningDeathTest, TrapsApplyOnlyToTheCallbacksOfASolve) {
  EXPECT_EXIT(solve_with_traps(0.0, 1), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(solve_with_traps(1.0, 1e-300), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(solve_with_traps(0.0, 1e160), testing::ExitedWithCode(0), "");
  const Operand invalid_source([](const GlobalState&) {
    std::signal(SIGFPE, SIG_DFL);  // AddressSanitizer has a handler.
    return 1.0 + std::feraiseexcept(FE_INVALID);
  });
  EXPECT_EXIT(solve_with_traps(invalid_source, 1), testing::KilledBySignal(SIGFPE), "");
}

TEST(Conditioning, StallAfterALossOfOrthogonalityEnds) {
  TestMesh mesh(2, {.root_patches = {2, 4}, .patch_cells = 12, .max_level = 3, .boundaries = kAllWalls});
  const Field solution =
      mesh.add_field(get_zero, {.wall = [](const WallGhost& ghost) { return ghost.mirror_value / 2; }});
  const Field source = mesh.add_field(get_noise);
  const Field b =
      mesh.add_field([](const Point& point) { return std::pow(1e4, std::sin(kTwoPi * point[1])); }, {.face_axis = 1});
  mesh.simulation.add_elliptic_solve("solve",
                                     {.solution = solution, .source = source, .b = {1.0, b}, .max_cycle_count = 40});
  EXPECT_EQ(mesh.get_error_message(), "");
}

TEST(Conditioning, AxisSumOfASteepProfileStaysWithinItsRange) {
  for (int position = 0; position < 128; ++position) {
    for (const bool is_ramp : {false, true}) {
      TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2});
      const Field values = mesh.add_field([=](const Point& point) {
        const double distance = 32 * point[0] - position / 4.0;
        return 0.001 + (is_ramp ? std::max(0.0, distance) : 1 + std::tanh(2 * distance));
      });
      mesh.simulation.add_axis_sum("sum", {.result = values, .source = values, .axes = {1}});
      mesh.run_steps();
      const auto [min_value, max_value] = std::ranges::minmax(collect_values(mesh, values));
      ASSERT_GT(min_value, is_ramp ? 0 : 0.001 - 1e-12) << position;
      ASSERT_LT(max_value, is_ramp ? 33 : 2.001 + 1e-12) << position;
    }
  }
}

TEST(Conditioning, AxisAverageOfALinearProfileIsAccurateForAnyWeight) {
  for (const double power : {0.0, 1.0, 1.9, 2.0, 2.1, 3.0, 8.0}) {
    for (const double gradient : {0.0, 0.01}) {
      TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2});
      const auto get_value = [=](const Point& point) { return 0.7 * (1 + gradient * point[0]); };
      const Field values = mesh.add_field(get_value);
      // Each root patch has a zero of the weight at its lower side.
      const Field weight =
          mesh.add_field([=](const Point& point) { return std::pow(std::fmod(point[0], 0.25), power); });
      mesh.simulation.add_axis_sum("average", {values, values, {1}, weight, true});
      mesh.run_steps();
      EXPECT_LT(mesh.measure_max_error(values, get_value), 1e-14 + gradient / 32) << power << ", " << gradient;
    }
  }
}

TEST(Conditioning, ContinuationKeepsTheGatherTreeOfASkippedSolve) {
  TestMesh mesh(2, {.root_patches = {4, 1}, .patch_cells = 8, .max_level = 1, .regrid_interval = 100});
  const Field values = mesh.add_field(get_noise);
  mesh.simulation.add_while(
      [](Control& control) { return control.get_step() == Step{2} && control.get_iteration() == 0; },
      [&] { mesh.simulation.add_axis_sum("sum", {.result = values, .source = values, .axes = {0}}); });
  ReferenceStart start{Step{2}};
  std::vector<Hash128> digests;
  const auto record_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
    if (commit.step == Step{3}) digests.push_back(commit.digest);
    if (commit.step != Step{2}) return;
    const Continuation continuation = mesh.simulation.plan_continuation(mesh.simulation.get_configuration());
    for (const PatchRecord& record : records) {
      PatchState former(record);
      continuation.convert_patch(former, start.patches.emplace_back(record.patch, record.token));
    }
  };
  const ReferenceOptions options{
      .final_step = Step{3}, .needs_records = [](Step) { return true; }, .on_step = record_step};
  run_reference(mesh.simulation, options);
  run_reference(mesh.simulation, options, std::move(start));
  EXPECT_EQ(digests.at(0), digests.at(1));
}

TEST(Conditioning, SolversWorkOnARefinedMeshWithoutACriterion) {
  ReferenceStart start;
  std::vector<Hash128> digests;
  for (const bool has_criterion : {true, false}) {
    TestMesh mesh(2, {.root_patches = {4, 1}, .patch_cells = 8, .max_level = 1});
    if (!has_criterion) mesh.simulation.set_refinement_criterion({});
    const Field values = mesh.add_field(get_noise);
    mesh.simulation.add_elliptic_solve("plane", {.solution = values, .source = values, .a = 1.0});
    mesh.simulation.add_elliptic_solve("line", {.solution = values, .source = values, .a = 1.0, .axes = {0}});
    mesh.simulation.add_axis_sum("sum", {.result = values, .source = values, .axes = {0}});
    const auto record_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
      if (commit.step == Step{2}) start = {commit.step, std::vector<PatchState>(records.begin(), records.end())};
      if (commit.step == Step{4}) digests.push_back(commit.digest);
    };
    run_reference(mesh.simulation,
                  {.final_step = Step{4}, .needs_records = [](Step) { return true; }, .on_step = record_step},
                  std::exchange(start, {}));
  }
  EXPECT_EQ(digests.at(0), digests.at(1));
}

TEST(Conditioning, ShiftNeedsPatchesThatSpanItsAxis) {
  for (const MeshOptions& options : {MeshOptions{.root_patches = {1, 2}, .patch_cells = 8},
                                     MeshOptions{.root_patches = {1, 1}, .patch_cells = 8, .max_level = 1}}) {
    TestMesh mesh(2, options);
    const Field values = mesh.add_field(get_noise);
    const TwistShift shift{1, [](const Point&) { return 0.1; }};
    mesh.simulation.add_kernel("shift", [&](Region& region) { shift_along_axis(region, values, values, shift); })
        .reads_local(values)
        .writes(values)
        .set_interior_task_count(0);
    EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("needs each patch to span axis 1"));
  }
}

}  // namespace
}  // namespace nudge::mesh
