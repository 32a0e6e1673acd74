// What a patch and the root of a line solve send each other.
//
// The record of an elliptic solve is its ConductingEnds. That of a tridiagonal solve has the patch's links, its level,
// the LineEnds of its lower and then its upper side, its RotatedLines, and the volume_weight of the face beyond each
// LineEnd, if there is one. A reply has the value of each LineEnd's cell. If the root has rotated any line, it has
// kRotatedReplyPartCount such parts: the values of those cells and of the ghost cells beyond them, and then the
// condition probe of both, which is 0 in lines that were eliminated.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>

namespace nudge::mesh {

inline constexpr int kRotatedReplyPartCount = 4;

/// A pivot that is a smaller part of the terms that it is computed from may be their rounding error.
inline constexpr double kMinRelativePivot = 16 * std::numeric_limits<double>::epsilon();

/// diagonal u + inner u_other_end + outer (u - u_beyond) = source. `outer` is 0 at a wall.
struct LineEnd {
  double diagonal = 0;
  double inner = 0;
  double outer = 0;
  double source = 0;
  double magnitude = 0;  ///< Of the terms whose rounding errors `diagonal` has, including those of the inner cells.
  double row_sum = 0;    ///< diagonal + inner, as select_pivot needs it.
};

/// An equation in the ends of a patch's line: its first and last cell, and then the ghost cells beyond them.
struct EndEquation {
  std::array<double, 4> coefficients{};
  double source = 0;
};

/// A patch's part of a line that is not diagonally dominant there. Only the root sees whether the whole line can be
/// eliminated without pivoting, so it gets both forms.
struct RotatedLine {
  std::int64_t index = 0;
  std::array<EndEquation, 2> equations;  ///< What Givens rotations leave of the patch's equations.
  /// By end, for the comparison matrix, whose diagonal is |diagonal| less its rounding error and whose off-diagonals
  /// are -|lower| and -|upper|: the reduced diagonal and |inner|. Both are 0 unless all its pivots are positive, and
  /// the LineEnds then have no meaning.
  std::array<double, 2> comparison_diagonals{};
  std::array<double, 2> comparison_inners{};
};

[[noreturn]] void throw_pivot_error(std::string_view name, double pivot, double magnitude);

/// Throws Error that names the operation if `probe`, an element of the condition probe, shows a singular line.
void check_condition_probe(std::string_view name, double probe);

}  // namespace nudge::mesh
