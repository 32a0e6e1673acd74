#include "storage/chunk_transform.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "storage/word_vector.h"

namespace nudge {
namespace {

struct [[gnu::packed, gnu::may_alias]] StoredWord {
  std::uint64_t word;
};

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
  // So the first word needs no code of its own, and a row of whole vectors no loop for a remainder.
  std::uint64_t value = Order == 2 ? row.front() : 0;
  std::uint64_t slope = -value;
  const auto restore_word = [&](std::uint64_t & word) __attribute__((always_inline)) {
    slope = Order == 2 ? slope + word : word;
    word = value += slope;
  };
  std::uint64_t* word = row.data();
  for (std::size_t count = row.size() / 8; count > 0; --count) {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < 8; ++index) restore_word(*word++);
  }
  for (std::size_t count = row.size() % 8; count > 0; --count) restore_word(*word++);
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
  } else {
    add_predictions<1>(second_layer, third_layer, stride);
    add_predictions<Order>(third_layer, end, stride);
  }
}

/// Calls `visit_run(begin, end)` for the runs of `word_count` words. No difference crosses the end of an axis, where
/// the values jump.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_runs(std::size_t word_count, std::size_t period, std::size_t first_index,
                                              const Visitor& visit_run) {
  std::size_t end = period == 0 ? word_count : period - first_index % period;
  for (std::size_t begin = 0; begin < word_count; begin = std::exchange(end, end + period))
    visit_run(begin, std::min(end, word_count));
}

template <int Order, bool IsInverse>
[[gnu::always_inline]] inline void transform_axis(std::span<std::uint64_t> words, std::size_t stride,
                                                  std::size_t period, std::size_t first_index) {
  if (stride == 0) return;
  visit_runs(
      words.size(), period, first_index, [&](std::size_t begin, std::size_t end) __attribute__((always_inline)) {
        transform_run<Order, IsInverse>(words.subspan(begin, end - begin), stride);
      });
}

/// Rows are only a few vectors long. So this ignores their ends at first, and then corrects the start of each.
template <int Order>
[[gnu::always_inline]] inline void compute_row_differences(const StoredWord* input, std::span<std::uint64_t> output,
                                                           const ChunkLayout& layout) {
  const auto load_vector = [input](std::size_t index) __attribute__((always_inline))->const StoredVector& {
    return *reinterpret_cast<const StoredVector*>(input + index);
  };
  const auto compute_word = [&](std::size_t index) __attribute__((always_inline)) {
    const std::uint64_t difference = input[index].word - input[index - 1].word;
    output[index] = Order == 2 ? difference - input[index - 1].word + input[index - Order].word : difference;
  };
  std::size_t index = Order;
  for (; index < std::min(kVectorWordCount, output.size()); ++index) compute_word(index);
#pragma GCC unroll 4
  for (std::size_t count = (output.size() - std::min(index, output.size())) / kVectorWordCount; count > 0;
       --count, index += kVectorWordCount) {
    WordVector differences = load_vector(index).words - load_vector(index - 1).words;
    if constexpr (Order == 2) differences += load_vector(index - 2).words - load_vector(index - 1).words;
    reinterpret_cast<StoredVector*>(&output[index])->words = differences;
  }
  for (; index < output.size(); ++index) compute_word(index);
  visit_runs(
      output.size(), layout.row_stride,
      layout.first_index, [&](std::size_t begin, std::size_t end) __attribute__((always_inline)) {
        output[begin] = input[begin].word;
        if (Order == 2 && begin + 1 < end) output[begin + 1] = input[begin + 1].word - input[begin].word;
      });
}

template <int Order>
[[gnu::always_inline]] inline void transform_axes(const StoredWord* input, std::span<std::uint64_t> output,
                                                  const ChunkLayout& layout) {
  compute_row_differences<Order>(input, output, layout);
  transform_axis<Order, false>(output, layout.row_stride, layout.plane_stride, layout.first_index);
  transform_axis<Order, false>(output, layout.plane_stride, 0, 0);
}

template <int Order>
[[gnu::always_inline]] inline void restore_axes(std::span<std::uint64_t> words, const ChunkLayout& layout) {
  transform_axis<Order, true>(words, layout.plane_stride, 0, 0);
  transform_axis<Order, true>(words, layout.row_stride, layout.plane_stride, layout.first_index);
  visit_runs(
      words.size(), layout.row_stride,
      layout.first_index, [&](std::size_t begin, std::size_t end) __attribute__((always_inline)) {
        accumulate_row<Order>(words.subspan(begin, end - begin));
      });
}

}  // namespace

NUDGE_AVX2_CLONE void compute_differences(const std::byte* input, std::span<std::uint64_t> output,
                                          const ChunkLayout& layout, std::uint8_t order) {
  const auto* words = reinterpret_cast<const StoredWord*>(input);
  if (order == 0) std::memcpy(output.data(), input, output.size_bytes());
  if (order > 0) order == 1 ? transform_axes<1>(words, output, layout) : transform_axes<2>(words, output, layout);
}

NUDGE_AVX2_CLONE void sum_differences(std::span<std::uint64_t> words, const ChunkLayout& layout, std::uint8_t order) {
  if (order > 0) order == 1 ? restore_axes<1>(words, layout) : restore_axes<2>(words, layout);
}

}  // namespace nudge
