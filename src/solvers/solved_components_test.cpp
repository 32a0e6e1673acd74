// Components of one field that get the same solve or sum, one after another, on meshes with several levels.
#include <gmock/gmock.h>

#include <cmath>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

enum class ComponentMethod : std::uint8_t { kElliptic, kTridiagonal, kSum, kAverage };
enum class ComponentRoute : std::uint8_t { kInPlace, kFromAnotherField, kThroughScalarField };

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
  for (const ComponentRoute route :
       {ComponentRoute::kInPlace, ComponentRoute::kFromAnotherField, ComponentRoute::kThroughScalarField}) {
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

/// The order of the largest error, for a smooth solution that varies along every axis but 1.
double measure_component_order(ComponentCase test, const FieldOptions& options) {
  const auto get_mode = [](const Point& point) { return std::cos(kTwoPi * point[0]) * std::cos(kTwoPi * point[2]); };
  const PointFunction get_source = [&](const Point& point) {
    return get_mode({point[0], 0, test.dimension_count == 3 ? point[2] : 0});
  };
  const bool conducts_across = test.method == ComponentMethod::kElliptic && test.axes.empty();
  const double damping = conducts_across ? 1 + (test.dimension_count - 1) * test.b.front() * kTwoPi * kTwoPi : 1;
  const auto measure_error = [&](int patch_cells) {
    test.mesh.patch_cells = patch_cells;
    test.mesh.max_level = 1;
    double error = 0;
    ComponentProgram(test, {get_source, get_source, get_zero}, ComponentRoute::kInPlace, options)
        .for_each_cell([&](const Point& center, double, const auto& values) {
          error = std::max(error, std::abs(values[1] - get_source(center) / damping));
        });
    return error;
  };
  const int coarse_count = test.dimension_count == 3 ? 6 : 16;
  const double coarse_error = measure_error(coarse_count), fine_error = measure_error(2 * coarse_count);
  return std::log2(coarse_error / fine_error);
}

TEST(SolvedComponentOrder, IsTwoWhereAllAxesConduct) {
  EXPECT_GT(measure_component_order({.name = "Isotropic"}, {}), 1.8);
  EXPECT_GT(measure_component_order({.name = "Anisotropic", .b = {0.1, 0.25}}, {}), 1.8);
  EXPECT_GT(measure_component_order({.name = "Cube", .dimension_count = 3, .mesh = kComponentCube}, {}), 1.8);
}

TEST(SolvedComponentOrder, IsTwoAcrossLinesOnlyIfTheFieldGivesUpItsRangeOrItsRelations) {
  for (const ComponentCase& test : {ComponentCase{.name = "Lines", .axes = {1}},
                                    ComponentCase{.name = "Tridiagonal", .method = ComponentMethod::kTridiagonal},
                                    ComponentCase{.name = "Sum", .method = ComponentMethod::kSum, .axes = {1}}}) {
    EXPECT_GT(measure_component_order(test, {}), 0.9) << test.name;
    EXPECT_GT(measure_component_order(test, {.prolongation = Prolongation::kQuadratic}), 1.8) << test.name;
    EXPECT_GT(measure_component_order(test, {.limits_components_separately = true}), 1.8) << test.name;
  }
}

}  // namespace
}  // namespace nudge::mesh
