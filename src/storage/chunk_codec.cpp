#include "storage/chunk_codec.h"

#include <lz4.h>
#include <zstd.h>

#include <bit>
#include <cstring>
#include <list>
#include <memory>
#include <mutex>
#include <numeric>

#include "storage/bit_packing.h"

namespace nudge {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kChunkWordCount = kChunkSizeBytes / kWordBytes;
/// The content is padded with zeros to whole groups of this many words.
constexpr std::size_t kGroupWordCount = 16;

using ByteVector [[gnu::vector_size(kGroupWordCount)]] = std::uint8_t;
using WordPair [[gnu::vector_size(2 * kWordBytes)]] = std::uint64_t;
using ChunkWords = std::array<std::uint64_t, kChunkWordCount>;

/// Follows the checksum.
struct FrameHeader {
  std::uint16_t last_content_offset;
  std::uint8_t difference_order;  ///< With kPackedFrameBit.
  std::uint8_t zstd_plane_mask;
  ChunkLayout layout;
};
/// Follows the header unless the frame is packed. A plane of its full size is not compressed.
using PlaneSizes = std::array<std::uint16_t, kBytePlaneCount>;
constexpr std::uint8_t kPackedFrameBit = 0x80;
static_assert(std::has_unique_object_representations_v<FrameHeader>);
constexpr std::size_t kFrameChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kFrameBodyOffset = kFrameChecksumBytes + sizeof(FrameHeader);

struct CodecWorkspace {
  alignas(64) ChunkWords words;
  alignas(64) std::array<char, kChunkSizeBytes> planes;
  std::array<char, 2 * kChunkSizeBytes> frame;
  static_assert(kFrameBodyOffset + compute_packing_capacity(kChunkWordCount) <= sizeof frame);
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

/// Borrows a workspace from a pool. One per thread would take most of a MiB for each worker.
class WorkspaceLease {
 public:
  WorkspaceLease() {
    if (const std::lock_guard guard(get_pool().mutex); !get_pool().unused.empty())
      workspace_.splice(workspace_.end(), get_pool().unused, get_pool().unused.begin());
    if (workspace_.empty()) workspace_.emplace_back();
    if (!get_workspace().compressor || !get_workspace().decompressor) throw std::bad_alloc();
  }
  WorkspaceLease(const WorkspaceLease&) = delete;
  WorkspaceLease& operator=(const WorkspaceLease&) = delete;
  ~WorkspaceLease() {
    const std::lock_guard guard(get_pool().mutex);
    get_pool().unused.splice(get_pool().unused.begin(), workspace_);
  }

  [[nodiscard]] CodecWorkspace& get_workspace() { return workspace_.front(); }

 private:
  struct Pool {
    std::mutex mutex;
    std::list<CodecWorkspace> unused;
  };

  /// Never destroyed, because detached threads may outlive `main`.
  static Pool& get_pool() {
    static Pool& pool = *new Pool;
    return pool;
  }

  std::list<CodecWorkspace> workspace_;  ///< One node, so that its return allocates nothing.
};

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

/// Signed words are zigzag-encoded, so that small negative ones have leading zeros too.
void split_planes(const std::uint64_t* words, std::size_t word_count, bool is_signed, char* planes) {
  for (std::size_t first = 0; first < word_count; first += kGroupWordCount) {
    ByteVector vectors[kWordBytes];
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index) {
      const auto pair = load_value<WordPair>(words + first + 2 * index);
      vectors[index] = std::bit_cast<ByteVector>(is_signed ? pair << 1U ^ -(pair >> 63U) : pair);
    }
    interleave_bytes<4>(vectors);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index)
      store_value(planes + index * word_count + first, vectors[index]);
  }
}

void join_planes(const char* planes, std::size_t word_count, bool is_signed, std::uint64_t* words) {
  for (std::size_t first = 0; first < word_count; first += kGroupWordCount) {
    ByteVector vectors[kWordBytes];
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index)
      vectors[index] = load_value<ByteVector>(planes + index * word_count + first);
    interleave_bytes<3>(vectors);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kWordBytes; ++index) {
      const auto pair = std::bit_cast<WordPair>(vectors[index]);
      store_value<WordPair>(words + first + 2 * index, is_signed ? pair >> 1U ^ -(pair & 1U) : pair);
    }
  }
}

/// `output` has room for ZSTD_compressBound, which exceeds LZ4's. Returns the stored size.
std::size_t compress_plane(PlaneCodec codec, std::span<const char> plane, char* output, CodecWorkspace& workspace) {
  const std::size_t capacity = ZSTD_compressBound(plane.size());
  std::size_t size_bytes = 0;
  if (codec == PlaneCodec::kLz4) {
    size_bytes = LZ4_compress_default(plane.data(), output, static_cast<int>(plane.size()), static_cast<int>(capacity));
  } else if (codec == PlaneCodec::kZstd) {
    size_bytes = ZSTD_compressCCtx(workspace.compressor.get(), output, capacity, plane.data(), plane.size(), 1);
  }
  // LZ4 reports an error as zero, and Zstandard as a very large size.
  if (size_bytes > 0 && size_bytes < plane.size()) return size_bytes;
  // g++ 12 compiles std::ranges::copy to a loop over single bytes here.
  std::memcpy(output, plane.data(), plane.size());
  return plane.size();
}

bool decompress_plane(bool is_zstd, ConstBytes stored, std::span<char> plane, CodecWorkspace& workspace) {
  const auto* input = reinterpret_cast<const char*>(stored.data());
  if (stored.size() == plane.size()) {
    std::copy_n(input, plane.size(), plane.data());
    return true;
  }
  if (!is_zstd) {
    const auto size_bytes = static_cast<int>(plane.size());
    return LZ4_decompress_safe(input, plane.data(), static_cast<int>(stored.size()), size_bytes) == size_bytes;
  }
  return ZSTD_decompressDCtx(workspace.decompressor.get(), plane.data(), plane.size(), input, stored.size()) ==
         plane.size();
}

/// Returns the size of the frame's body, which it writes to `output`.
std::size_t encode_planes(std::span<const std::uint64_t> words, const ChunkEncoding& encoding, FrameHeader& header,
                          char* output, CodecWorkspace& workspace) {
  split_planes(words.data(), words.size(), encoding.difference_order > 0, workspace.planes.data());
  PlaneSizes plane_sizes{};
  std::size_t size_bytes = sizeof plane_sizes;
  for (std::size_t index = 0; index < kBytePlaneCount; ++index) {
    const PlaneCodec codec = encoding.codecs[index];
    if (codec == PlaneCodec::kZstd) header.zstd_plane_mask |= 1U << index;
    plane_sizes[index] = static_cast<std::uint16_t>(
        compress_plane(codec, {&workspace.planes[index * words.size()], words.size()}, output + size_bytes, workspace));
    size_bytes += plane_sizes[index];
  }
  store_value(output, plane_sizes);
  return size_bytes;
}

bool decode_planes(ConstBytes body, const FrameHeader& header, std::span<std::uint64_t> words,
                   CodecWorkspace& workspace) {
  if (body.size() < sizeof(PlaneSizes)) return false;
  const auto plane_sizes = load_value<PlaneSizes>(body.data());
  ConstBytes rest = body.subspan(sizeof plane_sizes);
  for (std::size_t index = 0; index < kBytePlaneCount; ++index) {
    const std::size_t size_bytes = plane_sizes[index];
    if (size_bytes > rest.size() ||
        !decompress_plane((header.zstd_plane_mask >> index & 1U) != 0, rest.first(size_bytes),
                          {&workspace.planes[index * words.size()], words.size()}, workspace)) {
      return false;
    }
    rest = rest.subspan(size_bytes);
  }
  join_planes(workspace.planes.data(), words.size(), header.difference_order > 0, words.data());
  return true;
}

/// The result lies in `workspace`. It is empty unless it has `hash`.
ConstBytes decode_frame(ConstBytes frame, const Hash128& hash, CodecWorkspace& workspace) {
  if (frame.size() < kFrameBodyOffset) return {};
  const auto header = load_value<FrameHeader>(&frame[kFrameChecksumBytes]);
  const auto order = static_cast<std::uint8_t>(header.difference_order & ~kPackedFrameBit);
  if (order > kMaxDifferenceOrder) return {};
  const std::size_t content_bytes = header.last_content_offset + 1;
  const std::span words(workspace.words.data(), count_padded_words(content_bytes));
  const ConstBytes body = frame.subspan(kFrameBodyOffset);
  if (!(is_frame_packed(frame) ? unpack_words(body, order > 0, words) : decode_planes(body, header, words, workspace)))
    return {};
  sum_differences(words, header.layout, order);
  const ConstBytes content = std::as_bytes(words).first(content_bytes);
  return hash_bytes(content) == hash ? content : ConstBytes();
}

std::uint64_t compute_frame_checksum(ConstBytes frame, const Hash128& hash) {
  return hash_bytes(frame.subspan(kFrameChecksumBytes), hash.low).low;
}

}  // namespace

ChunkEncoding create_uniform_encoding(std::uint8_t difference_order, PlaneCodec codec) {
  ChunkEncoding encoding{difference_order};
  encoding.codecs.fill(codec);
  return encoding;
}

Buffer compress_chunk(ConstBytes content, const Hash128& hash, const ChunkEncoding& encoding,
                      const ChunkLayout& layout) {
  NUDGE_CHECK(!content.empty() && content.size() <= kChunkSizeBytes);
  WorkspaceLease lease;
  CodecWorkspace& workspace = lease.get_workspace();
  const std::span words(workspace.words.data(), count_padded_words(content.size()));
  const std::byte* padded_content = content.data();
  if (content.size() != words.size_bytes()) {
    std::memcpy(workspace.planes.data(), content.data(), content.size());
    std::memset(&workspace.planes[content.size()], 0, words.size_bytes() - content.size());
    padded_content = reinterpret_cast<const std::byte*>(workspace.planes.data());
  }
  compute_differences(padded_content, words, layout, encoding.difference_order);

  FrameHeader header{static_cast<std::uint16_t>(content.size() - 1), encoding.difference_order, 0, layout};
  if (encoding.is_packed) header.difference_order |= kPackedFrameBit;
  char* const body = &workspace.frame[kFrameBodyOffset];
  const std::size_t body_bytes =
      encoding.is_packed ? pack_words(words, encoding.difference_order > 0, reinterpret_cast<std::byte*>(body))
                         : encode_planes(words, encoding, header, body, workspace);
  const ConstBytes frame = std::as_bytes(std::span(workspace.frame)).first(kFrameBodyOffset + body_bytes);
  store_value(&workspace.frame[kFrameChecksumBytes], header);
  store_value(workspace.frame.data(), compute_frame_checksum(frame, hash));
  return decode_frame(frame, hash, workspace).empty() ? Buffer() : Buffer::copy_from(frame);
}

std::array<std::uint16_t, kBytePlaneCount> get_plane_sizes(ConstBytes frame) {
  return load_value<PlaneSizes>(&frame[kFrameBodyOffset]);
}

bool is_frame_packed(ConstBytes frame) {
  return frame.size() >= kFrameBodyOffset &&
         (load_value<FrameHeader>(&frame[kFrameChecksumBytes]).difference_order & kPackedFrameBit) != 0;
}

bool is_frame_intact(ConstBytes frame, const Hash128& hash) {
  return frame.size() >= kFrameBodyOffset &&
         load_value<std::uint64_t>(frame.data()) == compute_frame_checksum(frame, hash);
}

Buffer decompress_chunk(ConstBytes frame, const Hash128& hash) {
  return Buffer::copy_from(decode_frame(frame, hash, WorkspaceLease().get_workspace()));
}

}  // namespace nudge
