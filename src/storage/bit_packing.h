// Stores each 4 words without the leading zeros that they share. docs/reference/segment-format.md has the format.
#pragma once

#include <span>

#include "nudge/types.h"
#include "storage/word_vector.h"

namespace nudge {

/// The size of the output buffer that pack_words needs.
[[nodiscard]] constexpr std::size_t compute_packing_capacity(std::size_t word_count) {
  return word_count / kVectorWordCount + word_count * sizeof(std::uint64_t) + sizeof(WordVector);
}

/// Returns the stored size. The number of words is a multiple of kVectorWordCount. Signed words are zigzag-encoded, so
/// that small negative ones have leading zeros too.
[[nodiscard]] std::size_t pack_words(std::span<const std::uint64_t> words, bool is_signed, std::byte* output);
/// Returns false if `stored` is not the result of packing as many words as `words` has.
[[nodiscard]] bool unpack_words(ConstBytes stored, bool is_signed, std::span<std::uint64_t> words);

}  // namespace nudge
