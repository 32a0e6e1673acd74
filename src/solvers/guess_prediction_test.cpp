#include "solvers/guess_prediction.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

TEST(GuessPrediction, IgnoresVectorsThatAreZeroOrNotFiniteAndBoundsTheResidual) {
  const double nan = std::numeric_limits<double>::quiet_NaN();
  // Five images of three cells, and then the residual.
  const std::vector<double> arrays{1, 0, 0, 1, 1, 0, nan, 0, 0, 0, 0, 0, 2, 2, 0, 5, 3, 4};
  const GuessPrediction prediction(compute_pair_products(arrays, 3, 1), 5);
  const std::vector<double>& factors = prediction.factors;
  EXPECT_THAT((std::array{factors[0], factors[1] + 2 * factors[4], factors[2], factors[3]}),
              Pointwise(DoubleNear(0.1), {2, 3, 0, 0}));
  EXPECT_GE(prediction.max_residual_norm, 4);
  EXPECT_LT(prediction.max_residual_norm, 4.01);
  EXPECT_EQ(prediction.spare_correction_index, 1);
}

struct MovingSourceResult {
  double cycle_count = 0;
  std::vector<double> solution;
};

MovingSourceResult solve_for_moving_source(int guess_history, int max_level, Boundary boundary) {
  TestMesh mesh(2, {.root_patches = {3, 3}, .patch_cells = 8, .max_level = max_level, .boundaries = {boundary}});
  const Field solution = mesh.add_field(get_zero, {.prolongation = Prolongation::kQuadratic, .wall = reflect_odd});
  const Field source = mesh.add_field(get_zero);
  const auto move_source = [=](Region& region) {
    const double shift = 0.002 * static_cast<double>(region.get_step().value);
    region.for_each_cell([&, values = region.write(source)](const Index& cell) {
      const Point center = region.get_geometry().get_cell_center(cell);
      values(cell) = std::exp(-30 * std::pow(std::hypot(center[0] - 0.4 - shift, center[1] - 0.5), 2));
    });
  };
  mesh.simulation.add_kernel("move_source", move_source).writes(source);
  const Reduction cycles = mesh.simulation.add_reduction("cycles", Max{});
  const Scalar total = mesh.simulation.add_scalar("total");
  mesh.simulation.add_elliptic_solve("solve", {.solution = solution,
                                               .source = source,
                                               .tolerance = 1e-6,
                                               .cycle_count = cycles,
                                               .guess_history = guess_history});
  MovingSourceResult result;
  const auto count_cycles = [&](Control& control) {
    control.set_scalar(total, result.cycle_count = control.get_scalar(total) + control.get_reduction(cycles));
  };
  mesh.simulation.add_control(count_cycles).awaits(cycles);
  mesh.run_steps(20);
  mesh.for_each_cell(solution,
                     [&](const PatchGeometry&, const Point&, double value) { result.solution.push_back(value); });
  return result;
}

TEST(GuessHistory, SavesMostCyclesAndKeepsTheSolution) {
  for (const int max_level : {0, 2}) {
    for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
      const MovingSourceResult expected = solve_for_moving_source(0, max_level, boundary);
      const MovingSourceResult actual = solve_for_moving_source(3, max_level, boundary);
      EXPECT_LT(actual.cycle_count, 0.5 * expected.cycle_count) << max_level;
      EXPECT_THAT(actual.solution,
                  Pointwise(DoubleNear(1e-6 * std::ranges::max(expected.solution)), expected.solution));
    }
  }
}

TEST(UnconvergedSolve, EndsAfterItsCyclesWithAnApproximation) {
  TestMesh mesh(2, {.root_patches = {3, 3}, .patch_cells = 16, .boundaries = {Boundary::kWall}});
  const Field solution = mesh.add_field(get_zero, {.wall = reflect_odd});
  mesh.simulation.add_elliptic_solve(
      "solve", {.solution = solution, .source = 2.0, .max_cycle_count = 2, .accepts_unconverged = true});
  mesh.run_steps();
  const double error = mesh.measure_max_error(solution, [](const Point& point) { return point[0] * (1 - point[0]); });
  EXPECT_LT(error, 0.05);
}

TEST(GuessHistory, IsRefusedOutsideItsRange) {
  TestMesh mesh(2, {.root_patches = {1, 1}});
  EXPECT_THROW(mesh.simulation.add_elliptic_solve("solve", {.solution = mesh.add_field(get_zero), .guess_history = 9}),
               Error);
}

}  // namespace
}  // namespace nudge::mesh
