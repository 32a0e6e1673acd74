#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

enum class SolverKind : std::uint8_t { kMultigrid, kFourier, kLines, kTridiagonal };

/// Solves u - 0.02 div grad u = `source` with `wall` along axis 0, and returns the error message.
std::string solve_with_wall(SolverKind kind, double source, const std::function<double(const WallGhost&)>& wall) {
  TestMesh mesh(
      2,
      {.root_patches = {2, kind == SolverKind::kFourier ? 1 : 2}, .patch_cells = 8, .boundaries = {Boundary::kWall}});
  const Field solution = mesh.add_field(get_zero, {.wall = wall});
  if (kind == SolverKind::kTridiagonal) {
    mesh.simulation.add_tridiagonal_solve(
        "solve", {.solution = solution, .lower = -5.12, .diagonal = 11.24, .upper = -5.12, .source = source});
  } else {
    mesh.simulation.add_elliptic_solve("solve",
                                       {.solution = solution,
                                        .source = source,
                                        .a = 1.0,
                                        .b = {0.02},
                                        .axes = kind == SolverKind::kLines ? std::vector{0} : std::vector{0, 1}});
  }
  return mesh.get_error_message();
}

class WallFunction : public testing::TestWithParam<SolverKind> {};

TEST_P(WallFunction, IsRefusedIfItIsNotAffineAtTheSolution) {
  const auto get_floored_loss = [](const WallGhost& ghost) {
    return ghost.mirror_value - ghost.cell_size[0] * std::sqrt(std::max(ghost.mirror_value, 0.0));
  };
  const auto get_threshold_loss = [](const WallGhost& ghost) {
    return ghost.mirror_value - (ghost.mirror_value > 0.5 ? 1e-9 : 0);
  };
  EXPECT_THAT(solve_with_wall(GetParam(), 1, get_floored_loss), testing::HasSubstr("it maps the solution"));
  EXPECT_THAT(solve_with_wall(GetParam(), 1e-30, get_floored_loss), testing::HasSubstr("it maps the solution"));
  EXPECT_THAT(solve_with_wall(GetParam(), 1, get_threshold_loss), testing::HasSubstr("it maps the solution"));
  EXPECT_EQ(solve_with_wall(GetParam(), 0.4, get_threshold_loss), "");
}

TEST_P(WallFunction, MayRoundLargeIntermediateValues) {
  const auto get_ghost = [](const WallGhost& ghost) { return (600 - ghost.mirror_value) - 600; };
  for (const double source : {1e-20, 1e-6, 1.0, 1e20}) EXPECT_EQ(solve_with_wall(GetParam(), source, get_ghost), "");
}

INSTANTIATE_TEST_SUITE_P(Solvers, WallFunction,
                         testing::Values(SolverKind::kMultigrid, SolverKind::kFourier, SolverKind::kLines,
                                         SolverKind::kTridiagonal));

TEST(WallCondition, TakesAnOffsetFromAField) {
  // Multigrid, Fourier modes and lines.
  for (const auto& [period_patch_count, axes] : {std::pair(2, std::vector{0, 1}), {1, {0, 1}}, {2, {0}}}) {
    TestMesh mesh(2, {.root_patches = {3, period_patch_count}, .patch_cells = 4, .boundaries = {Boundary::kWall}});
    const Field solution = mesh.add_field(get_zero, {.wall = reflect_odd});
    const Field wall_values = mesh.add_field([](const Point& point) { return point[0] < 0.5 ? 1 : 4; });
    mesh.simulation.add_elliptic_solve(
        "solve", {.solution = solution, .axes = axes, .wall_offset = Operand(wall_values, 0, 2.0)});
    mesh.run_steps();
    EXPECT_LT(mesh.measure_max_error(solution, [](const Point& point) { return 1 + 3 * point[0]; }), 1e-9);
  }
}

// Expected failure: see journal/bugs/solvers/harmonic-mean-of-steep-b.md.
TEST(WallCondition, IsOfSecondOrderIfACellFieldBNearlyVanishesAtTheWall) {
  const auto measure_error = [](int patch_cells) {
    TestMesh mesh(2, {.root_patches = {2, 1}, .patch_cells = patch_cells, .boundaries = {Boundary::kWall}});
    const auto get_ghost = [](const WallGhost& ghost) {
      return ghost.mirror_value + (ghost.is_upper ? 1 : -1) * ghost.cell_size[0];
    };
    const Field solution = mesh.add_field(get_zero, {.wall = get_ghost});
    mesh.simulation.add_elliptic_solve("solve",
                                       {.solution = solution,
                                        .source = mesh.add_field([](const Point& point) { return point[0] - 1; }),
                                        .a = 1.0,
                                        .b = {mesh.add_field([](const Point& point) { return 0.01 + point[0]; })},
                                        .axes = {0}});
    mesh.run_steps();
    return mesh.measure_max_error(solution, [](const Point& point) { return point[0]; });
  };
  const double error_ratio = measure_error(16) / measure_error(32);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(error_ratio, 3.2), "error_ratio");
}

}  // namespace
}  // namespace nudge::mesh
