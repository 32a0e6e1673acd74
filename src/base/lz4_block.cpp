#include "base/lz4_block.h"

#include <lz4.h>

#include <algorithm>

namespace nudge {

std::optional<Buffer> compress_lz4_block(ConstBytes bytes) {
  if (bytes.empty() || bytes.size() > LZ4_MAX_INPUT_SIZE) return std::nullopt;
  Buffer output = Buffer::allocate(bytes.size());
  const int size_bytes = LZ4_compress_default(reinterpret_cast<const char*>(bytes.data()),
                                              reinterpret_cast<char*>(output.get_mutable_bytes().data()),
                                              static_cast<int>(bytes.size()), static_cast<int>(output.size()));
  if (size_bytes == 0) return std::nullopt;
  return output.slice(0, size_bytes);
}

Buffer decompress_lz4_block(ConstBytes block, std::uint64_t max_size_bytes) {
  Buffer output = Buffer::allocate(std::min<std::uint64_t>(max_size_bytes, LZ4_MAX_INPUT_SIZE));
  const int size_bytes = LZ4_decompress_safe(reinterpret_cast<const char*>(block.data()),
                                             reinterpret_cast<char*>(output.get_mutable_bytes().data()),
                                             static_cast<int>(block.size()), static_cast<int>(output.size()));
  return output.slice(0, std::max(size_bytes, 0));
}

}  // namespace nudge
