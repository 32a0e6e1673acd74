// Elliptic and tridiagonal solves and sums along axes on random meshes: volume_weight and wall hold in each.
#include <gtest/gtest.h>

#include <cmath>

#include "solvers/testing/random_solution.h"

namespace nudge::mesh {
namespace {

/// A value from 0 to 1 that depends only on `salt` and on the cell of level 0 along `axes`.
double get_root_cell_noise(const RandomMesh& mesh, const Point& point, const std::vector<int>& axes, int salt) {
  Index cell{};
  for (const int axis : axes) {
    cell[axis] = static_cast<int>((point[axis] - mesh.options.lower[axis]) / mesh.get_cell_size(axis, 0));
  }
  return hash_to_unit({cell[0], cell[1], cell[2], salt});
}

std::vector<int> list_axes(const RandomMesh& mesh) {
  return mesh.dimension_count == 2 ? std::vector{0, 1} : std::vector{0, 1, 2};
}

/// A temporary field that a kernel evaluates in each step, so that it is exact on the current mesh.
Field add_coefficient(RandomMesh& mesh, const std::string& name, const RandomMesh::Profile& profile,
                      std::optional<int> face_axis = {}) {
  const Field field = mesh.add_field(name, {.face_axis = face_axis, .lifetime = Lifetime::kStep});
  const auto evaluate_profile = [=](Region& region) {
    const PatchGeometry& geometry = region.get_geometry();
    const OutputView output = region.write(field);
    if (face_axis) {
      region.for_each_face(*face_axis, [&](const Index& face) {
        output(face) = profile(geometry, get_face_center(geometry, face, *face_axis), 0);
      });
    } else {
      region.for_each_cell(
          [&](const Index& cell) { output(cell) = profile(geometry, geometry.get_cell_center(cell), 0); });
    }
  };
  mesh.simulation.add_kernel(name, evaluate_profile).writes(field);
  return field;
}

/// Adds w a u - div(w b grad u) = w get_source(center, u). Either the library applies w, or the operands include it.
void add_weighted_solve(RandomMesh& mesh, Field solution, const std::vector<int>& axes, const PointFunction& a,
                        const PointFunction& b, const std::function<double(const Point&, double)>& get_source) {
  const bool is_included = mesh.is_weighted() && mesh.draw_flag("weight_is_included");
  const auto apply_weight = [=, &mesh](const PointFunction& function, std::optional<int> face_axis) {
    return [=, &mesh](const PatchGeometry& geometry, const Point& point, int /*component*/) {
      Point size = geometry.cell_size;
      if (face_axis) size[*face_axis] = 0;
      return function(point) * (is_included ? std::max(mesh.get_weight(point, size), 0.0) : 1);
    };
  };
  const Field source = mesh.add_field("source", {.lifetime = Lifetime::kStep});
  const auto compute_source = [=, &mesh](Region& region) {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView values = region.read(solution);
    const OutputView output = region.write(source);
    region.for_each_cell([&](const Index& cell) {
      const Point center = geometry.get_cell_center(cell);
      output(cell) = get_source(center, values(cell)) * (is_included ? mesh.get_weight(center, geometry.cell_size) : 1);
    });
  };
  mesh.simulation.add_kernel("source", compute_source).reads_local(solution).writes(source);
  EllipticProblem problem{
      .solution = solution, .source = source, .a = add_coefficient(mesh, "a", apply_weight(a, {})), .axes = axes};
  if (is_included || mesh.draw_flag("b_on_faces")) {
    problem.b.clear();
    for (const int axis : axes) {
      problem.b.emplace_back(add_coefficient(mesh, "b_" + std::to_string(axis), apply_weight(b, axis), axis));
    }
  } else {
    problem.b = {add_coefficient(mesh, "b", create_profile(b))};
  }
  if (mesh.is_weighted()) problem.weighting = is_included ? Weighting::kIncluded : Weighting::kApply;
  mesh.simulation.add_elliptic_solve("solve", problem);
}

/// A factor from 1 / contrast to contrast that is periodic, and has no gradient at walls, where a solve takes the b of
/// the adjacent cell.
double get_smooth_factor(const RandomMesh& mesh, const Point& point, double contrast) {
  double product = 1;
  for (int axis = 0; axis < mesh.dimension_count; ++axis) {
    product *= std::cos(kTwoPi * (point[axis] - mesh.options.lower[axis]) / mesh.get_length(axis));
  }
  return std::pow(contrast, product);
}

TEST(RandomSolve, ImplicitConductionConservesEnergyAndKeepsItsBounds) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {});
    const auto get_initial_value = [&](const Point& point) {
      return get_root_cell_noise(mesh, point, list_axes(mesh), 0) < 0.7 ? 1e-6 : 1;
    };
    FieldOptions options = mesh.draw_field_options();
    options.is_admissible = [](std::span<const double> values) { return values[0] > 0; };
    const Field field = mesh.add_field("temperature", options, create_profile(get_initial_value));
    const auto get_capacity = [&, contrast = mesh.draw_value("a_contrast", {1.0, 30.0})](const Point& point) {
      return std::pow(contrast, get_root_cell_noise(mesh, point, list_axes(mesh), 1));
    };
    const double stiffness = mesh.draw_value("stiffness", {1e-4, 1e-2, 1.0, 1e4, 1e9});
    const double contrast = mesh.draw_value("b_contrast", {1.0, 10.0});
    add_weighted_solve(
        mesh, field, mesh.draw_axes(), get_capacity,
        [&](const Point& point) { return stiffness * get_smooth_factor(mesh, point, contrast); },
        [&](const Point& point, double value) { return get_capacity(point) * value; });

    std::optional<double> initial_energy;
    for (const StepSnapshot& step : mesh.run_steps(4)) {
      double energy = 0, min_value = 1, max_value = 0;
      mesh.for_each_cell(step, field, [&](const StoredCell& cell) {
        energy += cell.weighted_volume * get_capacity(cell.center) * cell.components[0];
        min_value = std::min(min_value, cell.components[0]);
        max_value = std::max(max_value, cell.components[0]);
      });
      if (!initial_energy) {
        initial_energy = 0;
        mesh.for_each_cell(step, field, [&](const StoredCell& cell) {
          *initial_energy += cell.weighted_volume * get_capacity(cell.center) * get_initial_value(cell.center);
        });
      }
      ASSERT_NEAR(energy / *initial_energy, 1, 1e-8) << "step " << step.commit.step.value;
      ASSERT_GT(min_value, 0.9e-6) << "step " << step.commit.step.value;
      ASSERT_LT(max_value, 1 + 1e-7) << "step " << step.commit.step.value;
    }
  });
}

TEST(RandomSolve, AnEllipticSolveFindsALinearSolution) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.min_patch_cells = 4, .is_static = true});
    // A face between levels mixes the coarse and fine conductances. If they differ, only a constant is exact.
    PointFunction solution = LinearSolution(mesh);
    if (mesh.is_weighted() && mesh.options.max_level > 0) solution = [](const Point&) { return 10; };
    FieldOptions options = mesh.draw_field_options();
    options.wall = draw_wall_function(mesh, solution);
    const Field field = mesh.add_field("potential", options);
    const double stiffness = mesh.draw_value("stiffness", {1e-3, 1.0, 100.0});
    const auto get_a = [&](const Point& point) { return get_smooth_factor(mesh, point, 3); };
    add_weighted_solve(
        mesh, field, mesh.draw_axes(), get_a, [=](const Point&) { return stiffness; },
        [&](const Point& point, double /*value*/) { return get_a(point) * solution(point); });
    EXPECT_LT(measure_max_error(mesh, mesh.run_steps(1).back(), field, solution), 1e-6);
  });
}

TEST(RandomSolve, AnEllipticSolveConvergesToAManufacturedSolution) {
  for_each_seed(30, [](int seed) {
    const auto measure_error = [=](int resolution) {
      RandomMesh mesh(seed,
                      {.min_patch_cells = 6, .resolution = resolution, .allows_connection = false, .is_static = true});
      const SmoothSolution solution(mesh);
      FieldOptions options = mesh.draw_field_options();
      options.wall = draw_wall_function(mesh, solution);
      const Field field = mesh.add_field("potential", options);
      const std::vector<int> axes = mesh.draw_axes();
      const auto get_a = [&](const Point& point) { return 10 * get_smooth_factor(mesh, point, 2); };
      const auto get_b = [&](const Point& point) { return get_smooth_factor(mesh, point, 1.5); };
      const auto get_source = [&](const Point& center, double /*value*/) {
        double source = get_a(center) * solution(center);
        for (const int axis : axes) {
          const auto get_flux = [&](const Point& point) {
            return mesh.get_weight(point, {}) * get_b(point) * get_derivative(solution, point, axis);
          };
          source -= get_derivative(get_flux, center, axis) / mesh.get_weight(center, {});
        }
        return source;
      };
      add_weighted_solve(mesh, field, axes, get_a, get_b, get_source);
      return measure_mean_error(mesh, mesh.run_steps(1).back(), field, solution);
    };
    EXPECT_GT(measure_error(1), 3 * measure_error(2));
  });
}

TEST(RandomSolve, ATridiagonalSolveFindsALinearSolution) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.min_patch_cells = 4, .is_static = true});
    const LinearSolution solution(mesh);
    const Field field = mesh.add_field("solution", {.wall = draw_wall_function(mesh, solution)});
    const int axis = mesh.draw_index("axis", mesh.dimension_count);
    // Implicit diffusion, the same with advection, and centered advection, which is not diagonally dominant.
    const auto [diffusivity, velocity] =
        mesh.draw_value<std::pair<double, double>>("kind", {{1, 0}, {0.1, 1}, {1e-3, -1}});
    const auto get_coefficient = [=, diffusivity = diffusivity, velocity = velocity](const PatchGeometry& geometry,
                                                                                     int offset) {
      const double size = geometry.cell_size[axis];
      return (offset == 0 ? 1 + 2 * diffusivity / (size * size) : -diffusivity / (size * size)) +
             offset * velocity / (2 * size);
    };
    const auto add_diagonal = [&](int offset) {
      return add_coefficient(
          mesh, "diagonal_" + std::to_string(offset + 1),
          [=](const PatchGeometry& geometry, const Point&, int) { return get_coefficient(geometry, offset); });
    };
    const auto get_source = [&](const PatchGeometry& geometry, const Point& center, int /*component*/) {
      double source = 0;
      for (const int offset : {-1, 0, 1}) {
        Point point = center;
        point[axis] += offset * geometry.cell_size[axis];
        source += get_coefficient(geometry, offset) * solution(point);
      }
      return source;
    };
    mesh.simulation.add_tridiagonal_solve("solve", {field, axis, add_diagonal(-1), add_diagonal(0), add_diagonal(1),
                                                    add_coefficient(mesh, "source", get_source)});
    EXPECT_LT(measure_max_error(mesh, mesh.run_steps(1).back(), field, solution), 1e-7);
  });
}

TEST(RandomSolve, ATridiagonalSolveAppliesTheWeight) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.is_static = true});
    const auto get_initial_value = [&](const Point& point) {
      return get_root_cell_noise(mesh, point, list_axes(mesh), 0) < 0.7 ? 1e-6 : 1;
    };
    const FieldOptions options = mesh.draw_field_options();
    const Field initial = mesh.add_field("initial", options, create_profile(get_initial_value));
    const Field solution = mesh.add_field("solution", options);
    const int axis = mesh.draw_index("axis", mesh.dimension_count);
    const double diffusivity = mesh.draw_value("diffusivity", {1e-3, 1.0});
    const auto get_rate = [=](const PatchGeometry& geometry, const Point&, int /*component*/) {
      return diffusivity / std::pow(geometry.cell_size[axis], 2);
    };
    const Operand off_diagonal{add_coefficient(mesh, "rate", get_rate), 0, -1.0};
    const Field diagonal = add_coefficient(
        mesh, "diagonal",
        [=](const PatchGeometry& geometry, const Point& point, int) { return 1 + 2 * get_rate(geometry, point, 0); });
    TridiagonalProblem problem{solution, axis, off_diagonal, diagonal, off_diagonal, initial};
    if (mesh.is_weighted()) problem.weighting = Weighting::kApply;
    mesh.simulation.add_tridiagonal_solve("solve", problem);

    const StepSnapshot step = mesh.run_steps(1).back();
    EXPECT_NEAR(mesh.integrate_component(step, solution) / mesh.integrate_component(step, initial), 1, 1e-9);
    EXPECT_LT(measure_max_error(mesh, step, solution, [](const Point&) { return 0.5; }), 0.5 + 1e-10);
  });
}

/// The weighted mean of `function` over the cells of level 0 along `axes`. The weight is a product, so the
/// other coordinates do not matter.
double average_over_root_cells(const RandomMesh& mesh, const std::vector<int>& axes, const PointFunction& function) {
  Box cells{{}, {1, 1, 1}};
  for (const int axis : axes) cells.upper[axis] = mesh.options.root_patches[axis] * mesh.options.patch_shape[axis];
  double integral = 0, volume = 0;
  cells.for_each_index([&](const Index& cell) {
    Point center{}, size{};
    for (int axis = 0; axis < mesh.dimension_count; ++axis) {
      size[axis] = mesh.get_cell_size(axis, 0);
      center[axis] = mesh.options.lower[axis] + (cell[axis] + 0.5) * size[axis];
    }
    integral += mesh.get_weight(center, size) * function(center);
    volume += mesh.get_weight(center, size);
  });
  return integral / volume;
}

TEST(RandomSolve, AnAverageAlongAxesIsWeighted) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.is_static = true});
    const std::vector<int> axes = mesh.draw_axes();
    const auto get_source = [&](const Point& point) { return get_root_cell_noise(mesh, point, axes, seed); };
    const Field source = mesh.add_field("source", mesh.draw_field_options(), create_profile(get_source));
    AxisSum sum{.result = mesh.add_field("average", {}), .source = source, .axes = axes, .is_average = true};
    if (mesh.is_weighted()) sum.weighting = Weighting::kApply;
    if (mesh.is_weighted() && mesh.draw_flag("weight_is_included")) {
      sum.weighting = Weighting::kIncluded;
      sum.weight = add_coefficient(mesh, "weight", [&](const PatchGeometry& geometry, const Point& center, int) {
        return mesh.get_weight(center, geometry.cell_size);
      });
    }
    mesh.simulation.add_axis_sum("average", sum);
    const double expected = average_over_root_cells(mesh, axes, get_source);
    // Parts from other levels are interpolated along the other axes, with a truncation error if the weight varies.
    double tolerance = 1e-12;
    for (int axis = 0; axis < mesh.dimension_count; ++axis) {
      const bool is_interpolated = mesh.is_refined(axis) && std::ranges::count(axes, axis) == 0;
      if (is_interpolated && mesh.metrics[axis] != Metric::kUniform) tolerance = 0.3 / mesh.options.patch_shape[axis];
    }
    const auto get_expected = [=](const Point&) { return expected; };
    EXPECT_LT(measure_max_error(mesh, mesh.run_steps(1).back(), sum.result.field, get_expected), tolerance);
  });
}

}  // namespace
}  // namespace nudge::mesh
