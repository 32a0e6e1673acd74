#include "storage/chunk_codec.h"

#include <lz4.h>
#include <zstd.h>

#include <bit>
#include <cstring>
#include <memory>
#include <numeric>

namespace nudge {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kChunkWordCount = kChunkSizeBytes / kWordBytes;
/// The content is padded with zeros to whole groups of this many words.
constexpr std::size_t kGroupWordCount = 16;

using ByteVector [[gnu::vector_size(kGroupWordCount)]] = std::uint8_t;
using WordPair [[gnu::vector_size(2 * kWordBytes)]] = std::uint64_t;
using ChunkWords = std::array<std::uint64_t, kChunkWordCount>;

struct FrameHeader {
  std::uint64_t checksum;  ///< Of the rest of the frame.
  std::uint32_t content_bytes;
  std::uint32_t codec;
  DifferenceStrides strides;
  /// The stored size of each byte plane. A plane of its full size is not compressed.
  std::array<std::uint16_t, kWordBytes> plane_bytes;
};
static_assert(std::has_unique_object_representations_v<FrameHeader>);

struct CodecWorkspace {
  alignas(64) ChunkWords words;
  alignas(64) ChunkWords other_words;
  alignas(64) std::array<char, kChunkSizeBytes> planes;
  std::array<char, sizeof(FrameHeader) + 2 * kChunkSizeBytes> frame;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

CodecWorkspace& get_codec_workspace() {
  thread_local const auto workspace = std::make_unique<CodecWorkspace>();
  if (!workspace->compressor || !workspace->decompressor) throw std::bad_alloc();
  return *workspace;
}

std::size_t count_padded_words(std::size_t content_bytes) {
  constexpr std::size_t kGroupBytes = kGroupWordCount * kWordBytes;
  return (content_bytes + kGroupBytes - 1) / kGroupBytes * kGroupWordCount;
}

template <typename Value>
Value load_value(const void* source) {
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <typename Value>
void store_value(void* destination, Value value) {
  std::memcpy(destination, &value, sizeof value);
}

/// Each round rotates the 7-bit index of every byte left by one. So 4 rounds turn 16 words into 8 byte planes, and 3
/// more restore the words.
template <int RoundCount>
[[gnu::always_inline]] inline void interleave_bytes(ByteVector* vectors) {
  ByteVector result[kWordBytes];
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kWordBytes / 2; ++index) {
    const ByteVector low = vectors[index];
    const ByteVector high = vectors[index + kWordBytes / 2];
    result[2 * index] = __builtin_shufflevector(low, high, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    result[2 * index + 1] =
        __builtin_shufflevector(low, high, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  }
  if constexpr (RoundCount > 1) interleave_bytes<RoundCount - 1>(result);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kWordBytes; ++index) vectors[index] = result[index];
}

/// Zigzag-encodes the words, so that small negative ones have leading zeros too, and stores byte k of each in plane k.
void split_planes(const std::uint64_t* words, std::size_t word_count, char* planes) {
  for (std::size_t first = 0; first < word_count; first += kGroupWordCount) {
    ByteVector vectors[kWordBytes];
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index) {
      const auto pair = load_value<WordPair>(words + first + 2 * index);
      vectors[index] = std::bit_cast<ByteVector>(pair << 1U ^ -(pair >> 63U));
    }
    interleave_bytes<4>(vectors);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index)
      store_value(planes + index * word_count + first, vectors[index]);
  }
}

void join_planes(const char* planes, std::size_t word_count, std::uint64_t* words) {
  for (std::size_t first = 0; first < word_count; first += kGroupWordCount) {
    ByteVector vectors[kWordBytes];
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index)
      vectors[index] = load_value<ByteVector>(planes + index * word_count + first);
    interleave_bytes<3>(vectors);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index) {
      const auto pair = std::bit_cast<WordPair>(vectors[index]);
      store_value<WordPair>(words + first + 2 * index, pair >> 1U ^ -(pair & 1U));
    }
  }
}

void subtract_neighbors(const std::uint64_t* words, std::size_t word_count, std::size_t stride, std::uint64_t* output) {
  std::size_t index = std::min(stride, word_count);
  std::copy_n(words, index, output);
#pragma GCC unroll 4
  for (; index + 2 <= word_count; index += 2) {
    store_value<WordPair>(output + index,
                          load_value<WordPair>(words + index) - load_value<WordPair>(words + index - stride));
  }
  if (index < word_count) output[index] = words[index] - words[index - stride];
}

void add_neighbors(std::uint64_t* words, std::size_t word_count, std::size_t stride) {
  if (stride == 1) {
    std::partial_sum(words, words + word_count, words);
    return;
  }
  std::size_t index = stride;
#pragma GCC unroll 4
  for (; index + 2 <= word_count; index += 2) {
    store_value<WordPair>(words + index,
                          load_value<WordPair>(words + index) + load_value<WordPair>(words + index - stride));
  }
  if (index < word_count) words[index] += words[index - stride];
}

/// `output` has room for ZSTD_compressBound, which exceeds LZ4's. Returns the stored size.
std::size_t compress_plane(ChunkCodec codec, std::span<const char> plane, char* output, CodecWorkspace& workspace) {
  const std::size_t capacity = ZSTD_compressBound(plane.size());
  const std::size_t size_bytes =
      codec == ChunkCodec::kLz4
          ? LZ4_compress_default(plane.data(), output, static_cast<int>(plane.size()), static_cast<int>(capacity))
          : ZSTD_compressCCtx(workspace.compressor.get(), output, capacity, plane.data(), plane.size(), 1);
  // LZ4 reports an error as zero, and Zstandard as a very large size.
  if (size_bytes > 0 && size_bytes < plane.size()) return size_bytes;
  std::ranges::copy(plane, output);
  return plane.size();
}

bool decompress_plane(ChunkCodec codec, ConstBytes stored, std::span<char> plane, CodecWorkspace& workspace) {
  const auto* input = reinterpret_cast<const char*>(stored.data());
  if (stored.size() == plane.size()) {
    std::copy_n(input, plane.size(), plane.data());
    return true;
  }
  if (codec == ChunkCodec::kLz4) {
    const auto size_bytes = static_cast<int>(plane.size());
    return LZ4_decompress_safe(input, plane.data(), static_cast<int>(stored.size()), size_bytes) == size_bytes;
  }
  return ZSTD_decompressDCtx(workspace.decompressor.get(), plane.data(), plane.size(), input, stored.size()) ==
         plane.size();
}

/// The result lies in `workspace`. It is empty unless it has `hash`.
ConstBytes decode_frame(ConstBytes frame, const Hash128& hash, CodecWorkspace& workspace) {
  if (frame.size() < sizeof(FrameHeader)) return {};
  const auto header = load_value<FrameHeader>(frame.data());
  if (header.content_bytes > kChunkSizeBytes || header.codec >= kChunkCodecs.size()) return {};
  const std::size_t word_count = count_padded_words(header.content_bytes);
  ConstBytes rest = frame.subspan(sizeof header);
  char* plane = workspace.planes.data();
  for (const std::size_t size_bytes : header.plane_bytes) {
    if (size_bytes > rest.size() ||
        !decompress_plane(kChunkCodecs[header.codec], rest.first(size_bytes), {plane, word_count}, workspace)) {
      return {};
    }
    rest = rest.subspan(size_bytes);
    plane += word_count;
  }
  join_planes(workspace.planes.data(), word_count, workspace.words.data());
  for (const std::size_t stride : header.strides) {
    if (stride != 0) add_neighbors(workspace.words.data(), word_count, stride);
  }
  const ConstBytes content = std::as_bytes(std::span(workspace.words)).first(header.content_bytes);
  return hash_bytes(content) == hash ? content : ConstBytes();
}

std::uint64_t compute_frame_checksum(ConstBytes frame, const Hash128& hash) {
  return hash_bytes(frame.subspan(sizeof(FrameHeader::checksum)), hash.low).low;
}

}  // namespace

Buffer compress_chunk(ConstBytes content, const Hash128& hash, ChunkCodec codec, const DifferenceStrides& strides) {
  NUDGE_CHECK(!content.empty() && content.size() <= kChunkSizeBytes);
  CodecWorkspace& workspace = get_codec_workspace();
  const std::size_t word_count = count_padded_words(content.size());
  std::uint64_t* words = workspace.words.data();
  std::uint64_t* other_words = workspace.other_words.data();
  std::fill_n(words + word_count - kGroupWordCount, kGroupWordCount, 0);
  std::memcpy(words, content.data(), content.size());
  for (const std::size_t stride : strides) {
    if (stride == 0) continue;
    subtract_neighbors(words, word_count, stride, other_words);
    std::swap(words, other_words);
  }
  split_planes(words, word_count, workspace.planes.data());

  FrameHeader header{0, static_cast<std::uint32_t>(content.size()), static_cast<std::uint32_t>(codec), strides};
  std::size_t size_bytes = sizeof header;
  for (std::size_t index = 0; index < kWordBytes; ++index) {
    header.plane_bytes[index] = static_cast<std::uint16_t>(compress_plane(
        codec, {workspace.planes.data() + index * word_count, word_count}, &workspace.frame[size_bytes], workspace));
    size_bytes += header.plane_bytes[index];
  }
  if (size_bytes >= content.size()) return {};
  const ConstBytes frame = std::as_bytes(std::span(workspace.frame)).first(size_bytes);
  store_value(workspace.frame.data(), header);
  store_value(workspace.frame.data(), compute_frame_checksum(frame, hash));
  return decode_frame(frame, hash, workspace).empty() ? Buffer() : Buffer::copy_from(frame);
}

bool is_frame_intact(ConstBytes frame, const Hash128& hash) {
  return frame.size() >= sizeof(FrameHeader) &&
         load_value<std::uint64_t>(frame.data()) == compute_frame_checksum(frame, hash);
}

Buffer decompress_chunk(ConstBytes frame, const Hash128& hash) {
  return Buffer::copy_from(decode_frame(frame, hash, get_codec_workspace()));
}

}  // namespace nudge
