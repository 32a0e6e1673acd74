// The arrays in which a worker gives kernels a field together with its ghost cells.
#pragma once

#include <span>

#include "mesh/transfer.h"

namespace nudge::mesh {

inline constexpr int kCacheLineValueCount = 8;

/// The number of values before `value` in its cache line.
[[nodiscard]] inline std::size_t get_cache_line_offset(const double* value) {
  return reinterpret_cast<std::uintptr_t>(value) / sizeof(double) % kCacheLineValueCount;
}
/// Returns the start of the cache line of `value`.
[[nodiscard]] inline double* align_down(double* value) { return value - get_cache_line_offset(value); }

enum class ArrayLayout : std::uint8_t {
  kAlignedRows,  ///< Each row's first cell starts a cache line.
  kDense,        ///< As a Fortran array.
};

/// Returns an array of this thread for `field` that is none of `in_use`. Fields of one shape share it, so it stays in
/// the cache. Ghost cells that are never filled, and the margins, hold NaNs.
[[nodiscard]] OutputView acquire_padded_array(const FieldSpec& field, ArrayLayout layout,
                                              std::span<const InputView> in_use);
/// At the end of a task. If this thread's arrays are large, any thread may acquire them from now on.
void release_padded_arrays();

}  // namespace nudge::mesh
