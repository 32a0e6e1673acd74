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
/// The other components must miss this share of the standard deviation of an uncorrelated one.
constexpr double kMinUncorrelatedResidual = 0.3;
/// A term that is smaller than this many times the residual of a relation could be a part of it.
constexpr double kMinDeviationOfResidual = 100;

struct VaryingComponent {
  int index;
  double max_residual;       ///< Of a relation, in the component's own unit.
  double rounding_error;     ///< In units of max_residual.
  double squared_deviation;  ///< Summed over the cells, in units of max_residual.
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

/// By row of `deviations`: the squared residual of its best fit by the other rows. Empty if the rows have a relation,
/// which is a combination whose root mean square is below 1.
std::vector<double> compute_squared_residuals(std::span<const double> deviations, std::size_t cell_count) {
  const std::size_t size = deviations.size() / cell_count;
  thread_local std::vector<double> matrix;
  matrix.resize(size * size);
  for (std::size_t row = 0; row < size; ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      matrix[row * size + column] = matrix[column * size + row] =
          compute_inner_product(&deviations[row * cell_count], &deviations[column * cell_count], cell_count);
    }
    matrix[row * size + row] -= static_cast<double>(cell_count);
  }
  if (!invert_positive_matrix(matrix, size)) return {};
  std::vector<double> residuals(size);
  for (std::size_t row = 0; row < size; ++row) residuals[row] = 1 / matrix[row * size + row];
  return residuals;
}

/// The same residuals for rows that have a relation. A component can have a small weight in it, which a Gram matrix
/// would lose to rounding. So this orthogonalizes the rows, each extended by its rounding error in a column of its own.
std::vector<double> compute_related_residuals(std::span<const double> deviations, std::size_t cell_count,
                                              std::span<const VaryingComponent> components) {
  const std::size_t size = components.size(), row_size = cell_count + size;
  const auto get_extension = [&](std::size_t row) {
    return components[row].rounding_error * std::sqrt(static_cast<double>(cell_count));
  };
  thread_local std::vector<double> basis;
  basis.assign(size * row_size, 0);
  std::vector<double> residuals(size);
  for (std::size_t row = 0; row < size; ++row) {
    const std::span<double> values = std::span(basis).subspan(row * row_size, row_size);
    std::ranges::copy(deviations.subspan(row * cell_count, cell_count), values.begin());
    values[cell_count + row] = get_extension(row);
    for (std::size_t previous = 0; previous < row; ++previous) {
      const double* direction = &basis[previous * row_size];
      const double projection = compute_inner_product(values.data(), direction, row_size);
      for (std::size_t column = 0; column < row_size; ++column) values[column] -= projection * direction[column];
    }
    const double norm = std::sqrt(compute_inner_product(values.data(), values.data(), row_size));
    for (double& value : values) value /= norm;
    // The extensions hold the inverse of the triangular factor, which gives the diagonal of the inverse Gram matrix.
    for (std::size_t column = 0; column <= row; ++column)
      residuals[column] += values[cell_count + column] * values[cell_count + column];
  }
  for (std::size_t row = 0; row < size; ++row)
    residuals[row] = get_extension(row) * get_extension(row) / residuals[row];
  return residuals;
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
    components.push_back({component, unit * magnitude, kMaxConstantVariation / unit,
                          compute_inner_product(row.data(), row.data(), cell_count)});
    if (components.size() == cell_count) return traits;
  }
  // The others may vary beside the box, so a single component shows nothing.
  if (components.size() < 2) return traits;
  const auto tolerance = static_cast<double>(cell_count);
  std::vector<double> residuals = compute_squared_residuals(deviations, cell_count);
  const bool has_relation = residuals.empty();
  if (has_relation) residuals = compute_related_residuals(deviations, cell_count, components);
  double max_relation_residual = 0;
  for (std::size_t row = 0; row < residuals.size(); ++row) {
    const auto [index, max_residual, rounding_error, squared_deviation] = components[row];
    const double min_residual = kMinUncorrelatedResidual * kMinUncorrelatedResidual * squared_deviation;
    // A component that hardly varies is a relation by itself.
    traits[index].is_uncorrelated =
        residuals[row] > min_residual + (has_relation ? kMinDeviationOfResidual * tolerance : 0);
    if (has_relation && !traits[index].is_uncorrelated)
      max_relation_residual = std::max(max_relation_residual, max_residual);
  }
  for (const auto [index, max_residual, rounding_error, squared_deviation] : components) {
    const double deviation = max_residual * std::sqrt(squared_deviation / tolerance);
    if (deviation < kMinDeviationOfResidual * max_relation_residual) traits[index].is_uncorrelated = false;
    traits[index].is_unrelated = traits[index].is_uncorrelated || !has_relation;
  }
  return traits;
}

}  // namespace nudge::mesh
