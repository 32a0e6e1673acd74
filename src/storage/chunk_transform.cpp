#include "storage/chunk_transform.h"

#include <algorithm>
#include <array>
#include <utility>

#include "storage/word_vector.h"

namespace nudge {
namespace {

constexpr std::size_t kAxisCount = 3;

/// Subtracts from the word or the vector at `word`, or adds to it, its extrapolation from the `Order` previous layers.
template <int Order, bool IsInverse, bool IsVector>
[[gnu::always_inline]] inline void apply_prediction(std::uint64_t* word, std::size_t stride) {
  const std::uint64_t* const previous = word - stride;
  const std::uint64_t* const earlier = word - Order * stride;
  if constexpr (IsVector) {
    WordVector prediction = reinterpret_cast<const StoredVector*>(previous)->words;
    if constexpr (Order == 2) prediction += prediction - reinterpret_cast<const StoredVector*>(earlier)->words;
    reinterpret_cast<StoredVector*>(word)->words += IsInverse ? prediction : -prediction;
  } else {
    const std::uint64_t prediction = Order == 2 ? 2 * *previous - *earlier : *previous;
    *word += IsInverse ? prediction : -prediction;
  }
}

/// Descends, so that each prediction reads unchanged words.
template <int Order>
[[gnu::always_inline]] inline void subtract_predictions(const std::uint64_t* begin, std::uint64_t* end,
                                                        std::size_t stride) {
#pragma GCC unroll 4
  for (std::size_t count = (end - begin) / kVectorWordCount; count > 0; --count)
    apply_prediction<Order, false, true>(end -= kVectorWordCount, stride);
  while (end > begin) apply_prediction<Order, false, false>(--end, stride);
}

/// Ascends, so that each prediction reads restored words.
template <int Order>
[[gnu::always_inline]] inline void add_predictions(std::uint64_t* begin, const std::uint64_t* end, std::size_t stride) {
  const std::size_t vector_count = stride < kVectorWordCount ? 0 : (end - begin) / kVectorWordCount;
#pragma GCC unroll 4
  for (std::size_t count = vector_count; count > 0; --count, begin += kVectorWordCount)
    apply_prediction<Order, true, true>(begin, stride);
  while (begin < end) apply_prediction<Order, true, false>(begin++, stride);
}

/// The inverse at a stride of 1, where each word depends on its neighbor.
template <int Order>
[[gnu::always_inline]] inline void accumulate_row(std::span<std::uint64_t> row) {
  std::uint64_t value = row.front();
  std::uint64_t slope = 0;
#pragma GCC unroll 4
  for (std::uint64_t& word : row.subspan(1)) {
    slope = Order == 2 ? slope + word : word;
    word = value += slope;
  }
}

/// The first layer of `stride` words stays as it is, and the second gets first differences. The words are visited in
/// memory order: a line across planes would map to few sets of the L1 cache.
template <int Order, bool IsInverse>
[[gnu::always_inline]] inline void transform_run(std::span<std::uint64_t> run, std::size_t stride) {
  std::uint64_t* const second_layer = run.data() + std::min(stride, run.size());
  std::uint64_t* const third_layer = run.data() + std::min(2 * stride, run.size());
  std::uint64_t* const end = run.data() + run.size();
  if constexpr (!IsInverse) {
    subtract_predictions<Order>(third_layer, end, stride);
    subtract_predictions<1>(second_layer, third_layer, stride);
  } else if (stride == 1) {
    accumulate_row<Order>(run);
  } else {
    add_predictions<1>(second_layer, third_layer, stride);
    add_predictions<Order>(third_layer, end, stride);
  }
}

/// No difference crosses the end of an axis, where the values jump.
template <int Order, bool IsInverse>
[[gnu::always_inline]] inline void transform_axes(std::span<std::uint64_t> words, const ChunkLayout& layout) {
  const std::array<std::size_t, kAxisCount + 1> strides{1, layout.row_stride, layout.plane_stride, 0};
#pragma GCC unroll 3
  for (std::size_t count = 0; count < kAxisCount; ++count) {
    const std::size_t axis = IsInverse ? kAxisCount - 1 - count : count;
    if (strides[axis] == 0) continue;
    const std::size_t period = strides[axis + 1];
    std::size_t end = period == 0 ? words.size() : period - layout.first_index % period;
    for (std::size_t begin = 0; begin < words.size(); begin = std::exchange(end, end + period))
      transform_run<Order, IsInverse>(words.subspan(begin, std::min(end, words.size()) - begin), strides[axis]);
  }
}

}  // namespace

NUDGE_AVX2_CLONE void compute_differences(std::span<std::uint64_t> words, const ChunkLayout& layout,
                                          std::uint8_t order) {
  if (order > 0) order == 1 ? transform_axes<1, false>(words, layout) : transform_axes<2, false>(words, layout);
}

NUDGE_AVX2_CLONE void sum_differences(std::span<std::uint64_t> words, const ChunkLayout& layout, std::uint8_t order) {
  if (order > 0) order == 1 ? transform_axes<1, true>(words, layout) : transform_axes<2, true>(words, layout);
}

}  // namespace nudge
