// Gaussian elimination without pivoting of the first and last cell of each line of each patch.
//
// Where a line meets a finer patch, it branches. All branches rejoin or end at a wall, so eliminating the cells from
// the finest level to the coarsest never gives a cell more than two neighbors, and takes linear time.
#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "solvers/line_records.h"

namespace nudge::mesh {

/// A stiff equation's diagonal rounds away its row sum, which alone determines the mean of a closed line. So the row
/// sums are eliminated like the sources, and give each pivot a second time, as a sum of terms of one sign. That holds
/// for dominant diagonals whose off-diagonals have the opposite sign; other equations have a quiet NaN as their row
/// sum. Returns `diagonal_pivot` unless it is inaccurate, so that well-conditioned solves keep their digests.
[[nodiscard]] inline double select_pivot(double diagonal_pivot, double row_sum_pivot) {
  constexpr double kPivotTolerance = 1e-11;
  const double error = std::abs(diagonal_pivot - row_sum_pivot);
  return std::isgreater(error, kPivotTolerance * std::abs(row_sum_pivot)) ? row_sum_pivot : diagonal_pivot;
}

/// The magnitude that an eliminated cell adds to an equation in which its coefficient is 1. `near` and `far` are its
/// coefficients, divided by its pivot, of that equation's cell and of its other neighbor. The last pivot of a singular
/// line has the rounding errors of all its cells, so its own terms do not bound it. `far` counts only in a dominant
/// row, since factors above 1 would grow exponentially along a well-conditioned line.
[[nodiscard]] inline double propagate_magnitude(double magnitude, double inverse_pivot, double near, double far) {
  constexpr double kDominanceTolerance = 1e-9;
  const double ratio = magnitude * std::abs(inverse_pivot);
  const double off_diagonal_sum = std::abs(near) + std::abs(far);
  const bool is_dominant = off_diagonal_sum <= 1 + kDominanceTolerance + kMinRelativePivot * ratio;
  return ratio * (is_dominant ? std::min(off_diagonal_sum, std::max(1.0, std::abs(near))) : std::abs(near));
}

inline constexpr int kNoCell = -1;

struct ReducedNeighbor {
  int cell = kNoCell;  ///< Unset for finer cells, until they are eliminated.
  double coefficient = 0;
  double reverse_coefficient = 0;  ///< Of this cell in the neighbor's equation.
};

struct ReducedCell {
  int level = 0;
  double diagonal = 0;  ///< The inverse of its pivot after the elimination.
  double magnitude = 0;
  double row_sum = 0;
  std::array<ReducedNeighbor, 2> neighbors;  ///< Lower and upper.
};

struct LineElimination {
  /// Calls function(cell_index) in the order of elimination.
  template <typename Function>
  void for_each_cell(Function function) const {
    for (const int start : patch_starts) {
      for (int cell = start; cell < start + 2 * line_count; ++cell) function(cell);
    }
  }
  /// The cell at the other end of the same line of the same patch.
  [[nodiscard]] int get_other_end(int cell) const { return cell + (cell / line_count % 2 == 0 ? 1 : -1) * line_count; }

  /// The caller must mask the traps, and test the pivots.
  void eliminate_cells();
  /// Turns the sources in `values` into the solution.
  void substitute_values(std::span<double> values) const;

  int line_count = 0;             ///< Of one patch.
  std::vector<int> patch_starts;  ///< The first cell of each patch, from the finest level to the coarsest.
  std::vector<ReducedCell> cells;
};

/// A face between levels. Its fine cell is coupled to the coarse cell's value plus an interpolation term.
struct BranchFace {
  int coarse_cell = 0;
  int fine_cell = 0;
  double coarse_conductance = 0;
  double fine_conductance = 0;
  int side = 0;  ///< Of the coarse cell: 0 is lower, 1 is upper.
};

/// The term conductance * (u(cell) - u(other_cell)) in the equation of `cell`. Both cells have the same level.
struct CellCoupling {
  int cell = 0;
  int other_cell = 0;
  double conductance = 0;
};

}  // namespace nudge::mesh
