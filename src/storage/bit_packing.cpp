#include "storage/bit_packing.h"

#include <algorithm>
#include <array>
#include <bit>

namespace nudge {
namespace {

constexpr std::size_t kLaneBits = 64;

/// By width. A shift cannot produce that of 64 bits.
constexpr auto kWidthMasks = [] {
  std::array<std::uint64_t, kLaneBits + 1> masks{};
  for (std::size_t width = 1; width <= kLaneBits; ++width) masks[width] = masks[width - 1] << 1U | 1U;
  return masks;
}();

template <bool IsSigned>
[[gnu::always_inline]] inline std::size_t pack_vectors(const StoredVector* input, std::size_t count,
                                                       std::byte* output) {
  auto* const lanes = reinterpret_cast<StoredVector*>(output + count);
  std::size_t bit_count = 0;
  WordVector pending{};
  // The widths are unpredictable, so the loop has no branch. It stores an incomplete vector several times.
#pragma GCC unroll 2
  for (std::size_t index = 0; index < count; ++index) {
    const WordVector words = IsSigned ? input[index].words << 1U ^ -(input[index].words >> 63U) : input[index].words;
    const auto pair = __builtin_shufflevector(words, words, 0, 1) | __builtin_shufflevector(words, words, 2, 3);
    const std::size_t width = std::bit_width((pair | __builtin_shufflevector(pair, pair, 1, 0))[0]);
    const std::size_t shift = bit_count % kLaneBits;
    output[index] = static_cast<std::byte>(width);
    lanes[bit_count / kLaneBits].words = pending |= words << shift;
    // A complete vector is replaced by the bits that did not fit.
    pending = (pending & kWidthMasks[~(shift + width) & kLaneBits]) | words >> 1U >> (kLaneBits - 1 - shift);
    bit_count += width;
  }
  lanes[bit_count / kLaneBits].words = pending;
  return count + (bit_count + kLaneBits - 1) / kLaneBits * sizeof(WordVector);
}

/// `lanes` has at least one vector, and all bits that `widths` name.
template <bool IsSigned>
[[gnu::always_inline]] inline void unpack_vectors(ConstBytes widths, const StoredVector* lanes, std::size_t last_index,
                                                  StoredVector* output) {
  std::size_t bit_count = 0;
#pragma GCC unroll 2
  for (const std::byte stored_width : widths) {
    const auto width = static_cast<std::size_t>(stored_width);
    const std::size_t shift = bit_count % kLaneBits;
    const WordVector low = lanes[std::min(bit_count / kLaneBits, last_index)].words;
    const WordVector high = lanes[std::min(bit_count / kLaneBits + 1, last_index)].words;
    const WordVector words = (low >> shift | high << 1U << (kLaneBits - 1 - shift)) & kWidthMasks[width];
    (output++)->words = IsSigned ? words >> 1U ^ -(words & 1U) : words;
    bit_count += width;
  }
}

}  // namespace

NUDGE_AVX2_CLONE std::size_t pack_words(std::span<const std::uint64_t> words, bool is_signed, std::byte* output) {
  const auto* input = reinterpret_cast<const StoredVector*>(words.data());
  const std::size_t count = words.size() / kVectorWordCount;
  return is_signed ? pack_vectors<true>(input, count, output) : pack_vectors<false>(input, count, output);
}

NUDGE_AVX2_CLONE bool unpack_words(ConstBytes stored, bool is_signed, std::span<std::uint64_t> words) {
  const std::size_t count = words.size() / kVectorWordCount;
  if (stored.size() < count) return false;
  const ConstBytes widths = stored.first(count);
  std::uint32_t bit_count = 0;
  std::uint8_t max_width = 0;
  for (const std::byte width : widths) {
    bit_count += static_cast<std::uint32_t>(width);
    max_width = std::max(max_width, static_cast<std::uint8_t>(width));
  }
  const std::size_t vector_count = (bit_count + kLaneBits - 1) / kLaneBits;
  if (max_width > kLaneBits || stored.size() != count + vector_count * sizeof(WordVector)) return false;
  if (vector_count == 0) {
    std::ranges::fill(words, 0);
    return true;
  }
  const auto* lanes = reinterpret_cast<const StoredVector*>(stored.data() + count);
  auto* output = reinterpret_cast<StoredVector*>(words.data());
  is_signed ? unpack_vectors<true>(widths, lanes, vector_count - 1, output)
            : unpack_vectors<false>(widths, lanes, vector_count - 1, output);
  return true;
}

}  // namespace nudge
