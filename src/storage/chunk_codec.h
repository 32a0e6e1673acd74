// Lossless compression of one chunk. docs/reference/segment-format.md has the format.
#pragma once

#include <array>

#include "base/patch_record.h"
#include "storage/chunk_transform.h"

namespace nudge {

/// A chunk is read as 64-bit words, and byte plane k has byte k of each.
inline constexpr std::size_t kBytePlaneCount = sizeof(std::uint64_t);

enum class PlaneCodec : std::uint8_t { kNone, kLz4, kZstd };

struct ChunkEncoding {
  std::uint8_t difference_order = 0;  ///< Along each axis.
  std::array<PlaneCodec, kBytePlaneCount> codecs{};
  bool is_packed = false;  ///< By pack_words, instead of byte planes with `codecs`.
};

/// Uses `codec` for every byte plane.
[[nodiscard]] ChunkEncoding create_uniform_encoding(std::uint8_t difference_order, PlaneCodec codec);

/// Returns the frame of `content`, whose hash_bytes is `hash`. It may be larger than `content`. The frame has been
/// decompressed and compared with `hash`, so is_frame_intact suffices to verify a copy. Returns no bytes if that
/// failed.
[[nodiscard]] Buffer compress_chunk(ConstBytes content, const Hash128& hash, const ChunkEncoding& encoding,
                                    const ChunkLayout& layout = {});
/// The stored size of each byte plane of a result of compress_chunk that is not packed.
[[nodiscard]] std::array<std::uint16_t, kBytePlaneCount> get_plane_sizes(ConstBytes frame);
[[nodiscard]] bool is_frame_packed(ConstBytes frame);
/// Checks the frame's checksum, which also binds it to the `hash` of its content.
[[nodiscard]] bool is_frame_intact(ConstBytes frame, const Hash128& hash);
/// Returns no bytes unless the content has `hash`.
[[nodiscard]] Buffer decompress_chunk(ConstBytes frame, const Hash128& hash);

}  // namespace nudge
