#include "solvers/gmres.h"

#include <cmath>

#include "solvers/givens_rotation.h"
#include "solvers/krylov.h"

namespace nudge::mesh {
namespace {

constexpr std::size_t kMaxBasisSize = 30;
constexpr int kMaxPassCount = 4;
/// A pass ends at this reduction of the preconditioned residual, before rounding errors dominate its basis.
constexpr double kPassReduction = 1e-7;
/// No further pass starts after this reduction of the residual.
constexpr double kResidualReduction = 1e-3;

/// Divides `values` by their Euclidean norm, whose square need not be representable, and returns it.
double normalize_vector(std::span<double> values) {
  double magnitude = 0;
  for (const double value : values) magnitude = std::max(magnitude, std::abs(value));
  if (magnitude == 0) return 0;
  for (double& value : values) value /= magnitude;
  const double norm = std::sqrt(compute_inner_product(values, values));
  for (double& value : values) value /= norm;
  return magnitude * norm;
}

/// Adds to `solution` the vector of the Krylov space of `residual` that minimizes |residual - apply_map(vector)|.
void run_gmres_pass(const LinearMap& apply_map, std::vector<double> residual, std::span<double> solution) {
  const double initial_norm = normalize_vector(residual);
  std::vector<std::vector<double>> basis;
  basis.push_back(std::move(residual));
  std::vector<std::vector<double>> columns;  // Of the Hessenberg matrix, rotated to upper triangular form.
  std::vector<GivensRotation> rotations;
  std::vector<double> right_side{initial_norm};
  while (columns.size() < kMaxBasisSize && std::abs(right_side.back()) > kPassReduction * initial_norm) {
    std::vector<double> image = apply_map(basis.back());
    std::vector<double> column;
    for (const std::vector<double>& vector : basis) {
      column.push_back(compute_inner_product(image, vector));
      add_multiple(-column.back(), vector, image.data());
    }
    for (std::size_t row = 0; row < rotations.size(); ++row) rotations[row].rotate_pair(column[row], column[row + 1]);
    const double subdiagonal = normalize_vector(image);
    const double diagonal = std::sqrt(column.back() * column.back() + subdiagonal * subdiagonal);
    if (diagonal == 0) break;
    rotations.push_back({column.back() / diagonal, subdiagonal / diagonal});
    column.back() = diagonal;
    right_side.push_back(0);
    rotations.back().rotate_pair(right_side[columns.size()], right_side.back());
    columns.push_back(std::move(column));
    basis.push_back(std::move(image));
  }
  for (std::size_t index = columns.size(); index-- > 0;) {
    const double coefficient = right_side[index] / columns[index][index];
    add_multiple(-coefficient, columns[index], right_side.data());
    add_multiple(coefficient, basis[index], solution.data());
  }
}

}  // namespace

std::vector<double> solve_with_gmres(const LinearMap& apply_operator, const LinearMap& apply_preconditioner,
                                     std::span<const double> sources) {
  const auto apply_map = [&](std::span<const double> values) { return apply_preconditioner(apply_operator(values)); };
  const double target_square = kResidualReduction * kResidualReduction * compute_inner_product(sources, sources);
  std::vector<double> solution(sources.size());
  std::vector<double> residual(sources.begin(), sources.end());
  for (int pass = 0; pass < kMaxPassCount && compute_inner_product(residual, residual) > target_square; ++pass) {
    run_gmres_pass(apply_map, apply_preconditioner(residual), solution);
    std::ranges::transform(sources, apply_operator(solution), residual.begin(), std::minus{});
  }
  return solution;
}

}  // namespace nudge::mesh
