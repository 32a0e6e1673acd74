// Components of one field that get the same solve or sum, one after another, on meshes with several levels.
#include <gmock/gmock.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

enum class ComponentMethod : std::uint8_t { kElliptic, kTridiagonal, kSum, kAverage };
enum class ComponentRoute : std::uint8_t { kInPlace, kFromAnotherField, kBetweenKernels, kThroughScalarField };

struct ComponentCase {
  const char* name;
  ComponentMethod method = ComponentMethod::kElliptic;
  int dimension_count = 2;
  MeshOptions mesh{.root_patches = {4, 4}, .patch_cells = 8, .max_level = 2, .boundaries = kAllWalls};
  std::vector<int> axes;
  std::vector<double> b{0.1};  ///< By axis.
  double max_b_contrast = 1;   ///< Of a random factor.
  double tolerance = 1e-13;    ///< Of the sum and the range. Stiffness and iterations raise it.
};

void PrintTo(const ComponentCase& test, std::ostream* stream) { *stream << test.name; }  // NOLINT

using ComponentFunctions = std::array<PointFunction, 3>;

/// Applies the method of `test` to each of three components. Each operation preserves constants.
class ComponentProgram {
 public:
  ComponentProgram(const ComponentCase& test, const ComponentFunctions& functions, ComponentRoute route,
                   FieldOptions options = {})
      : test_(test), mesh_(test.dimension_count, test.mesh) {
    const Field scalar = mesh_.add_field(get_zero, options);
    options.component_count = 3;
    result_ = mesh_.add_field(get_zero, options);
    const Field source = route == ComponentRoute::kInPlace ? result_ : mesh_.add_field(get_zero, options);
    const Field factor =
        mesh_.add_field([&](const Point& point) { return std::pow(test_.max_b_contrast, get_noise(point)); });
    const Field row = mesh_.add_field(get_zero, {.component_count = 2});
    const auto write_inputs = [=, this](Region& region) {
      const PatchGeometry& geometry = region.get_geometry();
      region.for_each_cell([&, sources = region.write(source), rows = region.write(row)](const Index& cell) {
        for (int index = 0; index < 3; ++index) sources(cell, index) = functions[index](geometry.get_cell_center(cell));
        rows(cell, 0) = -test_.b.front() / std::pow(geometry.cell_size[1], 2);
        rows(cell, 1) = 1 - 2 * rows(cell, 0);
      });
    };
    mesh_.simulation.add_kernel("inputs", write_inputs).writes(source).writes(row);
    for (int component = 0; component < 3; ++component) {
      if (route == ComponentRoute::kBetweenKernels)
        mesh_.simulation.add_kernel("inputs", write_inputs).writes(source).writes(row);
      const bool is_direct = route != ComponentRoute::kThroughScalarField;
      add_operation(is_direct ? FieldComponent(result_, component) : scalar, {source, component}, factor, row);
      if (is_direct) continue;
      // An equation without off-diagonals is a copy.
      mesh_.simulation.add_tridiagonal_solve("copy" + std::to_string(component),
                                             {.solution = {result_, component}, .source = scalar});
    }
    mesh_.run_steps();
  }

  /// Calls visit(center, volume, components).
  template <typename Visitor>
  void for_each_cell(const Visitor& visit) const {
    std::vector<std::array<double, 3>> results;
    for (const PatchSnapshot& patch : mesh_.last_step.patches) {
      const std::span<const double> values = patch.get_values(result_);
      for (std::size_t cell = 0, count = values.size() / 3; cell < count; ++cell) {
        results.push_back({values[cell], values[count + cell], values[2 * count + cell]});
      }
    }
    auto components = results.begin();
    mesh_.for_each_cell(result_, [&](const PatchGeometry& geometry, const Point& center, double) {
      visit(center, geometry.get_cell_volume(), *components++);
    });
  }

 private:
  void add_operation(FieldComponent result, FieldComponent source, Field factor, Field row) {
    const std::string name = "solve" + std::to_string(source.component);
    const Operand operand(source.field, source.component);
    if (test_.method == ComponentMethod::kElliptic) {
      EllipticProblem problem{result, operand, 1.0, {}, test_.axes, 1e-12};
      for (const double b : test_.b) problem.b.emplace_back(factor, 0, b);
      mesh_.simulation.add_elliptic_solve(name, problem);
    } else if (test_.method == ComponentMethod::kTridiagonal) {
      mesh_.simulation.add_tridiagonal_solve(name, {result, 1, row, {row, 1}, row, operand});
    } else {
      mesh_.simulation.add_axis_sum(name,
                                    {result, operand, test_.axes, 1.0, test_.method == ComponentMethod::kAverage});
    }
  }

  ComponentCase test_;
  TestMesh mesh_;
  Field result_;
};

/// Mass fractions with two overlapping fronts across axis 0, which cross the changes of level.
ComponentFunctions create_steep_fractions(double position) {
  const auto get_first = [=](const Point& point) { return std::clamp((point[0] - position) / 0.09, 0.0, 1.0); };
  const auto get_second = [=](const Point& point) { return std::clamp((point[0] - position - 0.04) / 0.12, 0.0, 1.0); };
  return {[=](const Point& point) { return 1 - get_first(point); },
          [=](const Point& point) { return get_first(point) - get_second(point); }, get_second};
}

class SolvedComponents : public testing::TestWithParam<ComponentCase> {};

TEST_P(SolvedComponents, KeepTheirSumRangeAndIntegrals) {
  const ComponentCase& test = GetParam();
  for (const ComponentRoute route : {ComponentRoute::kInPlace, ComponentRoute::kFromAnotherField,
                                     ComponentRoute::kBetweenKernels, ComponentRoute::kThroughScalarField}) {
    const ComponentFunctions fractions = create_steep_fractions(0.52 + 0.013 * static_cast<int>(route));
    double sum_error = 0;
    double min_value = 0;
    std::array<double, 3> gains{};
    ComponentProgram(test, fractions, route).for_each_cell([&](const Point& center, double volume, const auto& values) {
      sum_error = std::max(sum_error, std::abs(values[0] + values[1] + values[2] - 1));
      min_value = std::min(min_value, std::ranges::min(values));
      for (int index = 0; index < 3; ++index) gains[index] += volume * (values[index] - fractions[index](center));
    });
    EXPECT_LT(sum_error, test.tolerance) << "route " << static_cast<int>(route);
    EXPECT_GT(min_value, -test.tolerance) << "route " << static_cast<int>(route);
    EXPECT_THAT(gains, testing::Each(testing::DoubleNear(0, test.tolerance))) << "route " << static_cast<int>(route);
  }
}

TEST_P(SolvedComponents, KeepTheirSumWithQuadraticProlongation) {
  double sum_error = 0;
  ComponentProgram(GetParam(), create_steep_fractions(0.52), ComponentRoute::kInPlace,
                   {.prolongation = Prolongation::kQuadratic})
      .for_each_cell([&](const Point&, double, const auto& values) {
        sum_error = std::max(sum_error, std::abs(values[0] + values[1] + values[2] - 1));
      });
  EXPECT_LT(sum_error, std::max(GetParam().tolerance, 1e-11));
}

const MeshOptions kComponentCube{.root_patches = {3, 3, 2}, .patch_cells = 6, .max_level = 1, .boundaries = kAllWalls};
const ComponentCase kComponentCases[] = {
    {.name = "Lines", .axes = {1}},
    {.name = "LinesWithRandomB", .axes = {1}, .b = {0.01}, .max_b_contrast = 1e4, .tolerance = 1e-10},
    {.name = "LinesIn3D", .dimension_count = 3, .mesh = kComponentCube, .axes = {1}},
    {.name = "Tridiagonal", .method = ComponentMethod::kTridiagonal, .tolerance = 1e-12},
    {.name = "Sum", .method = ComponentMethod::kSum, .axes = {1}},
    {.name = "Average", .method = ComponentMethod::kAverage, .dimension_count = 3, .mesh = kComponentCube, .axes = {1}},
    {.name = "Isotropic", .b = {1e-5}, .tolerance = 1e-10},
    {.name = "Anisotropic", .b = {1e-6, 0.1}, .tolerance = 1e-10},
    {.name = "RandomB", .b = {1e-6, 1e-4}, .max_b_contrast = 1e3, .tolerance = 1e-10},
    {.name = "Cube", .dimension_count = 3, .mesh = kComponentCube, .b = {1e-4}, .tolerance = 1e-10},
    {.name = "Planes", .dimension_count = 3, .mesh = kComponentCube, .axes = {1, 2}, .tolerance = 1e-10},
    {.name = "FourierPlanes",
     .dimension_count = 3,
     .mesh = {.root_patches = {2, 4, 1}, .patch_cells = 8, .max_level = 1, .refined_axes = {true, true, false}},
     .axes = {1, 2}},
};

INSTANTIATE_TEST_SUITE_P(Cases, SolvedComponents, testing::ValuesIn(kComponentCases),
                         testing::PrintToStringParamName());

/// The order of the largest error of a smooth mode that is constant along axis 1. One of the other components is
/// oblique, and one is constant.
double measure_component_order(ComponentCase test, ComponentRoute route, const FieldOptions& options = {}) {
  const PointFunction get_mode = [&](const Point& point) {
    return std::cos(kTwoPi * point[0]) * (test.dimension_count == 3 ? std::cos(kTwoPi * point[2]) : 1);
  };
  const PointFunction get_other = [](const Point& point) { return std::sin(5 * point[0] + 3 * point[1]); };
  const bool conducts_across = test.method == ComponentMethod::kElliptic && test.axes.empty();
  const double damping = conducts_across ? 1 + (test.dimension_count - 1) * test.b.front() * kTwoPi * kTwoPi : 1;
  const auto measure_error = [&](int patch_cells) {
    test.mesh.patch_cells = patch_cells;
    test.mesh.max_level = 1;
    double error = 0;
    ComponentProgram(test, {get_other, get_mode, [](const Point&) { return 0.3; }}, route, options)
        .for_each_cell([&](const Point& center, double, const auto& values) {
          error = std::max(error, std::abs(values[1] - get_mode(center) / damping));
        });
    return error;
  };
  const int coarse_count = test.dimension_count == 3 ? 6 : 16;
  return std::log2(measure_error(coarse_count) / measure_error(2 * coarse_count));
}

const ComponentCase kCasesAlongLines[] = {{.name = "Lines", .axes = {1}},
                                          {.name = "Tridiagonal", .method = ComponentMethod::kTridiagonal},
                                          {.name = "Sum", .method = ComponentMethod::kSum, .axes = {1}},
                                          {.name = "Average", .method = ComponentMethod::kAverage, .axes = {1}}};

TEST(SolvedComponentOrder, IsTwoWhereAllAxesConduct) {
  for (const ComponentCase& test :
       {ComponentCase{.name = "Isotropic"}, ComponentCase{.name = "Anisotropic", .b = {0.1, 0.25}},
        ComponentCase{.name = "Cube", .dimension_count = 3, .mesh = kComponentCube}}) {
    EXPECT_GT(measure_component_order(test, ComponentRoute::kInPlace), 1.8) << test.name;
  }
}

TEST(SolvedComponentOrder, IsTwoForConsecutiveLineSolvesAndSums) {
  for (const ComponentCase& test : kCasesAlongLines) {
    EXPECT_GT(measure_component_order(test, ComponentRoute::kInPlace), 1.8) << test.name;
    EXPECT_GT(measure_component_order(test, ComponentRoute::kFromAnotherField), 1.8) << test.name;
    EXPECT_GT(measure_component_order(test, ComponentRoute::kBetweenKernels), 1.8) << test.name;
  }
}

TEST(SolvedComponentOrder, IsTwoForOtherLineSolvesAndSumsWithoutTheRangeOrTheRelations) {
  constexpr ComponentRoute kRoute = ComponentRoute::kThroughScalarField;
  for (const ComponentCase& test : kCasesAlongLines) {
    EXPECT_GT(measure_component_order(test, kRoute), 0.9) << test.name;
    EXPECT_GT(measure_component_order(test, kRoute, {.prolongation = Prolongation::kQuadratic}), 1.8) << test.name;
    EXPECT_GT(measure_component_order(test, kRoute, {.limits_components_separately = true}), 1.8) << test.name;
  }
}

/// Conducts two temperatures, each with a conductivity that a kernel computes from their field just before.
double measure_temperature_error(int patch_cells, bool reuses_conductivity_field) {
  const PointFunction get_mode = [](const Point& point) { return std::cos(kTwoPi * point[0]); };
  TestMesh mesh(2, {.root_patches = {4, 4}, .patch_cells = patch_cells, .max_level = 1, .boundaries = kAllWalls});
  const Field temperatures = mesh.add_field(get_zero, {.component_count = 2});
  const Field source = mesh.add_field(get_mode);
  const std::array conductivities{mesh.add_field(get_zero), mesh.add_field(get_zero)};
  for (int component = 0; component < 2; ++component) {
    const Field conductivity = conductivities[reuses_conductivity_field ? 0 : component];
    const auto compute_conductivity = [=](Region& region) {
      region.for_each_cell([&, input = region.read(temperatures), output = region.write(conductivity)](
                               const Index& cell) { output(cell) = 0.1 + std::pow(input(cell, component), 2); });
    };
    mesh.simulation.add_kernel("conductivity", compute_conductivity).reads(temperatures).writes(conductivity);
    mesh.simulation.add_elliptic_solve("conduct", {{temperatures, component}, source, 1.0, {conductivity}, {1}});
  }
  mesh.run_steps();
  return mesh.measure_max_error(temperatures, get_mode);
}

TEST(SolvedComponentOrder, IsTwoForComponentsWithDifferentCoefficients) {
  for (const bool reuses_field : {false, true}) {
    EXPECT_GT(std::log2(measure_temperature_error(16, reuses_field) / measure_temperature_error(32, reuses_field)),
              1.8);
  }
}

const MeshOptions kBatchMesh{.root_patches = {2, 2}, .patch_cells = 8, .max_level = 1, .boundaries = kAllWalls};

void expect_second_component(const TestMesh& mesh, Field field, double expected) {
  for (const PatchSnapshot& patch : mesh.last_step.patches) {
    const std::span<const double> values = patch.get_values(field);
    for (const double value : values.last(values.size() / 2)) ASSERT_NEAR(value, expected, 1e-12);
  }
}

TEST(ComponentBatches, EndBeforeAnOperationThatReadsAnEarlierResult) {
  TestMesh mesh(2, kBatchMesh);
  const Field solved = mesh.add_field(get_zero, {.component_count = 2});
  const Field summed = mesh.add_field(get_zero, {.component_count = 2});
  mesh.simulation.add_tridiagonal_solve("reset", {.solution = solved, .source = 0.0});
  mesh.simulation.add_tridiagonal_solve("first", {.solution = solved, .source = 3.0});
  mesh.simulation.add_tridiagonal_solve("second", {.solution = {solved, 1}, .diagonal = solved, .source = 6.0});
  mesh.simulation.add_axis_sum("reset_sum", {summed, 0.0, {1}});
  mesh.simulation.add_axis_sum("first_sum", {summed, 3.0, {1}});
  mesh.simulation.add_axis_sum("second_sum", {{summed, 1}, summed, {1}});
  mesh.run_steps();
  expect_second_component(mesh, solved, 2);
  expect_second_component(mesh, summed, 3);
}

TEST(ComponentBatches, EndBeforeAKernelThatReadsTheResultField) {
  TestMesh mesh(2, kBatchMesh);
  const Field u = mesh.add_field(get_zero, {.component_count = 2});
  const Field copy = mesh.add_field(get_zero);
  const auto copy_first = [=](Region& region) {
    region.for_each_cell(
        [input = region.read(u), output = region.write(copy)](const Index& cell) { output(cell) = input(cell, 0); });
  };
  const auto clear_values = [=](Region& region) {
    region.for_each_cell([output = region.write(u)](const Index& cell) { output(cell, 0) = output(cell, 1) = 0; });
  };
  mesh.simulation.add_kernel("clear", clear_values).writes(u);
  mesh.simulation.add_tridiagonal_solve("first", {.solution = u, .source = 3.0});
  mesh.simulation.add_kernel("copy", copy_first).reads(u).writes(copy);
  mesh.simulation.add_tridiagonal_solve("second", {.solution = {u, 1}, .source = copy});
  mesh.run_steps();
  expect_second_component(mesh, u, 3);
}

TEST(ComponentBatches, EndAtTheStartOfALoop) {
  TestMesh mesh(2, kBatchMesh);
  const Field u = mesh.add_field(get_zero, {.component_count = 2});
  mesh.simulation.add_tridiagonal_solve("first", {.solution = u, .source = 3.0});
  mesh.simulation.add_do_while(
      [&] {
        mesh.simulation.add_tridiagonal_solve("second", {.solution = {u, 1}, .source = 5.0});
      },
      [](Control& control) { return control.get_iteration() < 2; });
  mesh.run_steps();
  EXPECT_LT(mesh.measure_max_error(u, [](const Point&) { return 3.0; }), 1e-12);
  expect_second_component(mesh, u, 5);
}

/// The members have rotated and eliminated lines, in several slices.
TEST(ComponentBatches, SolveUnlikeEquationsAsSeparateOperationsDo) {
  TestMesh mesh(3, {.root_patches = {1, 3, 1},
                    .patch_cells = 32,
                    .max_level = 1,
                    .boundaries = kAllWalls,
                    .refined_axes = {true, true, false}});
  const Field source =
      mesh.add_field([](const Point& point) { return std::sin(3 * point[0] + 7 * point[1]) + point[2]; });
  const Field batched = mesh.add_field(get_zero, {.component_count = 3});
  const Field separate = mesh.add_field(get_zero, {.component_count = 3, .prolongation = Prolongation::kQuadratic});
  for (const Field result : {batched, separate}) {
    for (int component = 0; component < 3; ++component) {
      const double lower = std::array{-3.0, 0.2, -2.0}[component];
      mesh.simulation.add_tridiagonal_solve("solve",
                                            {{result, component}, 1, lower, 1.0, std::abs(lower), source, true});
    }
  }
  mesh.run_steps();
  for (const PatchSnapshot& patch : mesh.last_step.patches) {
    EXPECT_TRUE(std::ranges::equal(patch.get_values(batched), patch.get_values(separate)));
  }
}

}  // namespace
}  // namespace nudge::mesh
