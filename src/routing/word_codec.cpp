#include "routing/word_codec.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/hash.h"
#include "nudge/core.h"

namespace nudge {
namespace {

constexpr std::size_t kBytesPerWord = sizeof(std::uint64_t);

std::uint64_t encode_zigzag(std::uint64_t word) { return word << 1U ^ -(word >> 63U); }

/// The shape of the array is unknown, but the lengths of its rows and planes divide its own.
std::vector<std::uint16_t> list_candidate_strides(std::size_t word_count) {
  std::vector<std::uint16_t> strides{0, 1};
  for (std::size_t divisor = 2; divisor * divisor <= word_count; ++divisor) {
    if (word_count % divisor != 0) continue;
    for (const std::size_t stride : {divisor, word_count / divisor}) {
      if (stride <= std::min<std::size_t>(word_count / 4, UINT16_MAX))
        strides.push_back(static_cast<std::uint16_t>(stride));
    }
  }
  return strides;
}

/// Returns the stride that gives the shortest differences in a sample of `words`, which is zero if none shortens them.
std::uint16_t choose_stride(std::span<const std::uint64_t> words, const std::vector<std::uint16_t>& strides) {
  std::array<std::size_t, 16> indices{};
  for (std::size_t sample = 0; sample < indices.size(); ++sample)
    indices[sample] = words.size() - 1 - mix_bits(sample + 1) % (words.size() * 3 / 4);
  std::pair<std::uint64_t, std::uint16_t> best{~std::uint64_t{0}, 0};
  for (const std::uint16_t stride : strides) {
    std::uint64_t bit_count = 0;
    for (const std::size_t index : indices)
      bit_count += std::bit_width(encode_zigzag(words[index] - (stride == 0 ? 0 : words[index - stride])) | 1U);
    best = std::min(best, {bit_count, stride});
  }
  return best.second;
}

}  // namespace

PackedWords pack_words(ConstBytes bytes) {
  NUDGE_CHECK(bytes.size() % kBytesPerWord == 0 && bytes.size() >= 512 * kBytesPerWord);
  Buffer differences = Buffer::copy_from(bytes);
  const std::span words = view_as<std::uint64_t>(differences.get_mutable_bytes());
  PackedWords packed{words.size()};
  const std::vector<std::uint16_t> candidates = list_candidate_strides(words.size());
  for (std::uint16_t& chosen_stride : packed.strides) {
    const std::size_t stride = chosen_stride = choose_stride(words, candidates);
    if (stride == 0) break;
#pragma GCC unroll 4
    for (std::size_t index = words.size() - 1; index >= stride; --index) words[index] -= words[index - stride];
  }

  const std::size_t header_bytes = (words.size() + 1) / 2;
  Buffer data = Buffer::allocate(header_bytes + bytes.size() + kBytesPerWord);
  std::byte* const header = data.get_mutable_bytes().data();
  std::byte* output = header + header_bytes;
  const auto append_word = [&output](std::uint64_t difference) {
    const std::uint64_t word = encode_zigzag(difference);
    const std::size_t size_bytes = (std::bit_width(word | 1U) + 7) / 8 - (word == 0 ? 1 : 0);
    std::memcpy(output, &word, kBytesPerWord);
    output += size_bytes;
    return size_bytes;
  };
  for (std::size_t index = 0; index < words.size(); index += 2) {
    const std::size_t low = append_word(words[index]);
    header[index / 2] =
        static_cast<std::byte>(low | append_word(index + 1 < words.size() ? words[index + 1] : 0) << 4U);
  }
  output = std::fill_n(output, kBytesPerWord, std::byte{});
  packed.data = data.slice(0, static_cast<std::size_t>(output - header));
  return packed;
}

Buffer unpack_words(const PackedWords& packed) {
  const std::size_t data_bytes = packed.data.size();
  const auto throw_truncation = [&] {
    throw_error("{} packed words do not fit their {} bytes", packed.word_count, data_bytes);
  };
  if (packed.word_count == 0 || packed.word_count / 2 >= data_bytes) throw_truncation();
  Buffer result = Buffer::allocate(packed.word_count * kBytesPerWord);
  const std::span words = view_as<std::uint64_t>(result.get_mutable_bytes());
  const std::byte* const data = packed.data.data();
  std::size_t offset = (words.size() + 1) / 2;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::size_t size_bytes = static_cast<std::size_t>(data[index / 2]) >> index % 2 * 4 & 15U;
    if (offset + kBytesPerWord > data_bytes) throw_truncation();
    std::uint64_t word = 0;
    std::memcpy(&word, data + offset, kBytesPerWord);
    word &= (std::uint64_t{1} << 4 * size_bytes << 4 * size_bytes) - 1;
    words[index] = word >> 1U ^ -(word & 1U);
    offset += size_bytes;
  }
  for (const std::size_t stride : packed.strides) {
    if (stride == 1) std::partial_sum(words.begin(), words.end(), words.begin());
    if (stride <= 1) continue;
#pragma GCC unroll 4
    for (std::size_t index = stride; index < words.size(); ++index) words[index] += words[index - stride];
  }
  return result;
}

}  // namespace nudge
