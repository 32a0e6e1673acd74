// Tridiagonal solves whose equations are not diagonally dominant, against a dense solve in extended precision.
#include <gmock/gmock.h>

#include <cmath>
#include <map>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

/// lower, diagonal and upper.
using StencilFunction = std::function<std::array<double, 3>(const Point&)>;
using DenseRow = std::vector<long double>;

double get_signed_noise(const Point& point, int seed) { return 2 * get_noise({point[0] + seed, point[1], 0}) - 1; }

double get_source_noise(const Point& point) { return get_signed_noise(point, -1); }

/// Each row ends with its source. Scales the rows, and pivots.
std::vector<long double> solve_dense_system(std::vector<DenseRow> rows) {
  const std::size_t size = rows.size();
  const auto get_magnitude = [](long double value) { return std::abs(value); };
  for (DenseRow& row : rows) {
    const long double norm = std::abs(std::ranges::max(std::span(row).first(size), {}, get_magnitude));
    for (long double& value : row) value /= norm;
  }
  for (std::size_t column = 0; column < size; ++column) {
    DenseRow& pivot = rows[column];
    std::swap(pivot, *std::ranges::max_element(std::span(rows).subspan(column), {},
                                               [&](const DenseRow& row) { return std::abs(row[column]); }));
    for (DenseRow& row : std::span(rows).subspan(column + 1)) {
      const long double factor = row[column] / pivot[column];
      for (std::size_t index = column; factor != 0 && index <= size; ++index) row[index] -= factor * pivot[index];
    }
  }
  std::vector<long double> solution(size);
  for (std::size_t index = size; index-- > 0;) {
    for (std::size_t other = index + 1; other < size; ++other)
      rows[index][size] -= rows[index][other] * solution[other];
    solution[index] = rows[index][size] / rows[index][index];
  }
  return solution;
}

/// A solve along axis 0 of the unit square, whose walls have ghost = 0.3 - 0.5 mirror_value.
class DenseComparison {
 public:
  DenseComparison(const MeshOptions& options, StencilFunction get_stencil, PointFunction get_source)
      : options_(options), get_stencil_(std::move(get_stencil)), get_source_(std::move(get_source)) {
    TestMesh mesh(2, options);
    const Field solution = mesh.add_field(
        get_zero, {.prolongation = Prolongation::kQuadratic,
                   .wall = [](const WallGhost& ghost) { return kWallOffset + kWallSlope * ghost.mirror_value; }});
    const auto add_coefficient = [&](int index) {
      return mesh.add_field([this, index](const Point& point) { return get_stencil_(point)[index]; });
    };
    mesh.simulation.add_tridiagonal_solve("solve", {solution, 0, add_coefficient(0), add_coefficient(1),
                                                    add_coefficient(2), mesh.add_field(get_source_)});
    mesh.run_steps();
    for (const PatchSnapshot& patch : mesh.last_step.patches) {
      const auto& [level, position] = patch.get_location();
      const Index& shape = options.patch_shape;
      for (int index = 0; const double value : patch.get_values(solution)) {
        indexes_[{level, position[0] * shape[0] + index % shape[0], position[1] * shape[1] + index / shape[0]}] =
            values_.size();
        values_.push_back(value);
        ++index;
      }
    }
    std::vector<DenseRow> rows(values_.size(), DenseRow(values_.size() + 1));
    for (const auto& [cell, index] : indexes_) load_row(cell, rows[index]);
    expected_ = solve_dense_system(std::move(rows));
  }

  [[nodiscard]] double get_max_magnitude() const {
    return static_cast<double>(std::max(std::ranges::max(expected_), -std::ranges::min(expected_)));
  }
  /// Relative to the largest value, or with `is_componentwise` to each value.
  [[nodiscard]] double measure_error(bool is_componentwise = false) const {
    const long double norm = get_max_magnitude();
    long double error = 0;
    for (std::size_t index = 0; index < values_.size(); ++index) {
      error =
          std::max(error, std::abs((values_[index] - expected_[index]) / (is_componentwise ? expected_[index] : norm)));
    }
    return static_cast<double>(error);
  }

 private:
  using Cell = std::array<int, 3>;  ///< The level, and the position along both axes.
  static constexpr double kWallOffset = 0.3;
  static constexpr double kWallSlope = -0.5;

  [[nodiscard]] int count_cells(int level, int axis) const {
    return options_.root_patches[axis] * options_.patch_shape[axis] << level;
  }

  /// Adds factor * (the value of the fine cell - the interpolation of the coarse cell to the fine cell's line).
  void add_level_difference(const Cell& fine, const Cell& coarse, long double factor, DenseRow& row) const {
    const int offset = coarse[2] % options_.patch_shape[1];
    const int lower = offset > 0 ? -1 : 0, upper = offset < options_.patch_shape[1] - 1 ? 1 : 0;
    const long double slope_factor = factor * (fine[2] % 2 == 0 ? -0.25 : 0.25) / (upper - lower);
    row[indexes_.at(fine)] += factor;
    row[indexes_.at(coarse)] -= factor;
    row[indexes_.at({coarse[0], coarse[1], coarse[2] + upper})] -= slope_factor;
    row[indexes_.at({coarse[0], coarse[1], coarse[2] + lower})] += slope_factor;
  }

  void load_row(const Cell& cell, DenseRow& row) const {
    const auto [level, x, y] = cell;
    const int size = count_cells(level, 0);
    const Point center{(x + 0.5) / size, (y + 0.5) / count_cells(level, 1), 0};
    const auto stencil = get_stencil_(center);
    long double& diagonal = row[indexes_.at(cell)];
    diagonal = stencil[1];
    row.back() = get_source_(center);
    for (const int step : {-1, 1}) {
      const long double coefficient = stencil[1 + step];
      const int next = (x + step + size) % size;
      if (next != x + step && options_.boundaries[0] == Boundary::kWall) {
        diagonal += kWallSlope * coefficient;
        row.back() -= kWallOffset * coefficient;
      } else if (indexes_.contains({level, next, y})) {
        row[indexes_.at({level, next, y})] += coefficient;
      } else if (const Cell coarse{level - 1, next / 2, y / 2}; indexes_.contains(coarse)) {
        diagonal += coefficient;
        add_level_difference(cell, coarse, -coefficient * 2 / 3, row);
      } else {
        diagonal += coefficient;
        for (const int half : {0, 1}) {
          add_level_difference({level + 1, 2 * next + (step < 0 ? 1 : 0), 2 * y + half}, cell, coefficient * 2 / 3,
                               row);
        }
      }
    }
  }

  MeshOptions options_;
  StencilFunction get_stencil_;
  PointFunction get_source_;
  std::map<Cell, std::size_t> indexes_;
  std::vector<double> values_;
  std::vector<long double> expected_;
};

MeshOptions create_random_mesh(int seed) {
  const int max_level = seed % 3;
  const std::array sizes{2, 4, max_level == 0 ? 34 : 6};
  return {.root_patches = {1 + seed / 3 % 4, 1 + seed / 72 % 2},
          .max_level = max_level,
          .boundaries = {seed / 12 % 2 == 0 ? Boundary::kWall : Boundary::kPeriodic, Boundary::kWall},
          .patch_shape = {sizes[seed / 24 % 3], max_level == 1 ? 4 : 2}};
}

/// `get_scale` multiplies each equation.
void compare_on_random_meshes(
    const std::function<std::array<double, 3>(const Point&, int seed)>& get_stencil,
    const PointFunction& get_scale = [](const Point&) { return 1.0; }) {
  for (int seed = 0; seed < 144; ++seed) {
    SCOPED_TRACE(seed);
    const DenseComparison comparison(
        create_random_mesh(seed),
        [&](const Point& point) {
          std::array stencil = get_stencil(point, 10 * seed);
          for (double& value : stencil) value *= get_scale(point);
          return stencil;
        },
        [&](const Point& point) { return get_scale(point) * get_source_noise(point); });
    // The source is random and about as large as the coefficients, so the solution shows the condition number.
    EXPECT_LT(comparison.measure_error(), std::max(1e-12, 1e-14 * comparison.get_max_magnitude()));
  }
}

/// The off-diagonals have one size, since others would make the condition number grow exponentially along the line.
std::array<double, 3> get_indefinite_stencil(const Point& point, int seed) {
  return {std::copysign(1.0, get_signed_noise(point, seed + 1)), 2 * get_signed_noise(point, seed + 2),
          std::copysign(1.0, get_signed_noise(point, seed + 3))};
}

TEST(LinePivoting, SolvesRandomIndefiniteLines) { compare_on_random_meshes(get_indefinite_stencil); }

TEST(LinePivoting, SolvesBadlyScaledRows) {
  compare_on_random_meshes(get_indefinite_stencil,
                           [](const Point& point) { return std::pow(1e120, get_signed_noise(point, -2)); });
}

TEST(LinePivoting, SolvesHelmholtzAndCentralAdvectionLines) {
  compare_on_random_meshes([](const Point&, int seed) { return std::array{1.0, 2 * get_signed_noise({}, seed), 1.0}; });
  compare_on_random_meshes([](const Point& point, int seed) {
    const double courant_number = 30 * get_signed_noise({}, seed) * (1 + point[1]);
    return std::array{-courant_number, 1.0, courant_number};
  });
}

TEST(LinePivoting, SolvesLinesThatAreDominantInSomePatches) {
  compare_on_random_meshes([](const Point& point, int seed) {
    const double kind = get_noise({std::floor(4 * point[0]) + seed, std::floor(3 * point[1]), 0});
    if (kind < 0.2) return get_indefinite_stencil(point, seed);
    if (kind < 0.4) return std::array{1.0, get_signed_noise(point, seed) < -0.7 ? 1e-10 : 3.0, 1.0};
    return kind < 0.6 ? std::array{1.0, 2.01, 1.0} : std::array{-100.0, 201.0, -100.0};
  });
}

TEST(LinePivoting, SolvesLinesWhosePatchesAreResonant) {
  for (const int patch_count : {1, 2, 3}) {
    const DenseComparison comparison(
        {.root_patches = {patch_count, 1}, .boundaries = kAllWalls, .patch_shape = {32, 2}},
        [](const Point&) {
          return std::array{1.0, -2 * std::cos(3 * std::numbers::pi / 31), 1.0};
        },
        get_source_noise);
    EXPECT_LT(comparison.measure_error(), 1e-12);
  }
}

// The elimination of one patch is stable, but amplifies its first cell by 1e20. The periodic line has no such growth.
TEST(LinePivoting, SolvesAPeriodicLineWhoseLargestCoefficientIsTheLower) {
  const DenseComparison comparison(
      {.root_patches = {3, 1}, .patch_shape = {64, 2}},
      [](const Point&) {
        return std::array{-2.0, 1.0, 0.1};
      },
      get_source_noise);
  EXPECT_LT(comparison.measure_error(), 1e-14);
}

// The first is dominant by columns, and has a Gaussian solution. The second grows by 1e60.
TEST(LinePivoting, KeepsTheDigitsOfSolutionsThatSpanManyDecades) {
  const MeshOptions options{.root_patches = {4, 1}, .boundaries = kAllWalls, .patch_shape = {32, 2}};
  const auto get_rate = [](double distance) { return 100 * std::exp(4 * distance); };
  const StencilFunction get_drift_stencil = [&](const Point& point) {
    const double lower = point[0] - 1.0 / 256, upper = point[0] + 1.0 / 256;
    return std::array{-get_rate(-lower), 1 + get_rate(lower) + get_rate(-upper), -get_rate(upper)};
  };
  const StencilFunction get_growth_stencil = [](const Point&) { return std::array{-3.0, 1.0, 0.0}; };
  for (const StencilFunction& get_stencil : {get_drift_stencil, get_growth_stencil}) {
    const DenseComparison comparison(
        options,
        [&](const Point& point) {
          std::array stencil = get_stencil(point);
          if (point[0] > 127.0 / 128) stencil[2] = 0;
          return stencil;
        },
        get_zero);
    EXPECT_LT(comparison.measure_error(true), 1e-10);
  }
}

std::string solve_constant_line(const MeshOptions& options, double lower, double diagonal, double upper) {
  TestMesh mesh(2, options);
  mesh.simulation.add_tridiagonal_solve("solve", {mesh.add_field(get_zero), 0, lower, diagonal, upper, 1.0});
  return mesh.get_error_message();
}

TEST(LinePivoting, SolvesDominantPeriodicLinesWithASmallMargin) {
  for (const int patch_count : {1, 2, 5}) {
    const MeshOptions options{.root_patches = {patch_count, 1}, .patch_shape = {16, 2}};
    for (const auto& [lower, upper] : {std::pair{1.0, 1.0}, {-1.0, -1.0}, {1.0, -1.0}, {0.1, 1.9}, {-2.0, 0.0}}) {
      EXPECT_EQ(solve_constant_line(options, lower, 2 * (1 + 1e-14), upper), "") << lower << ", " << upper;
    }
  }
}

TEST(LinePivoting, RefusesEverySingularLine) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    const int patch_cells = 2 << seed / 2 % 6, patch_count = 1 + seed % 7;
    const MeshOptions options{.root_patches = {patch_count, 1},
                              .boundaries = {seed % 2 == 0 ? Boundary::kWall : Boundary::kPeriodic},
                              .patch_shape = {patch_cells, 2}};
    // Steady advection and diffusion: a constant solves the homogeneous equations.
    const double large = -1.4 - get_noise({1.0 * seed}), small = std::pow(get_signed_noise({}, seed), 11);
    for (const auto& [lower, upper] : {std::pair{large, small}, {small, large}}) {
      EXPECT_THAT(solve_constant_line(options, lower, -lower - upper, upper), testing::HasSubstr("singular"));
    }
    const int cell_count = patch_cells * patch_count;
    const double eigenvalue = 2 * std::cos(kTwoPi * (seed % (cell_count / 2)) / cell_count);
    EXPECT_THAT(solve_constant_line(options, 1, -eigenvalue, 1), testing::HasSubstr("singular"));
  }
}

// The null vector decays by 2 per cell from the middle of a patch, so the ends of the patches hardly see it.
TEST(LinePivoting, RefusesASingularityInsideAPatch) {
  for (const int patch_cells : {16, 32, 64, 128, 256}) {
    TestMesh mesh(2, {.root_patches = {5, 1}, .patch_shape = {patch_cells, 2}});
    const Field diagonal = mesh.add_field(
        [=](const Point& point) { return int(5 * patch_cells * point[0]) == patch_cells / 2 ? 1 : 2.5; });
    mesh.simulation.add_tridiagonal_solve("solve", {mesh.add_field(get_zero), 0, -1.0, diagonal, -1.0, 1.0});
    EXPECT_THAT(mesh.get_error_message(), testing::HasSubstr("singular")) << patch_cells;
  }
}

}  // namespace
}  // namespace nudge::mesh
