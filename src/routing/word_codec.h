// Lossless compression of arrays of doubles, several times as fast as a stored chunk's. It has no checksum, because
// links have one.
#pragma once

#include <array>

#include "base/codec.h"

namespace nudge {

struct PackedWords {
  std::uint64_t word_count = 0;
  /// Each 64-bit word has had its predecessor at each of these distances subtracted. Zeros are skipped.
  std::array<std::uint16_t, 6> strides{};
  /// The byte count of each zigzag-encoded difference in 4 bits, then those bytes, then 8 bytes of padding.
  Buffer data;
  NUDGE_FIELDS(word_count, cereal::binary_data(strides.data(), sizeof strides), data)
};

/// `bytes` are at least 512 whole words.
[[nodiscard]] PackedWords pack_words(ConstBytes bytes);
/// Throws Error if `packed` is inconsistent.
[[nodiscard]] Buffer unpack_words(const PackedWords& packed);

}  // namespace nudge
