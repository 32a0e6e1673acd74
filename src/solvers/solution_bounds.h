// The maximum principle of dominant equations whose off-diagonals have the opposite sign of their diagonal: the
// solution lies within the range of source / row_sum. The interpolation at faces between levels is limited to keep it.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>

namespace nudge::mesh {

/// Starts without equations. Its functions may overflow, so they need a ScopedTrapMask.
struct SolutionBounds {
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  /// For an equation with a positive diagonal. `row_sum` is NaN if it has no maximum principle.
  void add_equation(double row_sum, double source) {
    if (std::isgreater(row_sum, 0.0)) return add_bounds({source / row_sum, source / row_sum});
    if (std::isnan(row_sum) || source < 0) min = -kInfinity;
    if (std::isnan(row_sum) || source > 0) max = kInfinity;
    has_zero_row_sum = 1;
  }
  void add_bounds(const SolutionBounds& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
    has_zero_row_sum |= other.has_zero_row_sum;
  }

  /// Fine cells without a row sum may lie beyond the range of the coarse cells even if the solution is linear. So only
  /// the sign is kept if there are such cells.
  [[nodiscard]] double get_lower() const { return has_zero_row_sum == 0 ? min : min >= 0 ? 0 : -kInfinity; }
  [[nodiscard]] double get_upper() const { return has_zero_row_sum == 0 ? max : max <= 0 ? 0 : kInfinity; }
  [[nodiscard]] bool has_finite_bound() const { return std::isfinite(get_lower()) || std::isfinite(get_upper()); }

  /// The distance to the nearer bound. Negative beyond it.
  [[nodiscard]] double get_margin(double value) const { return std::min(value - get_lower(), get_upper() - value); }

  /// Removes the errors of rounding, or of an iteration, that take `values` beyond the bounds.
  void clamp_values(std::span<double> values) const {
    const double lower = get_lower();
    const double upper = get_upper();
    for (double& value : values) value = std::clamp(value, lower, upper);
  }

  double min = kInfinity;
  double max = -kInfinity;
  std::uint64_t has_zero_row_sum = 0;  ///< Not a bool, since the bounds are sent and must have no padding.
};

inline constexpr SolutionBounds kNoBounds{-SolutionBounds::kInfinity, SolutionBounds::kInfinity};

}  // namespace nudge::mesh
