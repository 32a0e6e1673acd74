#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

/// The cell mean of the square of the coordinate along axis 0, in a form that divides by the cell size.
double get_spherical_weight(const Point& center, const Point& size) {
  return (std::pow(center[0] + size[0] / 2, 3) - std::pow(center[0] - size[0] / 2, 3)) / (3 * size[0]);
}
double get_cylindrical_weight(const Point& center, const Point& /*size*/) { return center[0]; }

struct WeightedConduction {
  /// Returns the error message.
  [[nodiscard]] std::string run_solve() const {
    TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 8, .max_level = max_level, .boundaries = kAllWalls});
    const FieldOptions weighted{.volume_weight = get_weight};
    mesh.simulation.add_elliptic_solve(
        "solve", {.solution = mesh.add_field(get_zero, is_source_weighted ? FieldOptions{} : weighted),
                  .source = mesh.add_field(get_noise, is_source_weighted ? weighted : FieldOptions{}),
                  .a = mesh.add_field(a),
                  .b = {mesh.add_field(b, {.face_axis = b_face_axis})},
                  .axes = axes,
                  .weighting = weighting});
    return mesh.get_error_message();
  }

  PointFunction a;
  PointFunction b;
  std::vector<int> axes;
  int max_level = 0;
  bool is_source_weighted = false;
  std::optional<int> b_face_axis;
  std::function<double(const Point&, const Point&)> get_weight = get_cylindrical_weight;
  Weighting weighting = Weighting::kCheck;
};

TEST(EllipticWeight, IsRefusedUnlessItIsDeclaredOrFoundOrHasNoEffect) {
  const auto get_one = [](const Point&) { return 1.0; };
  const auto get_radius = [](const Point& point) { return 3 * point[0]; };
  const auto get_density = [](const Point& point) { return 1 - 0.01 * point[0]; };
  const auto get_step = [](const Point& center, const Point&) { return center[0] < 0.5 ? 1.0 : 2.0; };
  for (WeightedConduction problem :
       std::vector<WeightedConduction>{{get_one, get_one},
                                       {get_one, get_one, {0}},
                                       {get_density, get_density},
                                       {get_zero, get_density},
                                       {get_radius, get_one},
                                       {.a = get_one, .b = get_one, .axes = {1}, .max_level = 1},
                                       {.a = get_density, .b = get_one, .is_source_weighted = true},
                                       {.a = get_one, .b = get_density, .get_weight = get_step}}) {
    EXPECT_THAT(problem.run_solve(), testing::ContainsRegex("volume_weight .* axis 0.*kApply.*kIncluded"));
    for (const Weighting weighting : {Weighting::kApply, Weighting::kIncluded}) {
      problem.weighting = weighting;
      EXPECT_EQ(problem.run_solve(), "");
    }
  }
  for (const WeightedConduction& problem :
       std::vector<WeightedConduction>{{get_one, get_one, {1}},
                                       {get_radius, get_radius},
                                       {get_zero, get_radius},
                                       {.a = get_radius, .b = get_radius, .axes = {0}, .b_face_axis = 0},
                                       {.a = get_radius, .b = get_noise, .max_level = 1}}) {
    EXPECT_EQ(problem.run_solve(), "");
  }
}

TEST(EllipticWeight, CannotBeAppliedWithoutAWeightedField) {
  TestMesh mesh(2, {.root_patches = {1, 1}});
  const EllipticProblem problem{.solution = mesh.add_field(get_zero), .weighting = Weighting::kApply};
  EXPECT_THAT([&] { mesh.simulation.add_elliptic_solve("solve", problem); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("none of its fields has a volume_weight")));
}

TEST(EllipticWeight, AppliedWeightConservesTheWeightedIntegral) {
  const MeshOptions options{.root_patches = {3, 2}, .patch_cells = 6, .max_level = 2, .boundaries = kAllWalls};
  for (const std::vector<int>& axes : {std::vector{0, 1}, {0}, {1}}) {
    TestMesh mesh(2, options);
    const auto get_density = [](const Point& point) { return 1 + get_noise({point[1], point[0], 0}); };
    const Field temperature = mesh.add_field(get_zero, {.volume_weight = get_spherical_weight});
    const Field heat = mesh.add_field(get_noise);
    mesh.simulation.add_elliptic_solve("solve", {.solution = temperature,
                                                 .source = heat,
                                                 .a = mesh.add_field(get_density),
                                                 .b = {0.1},
                                                 .axes = axes,
                                                 .tolerance = 1e-13,
                                                 .weighting = Weighting::kApply});
    mesh.run_steps();
    double gain = 0;
    mesh.for_each_cell(temperature, [&](const PatchGeometry& geometry, const Point& center, double value) {
      gain += (get_density(center) * value - get_noise(center)) * get_spherical_weight(center, geometry.cell_size) *
              geometry.get_cell_volume();
    });
    EXPECT_NEAR(gain, 0, 1e-12);
  }
}

TEST(EllipticWeight, SingularProblemHasWeightedMeans) {
  TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 16, .boundaries = kAllWalls});
  const Field solution = mesh.add_field(get_noise, {.volume_weight = get_cylindrical_weight});
  const Field source = mesh.add_field([](const Point& point) { return 5 + point[0] * point[0]; });
  mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = source, .weighting = Weighting::kApply});
  mesh.run_steps();
  // The solution for the source r^2 - 1/2 whose mean with the weight r is 0.
  const auto get_exact = [](const Point& point) {
    return std::pow(point[0], 2) / 8 - std::pow(point[0], 4) / 16 - 1.0 / 24;
  };
  EXPECT_LT(mesh.measure_max_error(solution, get_exact), 1e-4);
}

/// u = cos(2 r) in a sphere, with an inhomogeneous Neumann condition at r = 1.
TEST(EllipticWeight, AppliedWeightGivesSecondOrder) {
  const auto measure_error = [](int patch_cells, const std::vector<int>& axes) {
    TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = patch_cells, .max_level = 1, .boundaries = kAllWalls});
    const auto get_ghost = [](const WallGhost& ghost) {
      return ghost.mirror_value - (ghost.axis == 0 && ghost.is_upper ? 2 * std::sin(2) * ghost.cell_size[0] : 0);
    };
    const Field solution = mesh.add_field(get_zero, {.wall = get_ghost, .volume_weight = get_spherical_weight});
    const Field source = mesh.add_field(
        [](const Point& point) { return 5 * std::cos(2 * point[0]) + 4 * std::sin(2 * point[0]) / point[0]; });
    mesh.simulation.add_elliptic_solve(
        "solve", {.solution = solution, .source = source, .a = 1.0, .axes = axes, .weighting = Weighting::kApply});
    mesh.run_steps();
    return mesh.measure_max_error(solution, [](const Point& point) { return std::cos(2 * point[0]); });
  };
  for (const std::vector<int>& axes : {std::vector{0, 1}, {0}}) {
    EXPECT_GT(std::log2(measure_error(8, axes) / measure_error(16, axes)), 1.8);
  }
}

// Expected failure: see journal/bugs/solvers/volume-weight.md.
TEST(EllipticWeight, IsRefusedIfOnlyAContainsIt) {
  const WeightedConduction problem{[](const Point& point) { return point[0]; },
                                   [](const Point& point) { return 1 + point[0]; }};
  const std::string message = problem.run_solve();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(message, ""), "message");
}

}  // namespace
}  // namespace nudge::mesh
