// Buffers that a Disk writes in place, without the page cache.
#pragma once

#include <algorithm>

#include "base/buffer.h"

namespace nudge {

inline constexpr std::size_t kDiskBlockBytes = 4096;

/// The copy starts at a multiple of kDiskBlockBytes, and is padded with zeros to one.
[[nodiscard]] inline Buffer copy_to_aligned_buffer(const BufferChain& chain) {
  const std::size_t size_bytes = get_size_bytes(chain);
  Buffer result = Buffer::allocate(size_bytes + -size_bytes % kDiskBlockBytes, kDiskBlockBytes);
  std::byte* output = result.get_mutable_bytes().data();
  for (const Buffer& piece : chain) output = std::copy_n(piece.data(), piece.size(), output);
  std::fill_n(output, result.size() - size_bytes, std::byte{0});
  return result;
}

}  // namespace nudge
