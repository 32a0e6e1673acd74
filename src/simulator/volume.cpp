#include "simulator/volume.h"

#include <algorithm>
#include <cstring>
#include <iterator>

namespace nudge {

std::uint64_t SimulatedFile::get_size_bytes() const {
  return extents_.empty() ? 0 : extents_.rbegin()->first + extents_.rbegin()->second.size();
}

Buffer SimulatedFile::read(std::uint64_t offset, std::uint64_t size_bytes) const {
  if (offset >= get_size_bytes() || size_bytes == 0) return {};
  size_bytes = std::min(size_bytes, get_size_bytes() - offset);
  const std::uint64_t end_offset = offset + size_bytes;
  auto extent = extents_.upper_bound(offset);
  if (extent != extents_.begin()) {
    --extent;
    if (end_offset <= extent->first + extent->second.size()) {
      return extent->second.slice(offset - extent->first, size_bytes);
    }
  }
  Buffer result = Buffer::allocate(size_bytes);
  std::byte* output = result.get_mutable_bytes().data();
  std::memset(output, 0, size_bytes);
  for (; extent != extents_.end() && extent->first < end_offset; ++extent) {
    const std::uint64_t begin = std::max(offset, extent->first);
    const std::uint64_t end = std::min(end_offset, extent->first + extent->second.size());
    if (begin < end)
      std::memcpy(output + (begin - offset), extent->second.data() + (begin - extent->first), end - begin);
  }
  return result;
}

void SimulatedFile::write(std::uint64_t offset, const BufferChain& data) {
  const std::uint64_t end_offset = offset + nudge::get_size_bytes(data);
  split_extent(offset);
  split_extent(end_offset);
  const auto next = extents_.erase(extents_.lower_bound(offset), extents_.lower_bound(end_offset));
  for (const Buffer& piece : data) {
    if (!piece.empty()) extents_.emplace_hint(next, offset, piece);
    offset += piece.size();
  }
}

void SimulatedFile::corrupt_byte(std::uint64_t offset) {
  const std::byte inverted = ~*read(offset, 1).data();
  write(offset, {Buffer::copy_from({&inverted, 1})});
}

void SimulatedFile::split_extent(std::uint64_t offset) {
  const auto next = extents_.lower_bound(offset);
  if (next == extents_.begin()) return;
  auto& [start_offset, data] = *std::prev(next);
  const std::uint64_t head_bytes = offset - start_offset;
  if (head_bytes >= data.size()) return;
  extents_.emplace_hint(next, offset, data.slice(head_bytes, data.size() - head_bytes));
  data = data.slice(0, head_bytes);
}

std::uint64_t Volume::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, file] : files) used_bytes += file.get_size_bytes();
  return used_bytes;
}

std::uint64_t Volume::get_free_bytes() const { return capacity_bytes - std::min(capacity_bytes, get_used_bytes()); }

}  // namespace nudge
