#include "implicit/growing_modes.h"

#include <algorithm>
#include <cmath>
#include <complex>

namespace nudge::mesh {
namespace {

/// A change below this share of the state, or a direction below this share of the changes, is mostly rounding error.
constexpr double kMinRelativeChange = 1e-13;
constexpr double kMinIndependentShare = 1e-4;
/// Relative to the modulus of a Ritz value. The Newton iteration leaves errors of about 1% in the images.
constexpr double kMaxRitzResidual = 0.2;
constexpr double kMinRealPart = 0.02;

/// `squared_image` is that of the eigenvector of `value`, divided by its squared norm.
double test_ritz_value(std::complex<double> value, double squared_image) {
  const bool is_eigenvalue = squared_image <= (1 + kMaxRitzResidual * kMaxRitzResidual) * std::norm(value);
  return is_eigenvalue && value.real() > kMinRealPart * std::abs(value) ? std::abs(value) : 0;
}

}  // namespace

StageProducts::StageProducts(std::span<const double> sums) { std::ranges::copy(sums.first(kSize), terms_.begin()); }

double StageProducts::get_product(std::size_t row, std::size_t column) const {
  if (row < column) std::swap(row, column);
  return terms_[row * (row + 1) / 2 + column];
}

double StageProducts::estimate_growth() const {
  const double first_square = get_product(0, 0);
  const double min_square = kMinRelativeChange * kMinRelativeChange * terms_.back();
  if (!std::isnormal(first_square) || first_square <= min_square) return 0;
  if (!std::ranges::all_of(terms_, [](double term) { return std::isfinite(term); })) return 0;
  const double overlap = get_product(0, 1) / first_square;
  const double second_square = get_product(1, 1) - overlap * get_product(0, 1);
  if (second_square <= std::max(min_square, kMinIndependentShare * kMinIndependentShare * get_product(1, 1))) {
    return test_ritz_value((get_product(0, 2) + get_product(1, 3)) / (first_square + get_product(1, 1)),
                           (get_product(2, 2) + get_product(3, 3)) / (first_square + get_product(1, 1)));
  }

  // The coefficients of an orthonormal basis. An offset of 2 selects the images.
  const std::array<std::array<double, 2>, 2> basis{
      {{1 / std::sqrt(first_square), 0}, {-overlap / std::sqrt(second_square), 1 / std::sqrt(second_square)}}};
  const auto compute_element = [&](std::size_t row, std::size_t column, std::size_t row_offset) {
    double sum = 0;
    for (const std::size_t left : {0, 1}) {
      for (const std::size_t right : {0, 1})
        sum += basis[row][left] * get_product(row_offset + left, 2 + right) * basis[column][right];
    }
    return sum;
  };
  const double a = compute_element(0, 0, 0), b = compute_element(0, 1, 0), c = compute_element(1, 0, 0),
               d = compute_element(1, 1, 0);
  const std::complex<double> root = std::sqrt(std::complex(0.25 * (a - d) * (a - d) + b * c));
  double growth = 0;
  for (const std::complex<double> value : {0.5 * (a + d) + root, 0.5 * (a + d) - root}) {
    // Either row of the singular matrix gives the eigenvector.
    const bool uses_first_row = std::norm(value - a) + b * b > std::norm(value - d) + c * c;
    const std::complex<double> x = uses_first_row ? b : value - d, y = uses_first_row ? value - a : c;
    const double squared_norm = std::norm(x) + std::norm(y);
    if (squared_norm == 0) continue;
    const double squared_image = std::norm(x) * compute_element(0, 0, 2) + std::norm(y) * compute_element(1, 1, 2) +
                                 2 * (std::conj(x) * y).real() * compute_element(0, 1, 2);
    growth = std::max(growth, test_ritz_value(value, squared_image / squared_norm));
  }
  return growth;
}

}  // namespace nudge::mesh
