// One LZ4 block of a known decompressed size.
#pragma once

#include <optional>

#include "base/buffer.h"

namespace nudge {

/// Returns nothing if the block would be larger than `bytes`.
[[nodiscard]] std::optional<Buffer> compress_lz4_block(ConstBytes bytes);
/// The result is empty if `block` is corrupt, or decompresses to more than `max_size_bytes`.
[[nodiscard]] Buffer decompress_lz4_block(ConstBytes block, std::uint64_t max_size_bytes);

}  // namespace nudge
