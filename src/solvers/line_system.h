// The reduced system of a line solve, on the root of a gather tree: the first and last cell of each line of each patch.
//
// Where a line meets a finer patch, it branches. All branches rejoin or end at a wall, so eliminating the cells from
// the finest level to the coarsest never gives a cell more than two neighbors, and takes linear time.
#pragma once

#include <cmath>
#include <string_view>

#include "solvers/interfaces.h"

namespace nudge::mesh {

/// diagonal u + inner u_other_end + outer (u - u_beyond) = source. `outer` is 0 at a wall.
struct LineEnd {
  double diagonal = 0;
  double inner = 0;
  double outer = 0;
  double source = 0;
  double magnitude = 0;  ///< Of the terms whose rounding errors `diagonal` has, including those of the inner cells.
  double row_sum = 0;    ///< diagonal + inner, as select_pivot needs it.
};

/// Where u_beyond lies.
enum class OuterCoupling : std::uint8_t {
  kToFace,   ///< On the patch's side, through which the flux is continuous.
  kToGhost,  ///< In the ghost cell, which is interpolated linearly.
};

[[noreturn]] void throw_pivot_error(std::string_view name, double pivot, double magnitude);

/// Returns 1 / pivot. Throws Error that names the operation if `pivot` is rounding error of terms of size `magnitude`.
[[nodiscard]] inline double invert_pivot(std::string_view name, double pivot, double magnitude) {
  if (std::abs(pivot) > 16 * std::numeric_limits<double>::epsilon() * magnitude) return 1 / pivot;
  throw_pivot_error(name, pivot, magnitude);
}

[[noreturn]] void throw_growth_error(std::string_view name, double term, double row_norm);

/// Throws Error that names the operation if `term`, which an elimination subtracts from a diagonal, rounds away over 10
/// digits of an equation whose absolute coefficients sum to `row_norm`. Dominant diagonals have no such growth.
inline void check_element_growth(std::string_view name, double term, double row_norm) {
  constexpr double kMaxElementGrowth = 1e10;
  if (std::abs(term) * (1 / kMaxElementGrowth) > row_norm) throw_growth_error(name, term, row_norm);
}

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
  const bool is_dominant =
      off_diagonal_sum <= 1 + kDominanceTolerance + 16 * std::numeric_limits<double>::epsilon() * ratio;
  return ratio * (is_dominant ? std::min(off_diagonal_sum, std::max(1.0, std::abs(near))) : std::abs(near));
}

/// A record has its patch's links, its level, and the LineEnds of its lower and then its upper side. Returns the values
/// of those cells, for one record after another.
[[nodiscard]] std::vector<double> solve_line_system(std::string_view name, const Topology& topology,
                                                    const PatchGrid& grid, OuterCoupling coupling,
                                                    std::span<const GatheredRecord> records);

}  // namespace nudge::mesh
