// Four doubles that are processed together, for the loops that the compiler does not vectorize well by itself. Each
// lane is rounded like a scalar, so results do not depend on the processor. Use them in functions with
// NUDGE_VECTOR_LOOPS.
#pragma once

#include <cstddef>
#include <cstring>

#include "mesh/vector_loops.h"

namespace nudge::mesh {

inline constexpr std::ptrdiff_t kLaneCount = 4;
using Lanes [[gnu::vector_size(kLaneCount * sizeof(double))]] = double;

// Vectors are passed by reference, since their calling convention depends on the instruction set.

[[gnu::always_inline]] inline void load_lanes(const double* values, Lanes& lanes) {
  std::memcpy(&lanes, values, sizeof(lanes));
}
[[gnu::always_inline]] inline void store_lanes(const Lanes& lanes, double* values) {
  std::memcpy(values, &lanes, sizeof(lanes));
}

/// Loads the even (`Parity` 0) or the odd elements of 2 * kLaneCount values, in the order that is cheapest to gather.
template <int Parity>
[[gnu::always_inline]] inline void load_alternate_lanes(const double* values, Lanes& lanes) {
  Lanes lower, upper;
  load_lanes(values, lower);
  load_lanes(values + kLaneCount, upper);
  lanes = __builtin_shufflevector(lower, upper, Parity, 4 + Parity, 2 + Parity, 6 + Parity);
}
/// The inverse of load_alternate_lanes.
[[gnu::always_inline]] inline void store_alternate_lanes(const Lanes& even, const Lanes& odd, double* values) {
  store_lanes(__builtin_shufflevector(even, odd, 0, 4, 2, 6), values);
  store_lanes(__builtin_shufflevector(even, odd, 1, 5, 3, 7), values + kLaneCount);
}

/// Copies a square of kLaneCount rows, which are the given strides apart, and exchanges its rows and columns.
[[gnu::always_inline]] inline void transpose_square(const double* input, std::ptrdiff_t input_stride, double* output,
                                                    std::ptrdiff_t output_stride) {
  Lanes a, b, c, d;
  load_lanes(input, a);
  load_lanes(input + input_stride, b);
  load_lanes(input + 2 * input_stride, c);
  load_lanes(input + 3 * input_stride, d);
  const Lanes even_ab = __builtin_shufflevector(a, b, 0, 4, 2, 6), odd_ab = __builtin_shufflevector(a, b, 1, 5, 3, 7);
  const Lanes even_cd = __builtin_shufflevector(c, d, 0, 4, 2, 6), odd_cd = __builtin_shufflevector(c, d, 1, 5, 3, 7);
  store_lanes(__builtin_shufflevector(even_ab, even_cd, 0, 1, 4, 5), output);
  store_lanes(__builtin_shufflevector(odd_ab, odd_cd, 0, 1, 4, 5), output + output_stride);
  store_lanes(__builtin_shufflevector(even_ab, even_cd, 2, 3, 6, 7), output + 2 * output_stride);
  store_lanes(__builtin_shufflevector(odd_ab, odd_cd, 2, 3, 6, 7), output + 3 * output_stride);
}

}  // namespace nudge::mesh
