#include "solvers/line_records.h"

#include <fmt/format.h>

#include <cmath>

#include "nudge/core.h"

namespace nudge::mesh {

void throw_pivot_error(std::string_view name, double pivot, double magnitude) {
  throw Error(fmt::format(
      "'{}' has a line that is singular within rounding: a pivot is {:g} where the coefficients are about {:g}; make "
      "its equations strictly diagonally dominant, such as by a positive a, or fix the value at a wall",
      name, pivot, magnitude));
}

void check_condition_probe(std::string_view name, double probe) {
  // The probe of a line that is singular but for rounding is about 1e16 / sqrt(cell count).
  constexpr double kMaxConditionNumber = 1e12;
  if (std::abs(probe) <= kMaxConditionNumber) return;
  throw Error(fmt::format(
      "'{}' has a line that is singular within rounding: its condition number is at least {:.1e}, and the limit is "
      "{:g}; change the diagonal, or the wall function of the solution, so that the line has one solution",
      name, std::isnan(probe) ? std::numeric_limits<double>::infinity() : std::abs(probe), kMaxConditionNumber));
}

}  // namespace nudge::mesh
