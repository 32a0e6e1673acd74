// Lossless compression of one chunk. docs/storage.md has the format.
#pragma once

#include <array>

#include "base/patch_record.h"

namespace nudge {

enum class ChunkCodec : std::uint8_t { kLz4, kZstd };
inline constexpr std::array kChunkCodecs{ChunkCodec::kLz4, ChunkCodec::kZstd};

/// The distances, in 64-bit words, at which neighboring values are subtracted before compression. Zeros are skipped.
using DifferenceStrides = std::array<std::uint16_t, 8>;

/// Returns the compressed frame of `content`, whose hash_bytes is `hash`. The frame has been decompressed and compared
/// with `hash`, so is_frame_intact suffices to verify a copy. Returns no bytes if that failed or the frame is not
/// smaller than `content`.
[[nodiscard]] Buffer compress_chunk(ConstBytes content, const Hash128& hash, ChunkCodec codec,
                                    const DifferenceStrides& strides);
/// Checks the frame's checksum, which also binds it to the `hash` of its content.
[[nodiscard]] bool is_frame_intact(ConstBytes frame, const Hash128& hash);
/// Returns no bytes unless the content has `hash`.
[[nodiscard]] Buffer decompress_chunk(ConstBytes frame, const Hash128& hash);

}  // namespace nudge
