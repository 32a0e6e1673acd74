#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <map>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

double get_gaussian(const Point& point) {
  return std::exp(-(std::pow(point[0] - 0.3, 2) + std::pow(point[1] - 0.4, 2)) / 0.01);
}

/// The integral of a u - source where `is_inside` holds, relative to that of the source.
double measure_imbalance(const TestMesh& mesh, Field solution, const PointFunction& a, const PointFunction& source,
                         const std::function<bool(const Point&)>& is_inside) {
  double imbalance = 0;
  double magnitude = 0;
  mesh.for_each_cell(solution, [&](const PatchGeometry& geometry, const Point& center, double value) {
    if (!is_inside(center)) return;
    imbalance += (a(center) * value - source(center)) * geometry.get_cell_volume();
    magnitude += source(center) * geometry.get_cell_volume();
  });
  return std::abs(imbalance / magnitude);
}

TEST(NearlySingularSolve, FindsTheMeanAtAnyStiffness) {
  const auto get_a = [](const Point& point) { return 1 + 0.5 * std::sin(9 * point[0]); };
  for (const MeshOptions& options : {MeshOptions{.root_patches = {4, 4}, .patch_cells = 16, .boundaries = kAllWalls},
                                     MeshOptions{.root_patches = {3, 2}, .patch_cells = 6, .max_level = 2}}) {
    for (const double b : {1e3, 1e9, 1e12, 1e20, 1e40}) {
      TestMesh mesh(2, options);
      const Field solution = mesh.add_field([](const Point&) { return 0.05; });
      mesh.simulation.add_elliptic_solve("solve", {.solution = solution,
                                                   .source = mesh.add_field(get_gaussian),
                                                   .a = mesh.add_field(get_a),
                                                   .b = {b},
                                                   .max_cycle_count = 20});
      ASSERT_EQ(mesh.get_error_message(), "") << b;
      EXPECT_LT(measure_imbalance(mesh, solution, get_a, get_gaussian, [](const Point&) { return true; }), 1e-13) << b;
    }
  }
}

TEST(NearlySingularSolve, SeparatesRegularSingularAndNearlySingularPlanes) {
  TestMesh mesh(3, {.root_patches = {2, 2, 1}, .patch_cells = 6});
  const auto get_a = [](const Point& point) { return point[2] < 0.3 ? 0 : point[2] < 0.7 ? 1e-15 : 100; };
  const auto get_mean = [](const Point& point) { return point[2] < 0.3 ? 0 : 3; };
  const Field solution = mesh.add_field(get_noise);
  const Field source = mesh.add_field([&](const Point& point) { return point[2] < 0.3 ? 1 : 3 * get_a(point); });
  mesh.simulation.add_elliptic_solve(
      "solve", {.solution = solution, .source = source, .a = mesh.add_field(get_a), .axes = {0, 1}});
  mesh.run_steps();
  EXPECT_LT(mesh.measure_max_error(solution, get_mean), 1e-8);
}

TEST(NearlySingularSolve, FindsTheMeanOfEachDisconnectedRegion) {
  const auto get_one = [](const Point&) { return 1.0; };
  for (const double b : {1e9, 1e11, 1e12, 1e13}) {
    TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 16, .boundaries = kAllWalls});
    const Field solution = mesh.add_field(get_zero);
    const Field faces = mesh.add_field([&](const Point& point) { return point[0] == 0.5 ? 0 : b; }, {.face_axis = 0});
    mesh.simulation.add_elliptic_solve(
        "solve", {.solution = solution, .source = mesh.add_field(get_gaussian), .a = 1.0, .b = {faces, b}});
    ASSERT_EQ(mesh.get_error_message(), "") << b;
    EXPECT_LT(
        measure_imbalance(mesh, solution, get_one, get_gaussian, [](const Point& point) { return point[0] < 0.5; }),
        1e-9)
        << b;
  }
}

TEST(NearlySingularSolve, GivesEachVeryStiffRegionTheMeanOfItsSource) {
  for (const auto& [b, max_level] : {std::pair{1e15, 0}, {1e16, 2}, {1e18, 1}}) {
    TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 8, .max_level = max_level, .boundaries = kAllWalls});
    const Field solution = mesh.add_field(get_noise);
    const Field source = mesh.add_field([](const Point& point) { return 4 * point[0] + point[1]; });
    const Field faces =
        mesh.add_field([b = b](const Point& point) { return point[0] == 0.5 ? 0 : b; }, {.face_axis = 0});
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = source, .a = 1.0, .b = {faces, b}});
    ASSERT_EQ(mesh.get_error_message(), "") << b;
    EXPECT_LT(mesh.measure_max_error(solution, [](const Point& point) { return point[0] < 0.5 ? 1.5 : 3.5; }), 1e-10)
        << b;
  }
}

// Expected failure: see journal/bugs/solvers/nearly-singular-solves.md.
TEST(NearlySingularSolve, ConvergesForDisconnectedRegionsAtAnyStiffness) {
  TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 8, .boundaries = kAllWalls});
  const Field faces = mesh.add_field([](const Point& point) { return point[0] == 0.5 ? 0 : 1e30; }, {.face_axis = 0});
  mesh.simulation.add_elliptic_solve(
      "solve",
      {.solution = mesh.add_field(get_zero), .source = mesh.add_field(get_gaussian), .a = 1.0, .b = {faces, 1e30}});
  const std::string message = mesh.get_error_message();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(message, ""), "has not converged");
}

TEST(NearlySingularSolve, MeetsTheToleranceInTheTrueResidual) {
  constexpr int kCellCount = 64;
  const auto get_b = [](const Point& point) { return std::hypot(point[0] - 0.5, point[1] - 0.4) < 0.245 ? 1e6 : 1; };
  for (const double a : {1e-4, 1e-6, 1.1e-6, 1e-8}) {
    TestMesh mesh(2, {.root_patches = {2, 2}, .boundaries = kAllWalls});
    const Field solution = mesh.add_field(get_zero);
    mesh.simulation.add_elliptic_solve(
        "solve", {.solution = solution, .source = mesh.add_field(get_gaussian), .a = a, .b = {mesh.add_field(get_b)}});
    mesh.run_steps();
    std::map<Point, double> values;
    mesh.for_each_cell(solution,
                       [&](const PatchGeometry&, const Point& center, double value) { values[center] = value; });
    double residual_square = 0;
    double bound_square = 0;
    for (const auto& [center, value] : values) {
      double residual = get_gaussian(center) - a * value;
      for (const auto& [axis, distance] : {std::pair{0, -1.0}, {0, 1.0}, {1, -1.0}, {1, 1.0}}) {
        Point neighbor = center;
        neighbor[axis] += distance / kCellCount;
        if (!values.contains(neighbor)) continue;
        residual +=
            2 / (1 / get_b(center) + 1 / get_b(neighbor)) * (values[neighbor] - value) * kCellCount * kCellCount;
      }
      residual_square += residual * residual;
      bound_square +=
          std::pow(1e-10 * get_gaussian(center) + 1e-15 * get_b(center) * value * kCellCount * kCellCount, 2);
    }
    EXPECT_LT(residual_square, bound_square) << a;
  }
}

}  // namespace
}  // namespace nudge::mesh
