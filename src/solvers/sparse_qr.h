// The QR factorization of a square sparse matrix by Givens rotations. The columns are eliminated in the order of their
// indexes, which the caller chooses so that the rows stay short.
#pragma once

#include <array>
#include <vector>

#include "solvers/givens_rotation.h"

namespace nudge::mesh {

/// One unknown of the condition probe: the solution of R probe = (+-1, +-1, ...), with each sign chosen to enlarge it.
/// If all equations are scaled to about 1, its largest element estimates the condition number from below. `known_terms`
/// is the sum of the row's other terms. The result is never 0.
[[nodiscard]] inline double extend_condition_probe(double pivot, double known_terms) {
  return -(known_terms + std::copysign(1.0, known_terms)) / pivot;
}

class SparseQr {
 public:
  struct Entry {
    int column = 0;
    double value = 0;
  };
  using Row = std::vector<Entry>;

  SparseQr() = default;
  /// The entries of a row may have any order, and those of one column are added. Requires masked traps.
  explicit SparseQr(std::vector<Row> rows);

  /// `sources` is indexed by row, and the result by column.
  [[nodiscard]] std::vector<double> compute_solution(std::vector<double> sources) const;
  /// By column. Not finite if a pivot is 0.
  [[nodiscard]] std::vector<double> compute_condition_probe() const;

 private:
  struct RowRotation {
    int pivot_row = 0;
    int other_row = 0;
    GivensRotation rotation;
  };

  /// Removes the first entry of `other_row`, whose column is that of the first entry of `pivot_row`.
  void rotate_rows(int pivot_row, int other_row, std::array<Row, 2>& buffers);
  template <typename Function>
  [[nodiscard]] std::vector<double> substitute_backward(Function compute_unknown) const;

  std::vector<Row> rows_;
  std::vector<int> pivot_rows_;  ///< By column.
  std::vector<RowRotation> rotations_;
};

}  // namespace nudge::mesh
