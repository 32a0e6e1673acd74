#include <gmock/gmock.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

struct ConductionCase {
  const char* name;
  int dimension_count = 2;
  MeshOptions mesh{.root_patches = {2, 4}, .patch_cells = 8, .max_level = 2, .boundaries = kAllWalls};
  std::vector<int> axes;
  std::vector<double> b{0.1};  ///< By axis.
  double max_b_contrast = 1;   ///< Of a random factor.
};

void PrintTo(const ConductionCase& test, std::ostream* stream) { *stream << test.name; }  // NOLINT

class ConductionAcrossLevels : public testing::TestWithParam<ConductionCase> {};

/// The profiles vary along axis 0, which conducts little or not at all.
TEST_P(ConductionAcrossLevels, KeepsTheRangeAndTheIntegral) {
  const ConductionCase& test = GetParam();
  const std::vector<PointFunction> profiles{
      [](const Point& point) { return std::exp(-std::pow((point[0] - 0.66) / 0.03, 2)); },
      [](const Point& point) { return point[0] > 0.57 ? 1 : 0; },
      [](const Point& point) {
        return get_noise({point[0], 0, 0}) > 0.7 ? 1 : 0;
      }};
  for (const PointFunction& get_profile : profiles) {
    TestMesh mesh(test.dimension_count, test.mesh);
    const auto get_initial_value = [&](const Point& point) { return 1e-3 + get_profile(point); };
    const Field temperature = mesh.add_field(get_initial_value);
    const Field factor =
        mesh.add_field([&](const Point& point) { return std::pow(test.max_b_contrast, get_noise(point)); });
    EllipticProblem problem{.solution = temperature, .source = temperature, .a = 1.0, .b = {}, .axes = test.axes};
    for (const double b : test.b) problem.b.emplace_back(factor, 0, b);
    mesh.simulation.add_elliptic_solve("conduct", problem);
    mesh.run_steps();
    double gain = 0;
    mesh.for_each_cell(temperature, [&](const PatchGeometry& geometry, const Point& center, double value) {
      gain += (value - get_initial_value(center)) * geometry.get_cell_volume();
    });
    EXPECT_NEAR(gain, 0, 1e-10);
    EXPECT_LE(mesh.measure_max_error(temperature, [](const Point&) { return 0.501; }), 0.5 + 1e-10);
  }
}

const MeshOptions kConductionCube{.root_patches = {2, 3, 2}, .patch_cells = 6, .max_level = 1, .boundaries = kAllWalls};
const ConductionCase kConductionCases[] = {
    {.name = "Lines", .axes = {1}},
    {.name = "LinesWithRandomB", .axes = {1}, .b = {0.01}, .max_b_contrast = 1e4},
    {.name = "LinesIn3D", .dimension_count = 3, .mesh = kConductionCube, .axes = {1}},
    {.name = "Anisotropic", .b = {1e-6, 0.1}},
    // The limiter does not settle for one profile, so the solve omits the interpolation.
    {.name = "AnisotropicWithRandomB", .b = {0, 1e-3}, .max_b_contrast = 1e4},
    {.name = "Isotropic", .b = {1e-5}},
    {.name = "Planes", .dimension_count = 3, .mesh = kConductionCube, .axes = {1, 2}},
    {.name = "StiffPlanes",
     .dimension_count = 3,
     .mesh = kConductionCube,
     .axes = {1, 2},
     .b = {1e9},
     .max_b_contrast = 10},
    {.name = "VeryStiffPlanes",
     .dimension_count = 3,
     .mesh = kConductionCube,
     .axes = {1, 2},
     .b = {1e11},
     .max_b_contrast = 2},
    {.name = "FourierPlanes",
     .dimension_count = 3,
     .mesh = {.root_patches = {2, 4, 1}, .patch_cells = 8, .max_level = 1, .refined_axes = {true, true, false}},
     .axes = {1, 2}},
};

INSTANTIATE_TEST_SUITE_P(Cases, ConductionAcrossLevels, testing::ValuesIn(kConductionCases),
                         testing::PrintToStringParamName());

/// Each of two fractions keeps its own bounds with any limiter, but their sum does not.
TEST(SolutionBounds, ComponentsThatAreSolvedSeparatelyStayAdmissible) {
  const auto is_admissible = [](std::span<const double> fractions) { return fractions[0] + fractions[1] <= 1 + 1e-9; };
  Simulation<2> simulation({.root_patches = {1, 2}, .patch_cells = 16, .max_level = 1, .refine_initial_state = true});
  const Field fractions = simulation.add_field("fractions", {.component_count = 2, .is_admissible = is_admissible});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&, values = region.write(fractions)](const Index& cell) {
      const double x = region.get_geometry().get_cell_center(cell)[0];
      values(cell, 0) = x < 0.2 ? 0 : x < 0.8 ? 0.5 : 1;
      values(cell, 1) = x < 0.2 ? 1 : x < 0.5 ? 0.5 : x < 0.8 ? 0.25 : 0;
    });
  });
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().lower[1] < 0.5 ? Refinement::kRefine : Refinement::kKeep;
  });
  for (const int component : {0, 1}) {
    simulation.add_elliptic_solve(
        "diffuse", {.solution = {fractions, component}, .source = {fractions, component}, .a = 1.0, .b = {0.0, 0.1}});
  }
  const StepSnapshot step = run_simulation(simulation, 2).back();
  for (const PatchSnapshot& patch : step.patches) {
    const std::span<const double> values = patch.get_values(fractions);
    for (std::size_t cell = 0; cell < values.size() / 2; ++cell) {
      ASSERT_TRUE(is_admissible(std::array{values[cell], values[values.size() / 2 + cell]}));
    }
  }
}

TEST(SolutionBounds, HoldDespiteTheErrorOfTheIteration) {
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 16});
  const Field temperature = mesh.add_field([](const Point& point) { return 0.01 * get_noise(point); });
  const Field source = mesh.add_field([](const Point& point) { return point[0] + point[1] < 0.2 ? 1 : 0; });
  mesh.simulation.add_elliptic_solve("conduct", {.solution = temperature, .source = source, .a = 1.0, .b = {1e-4}});
  mesh.run_steps();
  double min_value = 0;
  mesh.for_each_cell(temperature,
                     [&](const PatchGeometry&, const Point&, double value) { min_value = std::min(min_value, value); });
  EXPECT_EQ(min_value, 0);
}

/// The solution is near the bounds throughout the outermost lines and the lines of the extrema.
TEST(SolutionBounds, KeepTheSecondOrder) {
  const auto get_profile = [](const Point& point) { return 2 + point[0] + 0.3 * std::sin(9 * point[0]); };
  for (const bool is_line_solve : {false, true}) {
    const auto measure_error = [&](int patch_cells) {
      TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = patch_cells, .max_level = 1, .boundaries = kAllWalls});
      const Field temperature = mesh.add_field(get_profile);
      EllipticProblem problem{.solution = temperature, .source = temperature, .a = 1.0, .b = {0.0, 0.1}};
      if (is_line_solve) std::tie(problem.axes, problem.b) = std::pair{std::vector{1}, std::vector<Operand>{0.1}};
      mesh.simulation.add_elliptic_solve("conduct", problem);
      mesh.run_steps();
      return mesh.measure_max_error(temperature, get_profile);
    };
    EXPECT_GT(std::log2(measure_error(8) / measure_error(32)) / 2, 1.8);
  }
}

}  // namespace
}  // namespace nudge::mesh
