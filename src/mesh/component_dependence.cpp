#include "mesh/component_dependence.h"

#include <numeric>

namespace nudge::mesh {
namespace {

/// A component that varies by less than this share of its magnitude is constant.
constexpr double kMaxConstantVariation = 1e-13;
/// A relation still counts with residuals of these shares of each component. Without the share of the magnitude, the
/// rounding errors of a nearly uniform region would hide a relation, and its error would grow in each regrid.
constexpr double kMaxResidualOfVariation = 1e-4;
constexpr double kMaxResidualOfMagnitude = 1e-6;

/// By Gaussian elimination. `matrix` is the lower triangle of a square array.
bool is_positive_definite(std::span<double> matrix, std::size_t size) {
  for (std::size_t pivot = 0; pivot < size; ++pivot) {
    if (!(matrix[pivot * size + pivot] > 0)) return false;
    for (std::size_t row = pivot + 1; row < size; ++row) {
      const double factor = matrix[row * size + pivot] / matrix[pivot * size + pivot];
      for (std::size_t column = pivot + 1; column <= row; ++column)
        matrix[row * size + column] -= factor * matrix[column * size + pivot];
    }
  }
  return true;
}

}  // namespace

bool can_have_relation(int component_count, const InputView& values, const Box& box) {
  thread_local std::vector<double> differences, matrix;
  const std::size_t cell_count = box.count_indices();
  differences.clear();
  for (int component = 0; component < component_count; ++component) {
    const double first = *values.get_address(box.lower, component);
    double magnitude = 0, variation = 0;
    bool is_finite = true;
    box.for_each_index([&](const Index& cell) {
      const double value = *values.get_address(cell, component);
      is_finite = is_finite && std::isfinite(value);
      if (!is_finite) return;
      magnitude = std::max(magnitude, std::abs(value));
      variation = std::max(variation, std::abs(differences.emplace_back(value - first)));
    });
    if (!is_finite) return true;
    if (variation <= kMaxConstantVariation * magnitude) {
      differences.resize(differences.size() - cell_count);
      continue;
    }
    // In units of the largest residual.
    for (double& difference : std::span(differences).last(cell_count))
      difference =
          difference / magnitude / (kMaxResidualOfVariation * (variation / magnitude) + kMaxResidualOfMagnitude);
  }
  const std::size_t size = differences.size() / cell_count;
  matrix.assign(size * size, 0.0);
  for (std::size_t row = 0; row < size; ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      const double* left = &differences[row * cell_count];
      matrix[row * size + column] = std::inner_product(left, left + cell_count, &differences[column * cell_count], 0.0);
    }
    matrix[row * size + row] -= static_cast<double>(cell_count);
  }
  // The others may vary beside the box, so a single component shows nothing.
  return size < 2 || !is_positive_definite(matrix, size);
}

}  // namespace nudge::mesh
