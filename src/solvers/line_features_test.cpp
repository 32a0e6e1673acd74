// The options of a field hold in line solves and in sums along axes: volume_weight, wall and is_admissible.
#include <gmock/gmock.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

using WeightFunction = std::function<double(const Point&, const Point&)>;

double get_radial_weight(const Point& center, const Point& /*size*/) { return center[0]; }
double get_shell_weight(const Point& center, const Point& size) {
  return center[0] * center[0] + size[0] * size[0] / 12;
}

double integrate_with_weight(const TestMesh& mesh, Field field, const WeightFunction& get_weight) {
  double sum = 0;
  mesh.for_each_cell(field, [&](const PatchGeometry& geometry, const Point& center, double value) {
    sum += value * get_weight(center, geometry.cell_size) * geometry.get_cell_volume();
  });
  return sum;
}

std::pair<double, double> measure_value_range(const TestMesh& mesh, Field field) {
  std::vector<double> values;
  mesh.for_each_cell(field, [&](const PatchGeometry&, const Point&, double value) { values.push_back(value); });
  return {std::ranges::min(values), std::ranges::max(values)};
}

/// Solves u - diffusivity u'' = source, with coefficients that follow the cell size.
void add_diffusion_solve(TestMesh& mesh, FieldComponent solution, const Operand& source, int axis, double diffusivity,
                         Weighting weighting = Weighting::kCheck) {
  const Field coefficients = mesh.add_field(get_zero, {.component_count = 2});
  const auto write_coefficients = [=](Region& region) {
    const double ratio = diffusivity / std::pow(region.get_geometry().cell_size[axis], 2);
    region.for_each_cell([&, output = region.write(coefficients)](const Index& cell) {
      output(cell, 0) = -ratio;
      output(cell, 1) = 1 + 2 * ratio;
    });
  };
  const std::string suffix = std::to_string(coefficients.index);
  mesh.simulation.add_kernel("coefficients" + suffix, write_coefficients).writes(coefficients);
  mesh.simulation.add_tridiagonal_solve(
      "solve" + suffix, {solution, axis, coefficients, {coefficients, 1}, coefficients, source, false, weighting});
}

TEST(TridiagonalWeight, ConservesTheWeightedIntegralAcrossLevels) {
  for (const WeightFunction get_weight : {get_radial_weight, get_shell_weight}) {
    for (const auto& [dimension_count, axis] : {std::pair{2, 0}, {2, 1}, {3, 0}, {3, 2}}) {
      TestMesh mesh(dimension_count,
                    {.root_patches = {3, 2, 2}, .patch_cells = 4, .max_level = 2, .boundaries = kAllWalls});
      const Field solution = mesh.add_field(get_zero, {.volume_weight = get_weight});
      const Field source = mesh.add_field(get_noise);
      add_diffusion_solve(mesh, solution, source, axis, 0.01, axis == 0 ? Weighting::kApply : Weighting::kCheck);
      mesh.run_steps();
      EXPECT_NEAR(integrate_with_weight(mesh, solution, get_weight) / integrate_with_weight(mesh, source, get_weight),
                  1, 1e-12)
          << dimension_count << " dimensions, axis " << axis;
    }
  }
}

TEST(TridiagonalWeight, IsOfSecondOrderInACylinder) {
  const auto get_expected = [](const Point& point) { return std::cos(std::numbers::pi * point[0]) * (1 + point[1]); };
  const auto measure_error = [&](int patch_cells) {
    TestMesh mesh(2, {.root_patches = {3, 2}, .patch_cells = patch_cells, .max_level = 2, .boundaries = kAllWalls});
    const Field solution = mesh.add_field(get_zero, {.volume_weight = get_radial_weight});
    const Field source = mesh.add_field([&](const Point& point) {
      const double k = std::numbers::pi;
      return (1 + k * k) * get_expected(point) + k * std::sin(k * point[0]) / point[0] * (1 + point[1]);
    });
    add_diffusion_solve(mesh, solution, source, 0, 1, Weighting::kApply);
    mesh.run_steps();
    return mesh.measure_max_error(solution, get_expected);
  };
  EXPECT_GT(std::log2(measure_error(16) / measure_error(32)), 1.8);
}

TEST(TridiagonalWeight, IsRefusedUnlessItIsDeclaredOrFoundOrHasNoEffect) {
  // get_face(x) is the coefficient of a face at x, and get_cell(x) multiplies the equation of a cell.
  const auto get_error = [](int axis, auto get_face, auto get_mass, auto get_cell, Weighting weighting) {
    TestMesh mesh(2, {.root_patches = {2, 2}, .patch_cells = 8, .boundaries = kAllWalls});
    const Field u = mesh.add_field(get_noise, {.volume_weight = get_radial_weight});
    const auto add_coefficient = [&](double lower, double mass, double upper) {
      return mesh.add_field([=](const Point& point) {
        const double x = point[0];
        return (lower * get_face(x - 1.0 / 32) + mass * get_mass(x) + upper * get_face(x + 1.0 / 32)) * get_cell(x);
      });
    };
    mesh.simulation.add_tridiagonal_solve("solve", {u, axis, add_coefficient(-1, 0, 0), add_coefficient(1, 1, 1),
                                                    add_coefficient(0, 0, -1), u, false, weighting});
    return mesh.get_error_message();
  };
  const auto one = [](double) { return 1.0; };
  const auto radius = [](double x) { return x; };
  const auto is_refusal = testing::ContainsRegex("volume_weight .* axis 0.*kApply.*kIncluded");
  EXPECT_THAT(get_error(0, one, one, one, Weighting::kCheck), is_refusal);
  EXPECT_THAT(get_error(0, radius, one, one, Weighting::kCheck), is_refusal);
  EXPECT_THAT(get_error(0, one, radius, one, Weighting::kCheck), is_refusal);
  EXPECT_EQ(get_error(0, one, one, one, Weighting::kIncluded), "");
  EXPECT_EQ(get_error(1, one, one, one, Weighting::kCheck), "");
  EXPECT_EQ(get_error(
                0, [](double) { return 0.0; }, one, one, Weighting::kCheck),
            "");
  EXPECT_EQ(get_error(0, radius, radius, one, Weighting::kCheck), "");
  EXPECT_EQ(get_error(
                0, radius, radius, [](double x) { return 1 / x; }, Weighting::kCheck),
            "");
}

TEST(AxisSumWeight, IsAppliedOrFoundOrRefused) {
  for (const int max_level : {0, 2}) {
    const auto measure_error = [&](const std::vector<int>& axes, bool has_weight_operand, Weighting weighting) {
      TestMesh mesh(2, {.root_patches = {3, 2}, .patch_cells = 8, .max_level = max_level, .boundaries = kAllWalls});
      const Field source = mesh.add_field(get_noise, {.volume_weight = get_radial_weight});
      const Field average = mesh.add_field(get_zero);
      const Operand weight =
          has_weight_operand ? Operand(mesh.add_field([](const Point& point) { return kTwoPi * point[0]; })) : 1.0;
      mesh.simulation.add_axis_sum("average", {average, source, axes, weight, true, weighting});
      mesh.run_steps();
      return std::abs(integrate_with_weight(mesh, average, get_radial_weight) -
                      integrate_with_weight(mesh, source, get_radial_weight));
    };
    for (const std::vector<int>& axes : std::vector<std::vector<int>>{{0}, {1}, {0, 1}}) {
      EXPECT_LT(measure_error(axes, false, Weighting::kApply), 1e-14);
      EXPECT_LT(measure_error(axes, true, Weighting::kCheck), 1e-14);
      EXPECT_LT(measure_error(axes, true, Weighting::kIncluded), 1e-14);
      if (axes.front() == 1 && max_level == 0) {
        EXPECT_LT(measure_error(axes, false, Weighting::kCheck), 1e-14);
      } else {
        EXPECT_THAT([&] { return measure_error(axes, false, Weighting::kCheck); },
                    testing::ThrowsMessage<Error>(testing::HasSubstr("volume_weight")));
      }
    }
  }
}

TEST(TridiagonalWall, MustBeAffineAtTheSolution) {
  for (const double off_diagonal : {-1.0, -3.0}) {
    TestMesh mesh(2, {.root_patches = {2, 1}, .patch_cells = 8, .boundaries = kAllWalls});
    const Field u = mesh.add_field(get_zero, {.wall = [](const WallGhost& ghost) {
                                     return ghost.mirror_value > 1 && ghost.mirror_value < 1e6 ? 1 : ghost.mirror_value;
                                   }});
    mesh.simulation.add_tridiagonal_solve("solve", {u, 0, off_diagonal, 2 - off_diagonal, -1.0, 10.0});
    EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("maps the solution"));
  }
}

/// Rises linearly from 0 to 1 along axis 0, over `width` cells of 32.
PointFunction create_ramp(double start, double width) {
  return [=](const Point& point) { return std::clamp((32 * point[0] - start) / width, 0.0, 1.0); };
}

TEST(LineBounds, ResultsStayWithinTheRangeOfTheSourceAcrossLevels) {
  for (int position = 0; position < 40; ++position) {
    for (const double width : {0.1, 2.0, 6.0}) {
      SCOPED_TRACE(testing::Message() << "position " << position << ", width " << width);
      TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2, .boundaries = kAllWalls});
      const Field source = mesh.add_field(create_ramp(14 + position / 4.0, width));
      std::vector<Field> results;
      for (const int component_count : {1, 2}) {
        const auto add_result = [&] {
          return results.emplace_back(mesh.add_field(get_zero, {.component_count = component_count}));
        };
        add_diffusion_solve(mesh, add_result(), source, 1, 0.1);
        const std::string suffix = std::to_string(component_count);
        mesh.simulation.add_axis_sum("sum" + suffix, {add_result(), source, {1}});
        mesh.simulation.add_axis_sum("average" + suffix, {add_result(), source, {1}, 1.0, true});
      }
      mesh.run_steps();
      for (const Field result : results) {
        const auto [min_value, max_value] = measure_value_range(mesh, result);
        ASSERT_GT(min_value, -1e-11) << "field " << result.index;
        ASSERT_LT(max_value, 1 + 1e-11) << "field " << result.index;
      }
    }
  }
}

TEST(LineBounds, LimitedSlopesConvergeBetweenVeryUnlikeBranches) {
  TestMesh mesh(
      2,
      {.root_patches = {4, 2}, .patch_cells = 8, .max_level = 3, .boundaries = {Boundary::kPeriodic, Boundary::kWall}});
  const Field u = mesh.add_field(get_zero, {.wall = [](const WallGhost& ghost) {
                                   return ghost.is_upper ? ghost.mirror_value : 0.002 - ghost.mirror_value;
                                 }});
  const Field source = mesh.add_field([](const Point& point) { return get_noise(point) > 0.9 ? 1.001 : 0.001; });
  const Field b = mesh.add_field(
      [](const Point& point) { return std::pow(point[0] - 0.5, 2) + std::pow(point[1] - 0.4, 2) < 0.06 ? 1e-5 : 1; });
  mesh.simulation.add_elliptic_solve("solve", {.solution = u, .source = source, .b = {b}, .axes = {1}});
  ASSERT_EQ(mesh.get_error_message(), "");
  EXPECT_GT(measure_value_range(mesh, u).first, 0);
}

/// The distance of three mass fractions from those that are positive and have the sum 1.
double measure_fraction_error(std::span<const double> fractions) {
  return std::max(-std::ranges::min(fractions), std::abs(fractions[0] + fractions[1] + fractions[2] - 1));
}

/// Averages or diffuses three steep mass fractions along axis 1, one after another. Returns their largest error.
double compute_fractions_separately(bool is_average, bool has_admissibility_test) {
  const PointFunction first = create_ramp(17, 3), second = create_ramp(18.3, 4);
  const std::array<PointFunction, 3> fractions{[&](const Point& point) { return 1 - first(point); },
                                               [&](const Point& point) { return first(point) - second(point); },
                                               second};
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2, .boundaries = kAllWalls});
  FieldOptions options{.component_count = 3};
  if (has_admissibility_test) {
    options.is_admissible = [](std::span<const double> values) { return measure_fraction_error(values) < 1e-11; };
  }
  const Field result = mesh.add_field([](const Point&) { return 1.0; }, options);
  for (int component = 0; component < 3; ++component) {
    const Field source = mesh.add_field(fractions[component]);
    if (is_average) {
      mesh.simulation.add_axis_sum(std::to_string(component), {{result, component}, source, {1}, 1.0, true});
    } else {
      add_diffusion_solve(mesh, {result, component}, source, 1, 0.1);
    }
  }
  mesh.run_steps();
  double error = 0;
  for (const PatchSnapshot& patch : mesh.last_step.patches) {
    const std::span<const double> values = patch.get_values(result);
    for (int cell = 0; cell < 64; ++cell) {
      error = std::max(error, measure_fraction_error(std::array{values[cell], values[64 + cell], values[128 + cell]}));
    }
  }
  return error;
}

TEST(LineBounds, ComponentsThatAreSolvedSeparatelyStayAdmissible) {
  for (const bool is_average : {false, true}) EXPECT_LT(compute_fractions_separately(is_average, true), 1e-11);
}

TEST(LineBounds, ComponentsKeepTheirSumWithoutAnAdmissibilityTest) {
  for (const bool is_average : {false, true}) EXPECT_LT(compute_fractions_separately(is_average, false), 1e-11);
}

TEST(StiffLines, EllipticLinesAreSolvedAfterTheirDiagonalHasRoundedAwayTheMass) {
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    for (const int max_level : {0, 2}) {
      for (const double stiffness : {1e11, 1e12, 1e14, 1e16, 1e17, 1e20, 1e30}) {
        TestMesh mesh(2, {.root_patches = {3, 4},
                          .patch_cells = 8,
                          .max_level = max_level,
                          .boundaries = {boundary, Boundary::kWall}});
        const auto get_expected = [](const Point& point) { return 1 + 0.7 * point[1]; };
        const Field u = mesh.add_field(get_expected);
        const Field b = mesh.add_field([=](const Point& point) { return stiffness * (1 + get_noise(point)); });
        mesh.simulation.add_elliptic_solve("solve", {.solution = u, .source = u, .a = 1.0, .b = {b}, .axes = {0}});
        const std::string message = mesh.get_error_message();
        if (max_level > 0 && stiffness > 1e17) {
          EXPECT_THAT(message, testing::HasSubstr("singular within rounding"));
          continue;
        }
        ASSERT_EQ(message, "") << stiffness << ", max_level " << max_level;
        EXPECT_LT(mesh.measure_max_error(u, get_expected), 1e-10) << stiffness << ", max_level " << max_level;
      }
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
