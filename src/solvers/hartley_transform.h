// The orthonormal discrete Hartley transform, which is its own inverse. Modes k and cell_count - k are real
// combinations of the cosine and the sine with k periods.
//
// It is not a library's, because those choose their arithmetic by the processor, which changes the bits.
#pragma once

#include <span>
#include <vector>

#include "solvers/grid.h"

namespace nudge::mesh {

class HartleyTransform {
 public:
  /// `cell_count` is even. The cost per value is proportional to the sum of its prime factors.
  explicit HartleyTransform(int cell_count);

  /// Transforms each line along `axis`. The arrays have equal extents and any strides, and may be the same.
  void transform_lines(int axis, const ConstArray& input, const MutableArray& output) const {
    process_lines(axis, input, {}, output);
  }
  /// Multiplies the waves with k periods in each line by factors[k], for k up to cell_count / 2.
  void scale_modes(int axis, const ConstArray& input, std::span<const double> factors,
                   const MutableArray& output) const {
    process_lines(axis, input, factors, output);
  }

  /// For the Fourier transform of the cell_count / 2 complex numbers that pairs of adjacent values form.
  struct Plan {
    std::vector<int> radices;
    std::vector<int> positions;                 ///< Of each mode after the butterflies.
    std::vector<std::array<double, 2>> angles;  ///< The cosine and sine of 2 pi k / cell_count.
  };

 private:
  void process_lines(int axis, const ConstArray& input, std::span<const double> factors,
                     const MutableArray& output) const;

  Plan plan_;
};

}  // namespace nudge::mesh
