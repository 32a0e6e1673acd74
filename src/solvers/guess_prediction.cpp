#include "solvers/guess_prediction.h"

#include <cmath>

#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

/// Added to the squares of the normalized images, so that dependent ones get no large factors from rounding errors.
constexpr double kRegularization = 1e-14;

/// Inverts a positive definite matrix in place, by Gauss-Jordan elimination.
void invert_matrix(std::vector<std::vector<double>>& matrix) {
  for (std::size_t pivot = 0; pivot < matrix.size(); ++pivot) {
    const double inverse = 1 / std::max(std::exchange(matrix[pivot][pivot], 1), kRegularization);
    for (double& element : matrix[pivot]) element *= inverse;
    for (std::size_t row = 0; row < matrix.size(); ++row) {
      if (row != pivot) add_multiple(-std::exchange(matrix[row][pivot], 0), matrix[pivot], matrix[row].data());
    }
  }
}

}  // namespace

std::vector<double> compute_pair_products(std::span<const double> arrays, std::size_t size, double cell_volume) {
  const std::size_t count = arrays.size() / size;
  std::vector<double> products(count * (count + 1) / 2);
  for (std::size_t start = 0; start < size; start += kStripValueCount) {
    const auto get_strip = [&](std::size_t index) {
      return arrays.subspan(index * size + start, std::min(kStripValueCount, size - start));
    };
    auto product = products.begin();
    for (std::size_t row = 0; row < count; ++row) {
      for (std::size_t column = 0; column <= row; ++column) {
        *product++ += compute_inner_product(get_strip(row), get_strip(column));
      }
    }
  }
  for (double& product : products) product /= cell_volume;
  return products;
}

GuessPrediction::GuessPrediction(std::span<const double> products, std::size_t vector_count) : factors(vector_count) {
  const auto get_product = [&](std::size_t first, std::size_t second) {
    const auto [column, row] = std::minmax(first, second);
    return products[row * (row + 1) / 2 + column];
  };
  const double residual_square = get_product(vector_count, vector_count);
  max_residual_norm = std::sqrt(residual_square);
  std::vector<std::size_t> indices;
  std::vector<double> norms;
  for (std::size_t index = 0; index < vector_count; ++index) {
    if (!std::isnormal(get_product(index, index))) continue;
    indices.push_back(index);
    norms.push_back(std::sqrt(get_product(index, index)));
  }
  std::vector<std::vector<double>> matrix(indices.size());
  std::vector<double> projections;
  for (std::size_t row = 0; row < indices.size(); ++row) {
    for (std::size_t column = 0; column < indices.size(); ++column) {
      matrix[row].push_back(get_product(indices[row], indices[column]) / norms[row] / norms[column]);
    }
    matrix[row][row] += kRegularization;
    projections.push_back(get_product(indices[row], vector_count) / norms[row]);
  }
  std::vector<std::vector<double>> inverse = matrix;
  invert_matrix(inverse);
  std::vector<double> lengths;
  lengths.reserve(inverse.size());
  for (const std::vector<double>& row : inverse) lengths.push_back(compute_inner_product(row, projections));

  double square = residual_square;
  double magnitude = max_residual_norm;
  std::vector<double> benefits(vector_count, -1);
  for (std::size_t row = 0; row < indices.size(); ++row) {
    square += lengths[row] * (compute_inner_product(matrix[row], lengths) - 2 * projections[row]);
    magnitude += std::abs(lengths[row]);
    benefits[indices[row]] = lengths[row] * lengths[row] / inverse[row][row];
  }
  spare_correction_index = std::min_element(benefits.begin() + 1, benefits.end()) - (benefits.begin() + 1);
  square = std::abs(square) + kProductError * magnitude * magnitude;
  if (!(square < residual_square)) return;
  max_residual_norm = std::sqrt(square);
  for (std::size_t row = 0; row < indices.size(); ++row) factors[indices[row]] = lengths[row] / norms[row];
}

}  // namespace nudge::mesh
