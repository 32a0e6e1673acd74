#include "mesh/component_dependence.h"

#include <numeric>

#include "mesh/value_range.h"

namespace nudge::mesh {
namespace {

/// A component that varies by less than this share of its magnitude is constant.
constexpr double kMaxConstantVariation = 1e-13;
/// A relation still counts with residuals of these shares of each component. Without the share of the magnitude, the
/// rounding errors of a nearly uniform region would hide a relation, and its error would grow in each regrid.
constexpr double kMaxResidualOfVariation = 1e-4;
constexpr double kMaxResidualOfMagnitude = 1e-6;
/// A component of one sign can be a partial density, to which the momentum and the energy are nearly proportional. So
/// the others must miss this share of its standard deviation.
constexpr double kMinResidualOfDensity = 0.3;

struct VaryingComponent {
  int index;
  double min_squared_residual;  ///< Summed over the cells.
};

/// Inverts a square array by Gauss-Jordan elimination. Returns false unless it is positive definite.
bool invert_positive_matrix(std::span<double> matrix, std::size_t size) {
  for (std::size_t pivot = 0; pivot < size; ++pivot) {
    const std::span<double> pivot_row = matrix.subspan(pivot * size, size);
    const double diagonal = std::exchange(pivot_row[pivot], 1);
    if (!(diagonal > 0)) return false;
    for (double& value : pivot_row) value /= diagonal;
    for (std::size_t row = 0; row < size; ++row) {
      if (row == pivot) continue;
      const double factor = std::exchange(matrix[row * size + pivot], 0);
      for (std::size_t column = 0; column < size; ++column) matrix[row * size + column] -= factor * pivot_row[column];
    }
  }
  return true;
}

double compute_inner_product(const double* left, const double* right, std::size_t size) {
  return std::inner_product(left, left + size, right, 0.0);
}

}  // namespace

std::vector<ComponentTraits> classify_components(int component_count, const InputView& values, const Box& box) {
  std::vector<ComponentTraits> traits(component_count);
  const std::size_t cell_count = box.count_indices();
  // The deviations from the mean, in units of the largest residual of a relation.
  thread_local std::vector<double> deviations;
  thread_local std::vector<VaryingComponent> components;
  deviations.clear();
  components.clear();
  for (int component = 0; component < component_count; ++component) {
    box.for_each_index([&](const Index& cell) { deviations.push_back(*values.get_address(cell, component)); });
    const std::span<double> row = std::span(deviations).last(cell_count);
    if (!std::ranges::all_of(row, [](double value) { return std::isfinite(value); })) return traits;
    ValueRange range(row.front());
    for (const double value : row) range.include_value(value);
    const double magnitude = range.get_magnitude();
    const double variation = magnitude > 0 ? range.max_value / magnitude - range.min_value / magnitude : 0;
    if (variation <= kMaxConstantVariation) {
      deviations.resize(deviations.size() - cell_count);
      continue;
    }
    const double unit = kMaxResidualOfVariation * variation + kMaxResidualOfMagnitude;
    for (double& value : row) value = value / magnitude / unit;
    const double mean = std::accumulate(row.begin(), row.end(), 0.0) / static_cast<double>(cell_count);
    for (double& value : row) value -= mean;
    traits[component].changes_sign = range.min_value < 0 && range.max_value > 0;
    const double share = traits[component].changes_sign ? 0 : kMinResidualOfDensity;
    components.push_back({component, share * share * compute_inner_product(row.data(), row.data(), cell_count)});
    if (components.size() == cell_count) return traits;
  }
  const std::size_t size = components.size();
  // The others may vary beside the box, so a single component shows nothing.
  if (size < 2) return traits;
  thread_local std::vector<double> matrix;
  matrix.resize(size * size);
  for (std::size_t row = 0; row < size; ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      matrix[row * size + column] = matrix[column * size + row] =
          compute_inner_product(&deviations[row * cell_count], &deviations[column * cell_count], cell_count);
    }
    matrix[row * size + row] -= static_cast<double>(cell_count);
  }
  if (!invert_positive_matrix(matrix, size)) return traits;
  // A diagonal element of the inverse is 1 over the squared residual of the best fit by the other components.
  for (std::size_t row = 0; row < size; ++row)
    traits[components[row].index].is_independent = components[row].min_squared_residual * matrix[row * size + row] < 1;
  return traits;
}

}  // namespace nudge::mesh
