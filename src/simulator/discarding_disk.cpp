#include "simulator/discarding_disk.h"

#include <algorithm>

#include "simulator/heap_account.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

void append_filler(BufferChain& chain, std::uint64_t size_bytes) {
  const HeapAccount::Scope heap_scope(nullptr);
  static const Buffer kFiller = Buffer::allocate(kBatchTargetBytes);
  while (size_bytes > 0) {
    chain.push_back(kFiller.slice(0, std::min(size_bytes, kFiller.size())));
    size_bytes -= chain.back().size();
  }
}

/// Copies, so that the result keeps none of the chain's allocations alive.
Buffer copy_range(const BufferChain& chain, std::uint64_t begin, std::uint64_t end) {
  Buffer result = Buffer::allocate(end - begin);
  std::uint64_t piece_offset = 0;
  for (const Buffer& piece : chain) {
    const std::uint64_t first = std::max(begin, piece_offset);
    const std::uint64_t last = std::min(end, piece_offset + piece.size());
    if (first < last)
      std::copy_n(piece.data() + (first - piece_offset), last - first, &result.get_mutable_bytes()[first - begin]);
    piece_offset += piece.size();
  }
  return result;
}

}  // namespace

void DiscardingDisk::write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) {
  const std::optional<BatchHeader> header = is_segment_name(name) ? decode_batch_header(data) : std::nullopt;
  if (header && header->location.data_bytes > 0) {
    const std::uint64_t data_end = kBatchHeaderBytes + header->location.data_bytes;
    BufferChain kept{copy_range(data, 0, kBatchHeaderBytes)};
    append_filler(kept, header->location.data_bytes);
    kept.push_back(copy_range(data, data_end, get_size_bytes(data)));
    discarded_ranges_[name][offset + data_end] = offset + kBatchHeaderBytes;
    data = std::move(kept);
  }
  inner_.write(name, offset, std::move(data), std::move(callback));
}

void DiscardingDisk::read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) {
  if (const auto ranges = discarded_ranges_.find(name); ranges != discarded_ranges_.end()) {
    const auto range = ranges->second.upper_bound(offset);
    if (range != ranges->second.end() && range->second < offset + size) {
      if (offset + kBatchHeaderBytes == range->second) return;
      throw DiscardedDataError("a node reads stored chunks from " + name);
    }
  }
  inner_.read(name, offset, size, std::move(callback));
}

Buffer DiscardingDisk::read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) {
  if (is_segment_name(name)) throw DiscardedDataError("a restarted node reads " + name);
  return inner_.read_blocking(name, offset, size);
}

void DiscardingDisk::remove(const std::string& name, WriteCallback callback) {
  discarded_ranges_.erase(name);
  inner_.remove(name, std::move(callback));
}

}  // namespace nudge
