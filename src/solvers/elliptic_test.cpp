#include <gmock/gmock.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

using testing::AllOf;
using testing::HasSubstr;

/// Periodic, with a mean of zero in each plane.
double get_exact_solution(const Point& point) {
  const auto [x, y, z] = point;
  return std::sin(kTwoPi * x + 0.3) * std::cos(kTwoPi * y + 1) * std::cos(kTwoPi * z + 0.4) +
         0.3 * std::sin(kTwoPi * (x - y + z));
}

double get_smooth_b(const Point& point) { return std::exp(std::sin(kTwoPi * (point[0] + point[1] + point[2]))); }
PointFunction create_constant(double value) {
  return [value](const Point&) { return value; };
}

Point shift_point(Point point, int axis, double distance) {
  point[axis] += distance;
  return point;
}

struct EllipticCase {
  const char* name;
  int max_cycle_count;
  int dimension_count = 2;
  MeshOptions mesh;
  double wall_slope = -1;
  double a = 0;
  std::vector<PointFunction> b{create_constant(1)};
  bool is_b_on_faces = false;
  std::vector<int> axes;
};

void PrintTo(const EllipticCase& test, std::ostream* stream) { *stream << test.name; }  // NOLINT

/// Returns the maximum error. The solve fails if it needs more than max_cycle_count cycles.
double solve_manufactured_problem(const EllipticCase& test) {
  std::vector<int> axes = test.axes;
  for (int axis = 0; test.axes.empty() && axis < test.dimension_count; ++axis) axes.push_back(axis);
  const auto get_source = [&](const Point& point) {
    constexpr double kDelta = 1e-4;
    double source = test.a * get_exact_solution(point);
    for (std::size_t slot = 0; slot < axes.size(); ++slot) {
      for (const double delta : {-kDelta, kDelta}) {
        source += test.b[slot % test.b.size()](shift_point(point, axes[slot], delta / 2)) *
                  (get_exact_solution(point) - get_exact_solution(shift_point(point, axes[slot], delta))) /
                  (delta * delta);
      }
    }
    return source;
  };
  const auto get_ghost = [&](const WallGhost& ghost) {
    const double inward = (ghost.is_upper ? -1 : 1) * ghost.cell_size[ghost.axis];
    const double exact_mirror = get_exact_solution(shift_point(ghost.coordinates, ghost.axis, inward));
    return get_exact_solution(ghost.coordinates) + test.wall_slope * (ghost.mirror_value - exact_mirror);
  };
  TestMesh mesh(test.dimension_count, test.mesh);
  EllipticProblem problem{.solution = mesh.add_field(get_zero, {.wall = get_ghost}),
                          .source = mesh.add_field(get_source),
                          .a = test.a,
                          .b = {},
                          .axes = test.axes,
                          .max_cycle_count = test.max_cycle_count,
                          .cycle_count = mesh.simulation.add_reduction("cycles", Max{})};
  for (std::size_t slot = 0; slot < test.b.size(); ++slot) {
    problem.b.emplace_back(
        mesh.add_field(test.b[slot], {.face_axis = test.is_b_on_faces ? std::optional(axes[slot]) : std::nullopt}));
  }
  mesh.simulation.add_elliptic_solve("solve", problem);
  mesh.run_steps();
  const double error = mesh.measure_max_error(problem.solution.field, get_exact_solution);
  std::cout << test.name << ": " << mesh.last_step.patches.size() << " patches of " << test.mesh.patch_cells << ", "
            << mesh.last_step.commit.reductions[0].values[0] << " cycles, error " << error << "\n";
  return error;
}

class EllipticOrder : public testing::TestWithParam<EllipticCase> {};

TEST_P(EllipticOrder, IsTwoInTheMaximumNorm) {
  EllipticCase test = GetParam();
  const double coarse_error = solve_manufactured_problem(test);
  for (int& cell_count : test.mesh.patch_shape) cell_count *= 2;
  test.mesh.patch_cells *= 2;
  EXPECT_GT(std::log2(coarse_error / solve_manufactured_problem(test)), 1.8);
}

const MeshOptions kUniformSquare{.root_patches = {8, 8}, .patch_cells = 16, .boundaries = kAllWalls};
const MeshOptions kRefinedSquare{.root_patches = {4, 4}, .patch_cells = 16, .max_level = 3, .boundaries = kAllWalls};
const MeshOptions kRefinedTorus{.root_patches = {4, 4}, .patch_cells = 16, .max_level = 3};
const MeshOptions kRefinedCube{.root_patches = {3, 3, 3}, .patch_cells = 8, .max_level = 1, .boundaries = kAllWalls};
const MeshOptions kPeriodicCube{.root_patches = {2, 2, 2}, .patch_cells = 8};

const EllipticCase kEllipticCases[] = {
    {.name = "Dirichlet", .max_cycle_count = 15, .mesh = kUniformSquare},
    {.name = "OnePeriodicPatch", .max_cycle_count = 15, .mesh = {.root_patches = {1, 1}}},
    {.name = "OddExtents", .max_cycle_count = 20, .mesh = {.root_patches = {7, 5}, .patch_cells = 18, .max_level = 1}},
    {.name = "RelayedPatches", .max_cycle_count = 15, .mesh = {.root_patches = {19, 17}, .patch_cells = 2}},
    {.name = "SeveralClusters",
     .max_cycle_count = 18,
     .mesh = {.root_patches = {15, 14}, .patch_cells = 4, .max_level = 3}},
    {.name = "TwoRefinedAxes",
     .max_cycle_count = 25,
     .dimension_count = 3,
     .mesh = {.root_patches = {3, 6, 2},
              .max_level = 1,
              .boundaries = kAllWalls,
              .patch_shape = {8, 4, 12},
              .refined_axes = {true, true, false}}},
    {.name = "PlanesAlongAnUnrefinedAxis",
     .max_cycle_count = 25,
     .dimension_count = 3,
     .mesh = {.root_patches = {3, 2, 3},
              .max_level = 1,
              .boundaries = kAllWalls,
              .patch_shape = {8, 4, 12},
              .refined_axes = {true, false, true}},
     .axes = {0, 2}},
    {.name = "RefinedDirichlet", .max_cycle_count = 17, .mesh = kRefinedSquare},
    {.name = "RefinedPeriodic", .max_cycle_count = 16, .mesh = kRefinedTorus},
    {.name = "RefinedNeumann", .max_cycle_count = 15, .mesh = kRefinedSquare, .wall_slope = 1, .b = {get_smooth_b}},
    {.name = "Helmholtz", .max_cycle_count = 15, .mesh = kRefinedSquare, .wall_slope = 0.5, .a = 100},
    {.name = "FaceCoefficients",
     .max_cycle_count = 20,
     .mesh = kRefinedSquare,
     .b = {get_smooth_b, create_constant(1)},
     .is_b_on_faces = true},
    {.name = "Anisotropy100",
     .max_cycle_count = 18,
     .mesh = kUniformSquare,
     .b = {create_constant(100), create_constant(1)}},
    {.name = "RefinedAnisotropy1e6",
     .max_cycle_count = 50,
     .mesh = kRefinedSquare,
     .b = {create_constant(1e-6), get_smooth_b}},
    {.name = "Polar",
     .max_cycle_count = 32,
     .mesh = kUniformSquare,
     .b = {[](const Point& point) { return 0.1 + point[0]; },
           [](const Point& point) { return 0.1 / (0.1 + point[0]); }}},
    {.name = "TurningAnisotropy100",
     .max_cycle_count = 10,
     .mesh = kUniformSquare,
     .b = {[](const Point& point) { return std::pow(100, 2 * point[1] - 1); }, create_constant(1)}},
    {.name = "TurningAnisotropy1e4",
     .max_cycle_count = 10,
     .mesh = kUniformSquare,
     .b = {[](const Point& point) { return std::pow(1e4, 2 * point[1] - 1); }, create_constant(1)}},
    {.name = "PolarAxis",
     .max_cycle_count = 20,
     .mesh = {.root_patches = {8, 8}, .patch_cells = 16, .boundaries = {Boundary::kWall}},
     .b = {[](const Point& point) { return point[0]; }, [](const Point& point) { return 0.1 / point[0]; }},
     .is_b_on_faces = true},
    {.name = "Cube", .max_cycle_count = 18, .dimension_count = 3, .mesh = kRefinedCube, .b = {get_smooth_b}},
    {.name = "PeriodicCube", .max_cycle_count = 15, .dimension_count = 3, .mesh = kPeriodicCube},
    {.name = "SingularPlanesXY", .max_cycle_count = 15, .dimension_count = 3, .mesh = kPeriodicCube, .axes = {0, 1}},
    {.name = "SingularPlanesYZ", .max_cycle_count = 15, .dimension_count = 3, .mesh = kPeriodicCube, .axes = {1, 2}},
    {.name = "RefinedPlanesZX",
     .max_cycle_count = 32,
     .dimension_count = 3,
     .mesh = kRefinedCube,
     .b = {get_smooth_b, create_constant(1)},
     .axes = {2, 0}},
    {.name = "LinesX", .max_cycle_count = 1, .mesh = kRefinedSquare, .b = {get_smooth_b}, .axes = {0}},
    {.name = "PeriodicLinesY", .max_cycle_count = 1, .mesh = kRefinedTorus, .a = 5, .b = {get_smooth_b}, .axes = {1}},
    {.name = "LinesZ",
     .max_cycle_count = 1,
     .dimension_count = 3,
     .mesh = kRefinedCube,
     .wall_slope = 1,
     .a = 5,
     .axes = {2}},
};

INSTANTIATE_TEST_SUITE_P(Cases, EllipticOrder, testing::ValuesIn(kEllipticCases), testing::PrintToStringParamName());

TEST(EllipticSolve, ConservesTheIntegralWithDiscontinuousCoefficients) {
  const auto get_inclusion = [](const Point& point) {
    return std::hypot(point[0] - 0.5, point[1] - 0.45) < 0.2 ? 1e4 : 1;
  };
  const auto get_rough_b = [](const Point& point) { return std::pow(100, get_noise(shift_point(point, 2, 1))); };
  for (const PointFunction& get_b : {PointFunction(get_inclusion), PointFunction(get_rough_b)}) {
    for (const std::vector<int>& axes : {std::vector{0, 1}, std::vector{0}}) {
      TestMesh mesh(2, kRefinedTorus);
      const Field source = mesh.add_field(get_noise);
      const Field solution = mesh.add_field(get_zero);
      const Operand b(mesh.add_field(get_b), 0, 1e-4);
      mesh.simulation.add_elliptic_solve(
          "diffuse", {.solution = solution, .source = source, .a = 1.0, .b = {b}, .axes = axes, .max_cycle_count = 30});
      mesh.run_steps();
      EXPECT_NEAR(integrate_field(mesh.last_step, solution, 2) / integrate_field(mesh.last_step, source, 2), 1, 1e-10);
    }
  }
}

TEST(EllipticSolve, StartsAgainIfAnAnisotropyThatTheSurveyMissesStallsIt) {
  // Layers of 4 cells have an anisotropy of 1e6, which the means over quadrants hide.
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 32, .boundaries = {Boundary::kPeriodic, Boundary::kWall}});
  const Field b = mesh.add_field([](const Point& point) { return std::sin(16 * kTwoPi * point[1]) > 0 ? 1 : 1e-6; });
  const Field source = mesh.add_field(get_noise);
  const Field values = mesh.add_field(get_noise);
  const Reduction cycles = mesh.simulation.add_reduction("cycles", Max{});
  mesh.simulation.add_elliptic_solve("solve", {values, values, 1.0, {1.0, b}, {}, 1e-10, 45, cycles});
  mesh.run_steps();
  EXPECT_GT(mesh.last_step.commit.reductions[0].values[0], 16);
  EXPECT_NEAR(integrate_field(mesh.last_step, values, 2) / integrate_field(mesh.last_step, source, 2), 1, 1e-10);
}

TEST(EllipticSolve, MeetsTheToleranceInTheResidualThatAKernelComputes) {
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = 64, .boundaries = {Boundary::kWall}});
  const Field source = mesh.add_field(get_noise);
  const Field solution = mesh.add_field(get_zero, {.halo_width = 1, .wall = reflect_odd});
  const Reduction squares = mesh.simulation.add_reduction("squares", Sum{}, {.size = 2});
  mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = source, .max_cycle_count = 15});
  const auto measure_residual = [&](Region& region) {
    const InputView u = region.read(solution);
    const InputView f = region.read(source);
    region.for_each_cell([&](const Index& cell) {
      const auto [i, j, k] = cell;
      const double laplacian = 256 * 256 * (u(i - 1, j) + u(i + 1, j) + u(i, j - 1) + u(i, j + 1) - 4 * u(cell));
      region.contribute(squares, std::pow(f(cell) + laplacian, 2), 0);
      region.contribute(squares, f(cell) * f(cell), 1);
    });
  };
  mesh.simulation.add_kernel("measure", measure_residual).reads(solution).reads(source).contributes(squares);
  mesh.run_steps();
  const std::vector<double>& sums = mesh.last_step.commit.reductions[0].values;
  EXPECT_LT(std::sqrt(sums[0] / sums[1]), 1e-10);
}

/// Compares the direct solve with the multigrid solve to which a tiny variation of b along `periodic_axis` leads.
void check_direct_solve(const MeshOptions& options, int line_axis, int periodic_axis) {
  TestMesh mesh(3, options);
  const auto get_ghost = [](const WallGhost& ghost) { return get_noise(ghost.coordinates) - ghost.mirror_value; };
  const Field source = mesh.add_field(get_noise);
  std::vector<Field> solutions;
  for (const double variation : {0.0, 1e-13}) {
    const auto get_b = [=](const Point& point) {
      return get_smooth_b(shift_point(point, periodic_axis, -point[periodic_axis])) +
             (point[line_axis] < 0.2 ? variation * point[periodic_axis] : 0);
    };
    solutions.push_back(mesh.add_field(get_zero, {.wall = get_ghost}));
    mesh.simulation.add_elliptic_solve(
        "solve", {.solution = solutions.back(),
                  .source = source,
                  .b = {mesh.add_field(get_b)},
                  .axes = {line_axis, periodic_axis},
                  .cycle_count = mesh.simulation.add_reduction(std::to_string(solutions.size()), Max{})});
  }
  const auto subtract_solutions = [&](Region& region) {
    region.for_each_cell(
        [direct = region.read(solutions[0]), iterated = region.read(solutions[1]),
         difference = region.write(source)](const Index& cell) { difference(cell) = direct(cell) - iterated(cell); });
  };
  mesh.simulation.add_kernel("subtract", subtract_solutions).reads(solutions[0]).reads(solutions[1]).writes(source);
  mesh.run_steps();
  EXPECT_EQ(mesh.last_step.commit.reductions[0].values[0], 0);
  EXPECT_GT(mesh.last_step.commit.reductions[1].values[0], 0);
  EXPECT_LT(mesh.measure_max_error(source, get_zero), 1e-10);
}

TEST(EllipticSolve, IsDirectIfTheCoefficientsAreUniformAlongAPeriodicAxisOfOnePatch) {
  for (int periodic_axis = 0; periodic_axis < 3; ++periodic_axis) {
    for (const int cell_count : {2, 24, 32}) {
      SCOPED_TRACE(testing::Message() << "periodic_axis " << periodic_axis << ", cell_count " << cell_count);
      MeshOptions options{.root_patches = {3, 3, 3}, .max_level = 1, .boundaries = kAllWalls, .patch_shape = {6, 6, 6}};
      options.root_patches[periodic_axis] = 1;
      options.boundaries[periodic_axis] = Boundary::kPeriodic;
      options.patch_shape[periodic_axis] = cell_count;
      options.refined_axes[periodic_axis] = false;
      check_direct_solve(options, (periodic_axis + (cell_count == 24 ? 1 : 2)) % 3, periodic_axis);
    }
  }
}

TEST(EllipticSolve, IteratesIfAFourierModeIsSingular) {
  const auto get_wave = [](const Point& point) { return point[0] < 0.5 ? std::sin(kTwoPi * point[1]) : 0; };
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    TestMesh mesh(2, {.root_patches = {4, 1}, .patch_cells = 8, .boundaries = {boundary}});
    const Field solution = mesh.add_field(get_zero, {.wall = reflect_odd});
    const Field b = mesh.add_field([](const Point& point) { return point[0] > 0.9 ? 1 : 0; });
    const Operand source(mesh.add_field(get_wave), 0, std::pow(16 * std::sin(kTwoPi / 16), 2));
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution,
                                                 .source = source,
                                                 .b = {b, 1.0},
                                                 .cycle_count = mesh.simulation.add_reduction("cycles", Max{})});
    mesh.run_steps();
    EXPECT_GT(mesh.last_step.commit.reductions[0].values[0], 0);
  }
}

TEST(EllipticSolve, RemovesTheMeansOfSingularPlanesOnly) {
  TestMesh mesh(3, kPeriodicCube);
  const auto get_a = [](const Point& point) { return point[1] < 0.3 ? 1 : 0; };
  const Field solution = mesh.add_field(create_constant(1));
  const Field source = mesh.add_field([](const Point& point) { return 1 + point[1]; });
  mesh.simulation.add_elliptic_solve(
      "solve", {.solution = solution, .source = source, .a = mesh.add_field(get_a), .axes = {0, 2}});
  mesh.run_steps();
  EXPECT_LT(mesh.measure_max_error(solution, [&](const Point& point) { return get_a(point) * (1 + point[1]); }), 1e-9);
}

TEST(EllipticSolve, NeedsNoCycleIfTheGuessIsASolutionOrTheSourceIsZero) {
  TestMesh mesh(2, kRefinedTorus);
  const Reduction cycles = mesh.simulation.add_reduction("cycles", Max{});
  const Field source = mesh.add_field(get_exact_solution);
  const Field cleared = mesh.add_field(get_noise);
  mesh.simulation.add_elliptic_solve(
      "solve", {.solution = mesh.add_field(get_zero), .source = source, .tolerance = 1e-6, .cycle_count = cycles});
  mesh.simulation.add_elliptic_solve("clear", {.solution = cleared, .cycle_count = cycles});
  mesh.run_steps(2);
  EXPECT_EQ(mesh.last_step.commit.reductions[0].values[0], 0);
  EXPECT_EQ(mesh.measure_max_error(cleared, get_zero), 0);
}

std::string get_solve_error(const std::function<void(EllipticProblem&)>& change_problem,
                            const FieldOptions& options = {}) {
  TestMesh mesh(3, {.root_patches = {2, 2, 2}, .patch_cells = 4, .max_level = 1, .boundaries = kAllWalls});
  EllipticProblem problem{.solution = mesh.add_field(get_zero, options), .source = mesh.add_field(get_exact_solution)};
  change_problem(problem);
  try {
    mesh.simulation.add_elliptic_solve("solve", problem);
  } catch (const Error& error) {
    return error.what();
  }
  return mesh.get_error_message();
}

TEST(EllipticSolve, ReportsTheResidualsIfItDoesNotConverge) {
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.max_cycle_count = 2; }),
              AllOf(HasSubstr("'solve' has not converged after 2 cycles"),
                    testing::ContainsRegex("was 1 at the start and 0[.][0-9]+, 0[.][0-9]+ in the last")));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.b = {0.0}; }), HasSubstr("has not converged"));
}

/// A stored run resumes only if these ids stay the same.
TEST(EllipticSolve, KeepsTheBlockIdsOfTheStoredGatherTrees) {
  TestMesh mesh(2, {.root_patches = {1, 1}, .max_level = 1});
  const Field solution = mesh.add_field(get_zero);
  mesh.simulation.add_elliptic_solve("planes", {.solution = solution});
  mesh.simulation.add_elliptic_solve("lines", {.solution = solution, .axes = {1}});
  std::vector<std::string> keys;
  for (const auto& [key, value] : mesh.simulation.get_configuration()) {
    if (key.starts_with("amr.cache_block.")) keys.push_back(key);
  }
  EXPECT_THAT(keys, testing::UnorderedElementsAre("amr.cache_block.3.name", "amr.cache_block.18.name"));
}

TEST(EllipticSolve, RefusesInvalidProblems) {
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.a = -2.0; }), HasSubstr("a of 'solve' is -2"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.b = {problem.source}; }), HasSubstr("b of 'solve' is -"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.source = std::nan(""); }), HasSubstr("is nan at index"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.b = {1.0, 2.0}; }), HasSubstr("has 2 operands"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.axes = {1, 1}; }), HasSubstr("list axis 1 twice"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.axes = {3}; }), HasSubstr("an axis of 'solve' is 3"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.axes = {0, 1}; }), HasSubstr("has singular planes"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.axes = {0}; }), HasSubstr("a line that is singular"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.tolerance = 0; }), HasSubstr("tolerance of 'solve' is 0"));
  EXPECT_THAT(get_solve_error([](auto& problem) { problem.solution.component = 1; }), HasSubstr("the component of"));
  EXPECT_THAT(get_solve_error([](auto&) {}, {.face_axis = 0}), HasSubstr("must be a cell field"));
  EXPECT_THAT(
      get_solve_error([](auto&) {}, {.wall = [](const WallGhost& ghost) { return std::abs(ghost.mirror_value); }}),
      HasSubstr("slope * mirror_value + offset"));
}

}  // namespace
}  // namespace nudge::mesh
