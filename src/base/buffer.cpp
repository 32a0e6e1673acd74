#include "base/buffer.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <new>

#include "base/buffer_cache.h"
#include "base/check.h"

namespace nudge {

struct Buffer::WrapperHeader : Header {
  std::function<void()> on_release;
};

Buffer Buffer::allocate(std::size_t size_bytes, std::size_t alignment) {
  Buffer buffer;
  if (size_bytes == 0) return buffer;
  const std::size_t padding_bytes = std::max(alignment, sizeof(Header));
  if (size_bytes + padding_bytes < size_bytes) throw std::bad_alloc();
  const std::size_t allocation_bytes = BufferCache::round_size(size_bytes + padding_bytes);
  buffer.header_ = new (BufferCache::allocate_memory(allocation_bytes)) Header{.allocation_bytes = allocation_bytes};
  std::size_t capacity_bytes = allocation_bytes - sizeof(Header);
  void* data = buffer.header_ + 1;
  buffer.data_ = static_cast<std::byte*>(std::align(alignment, size_bytes, data, capacity_bytes));
  buffer.size_ = size_bytes;
  return buffer;
}

Buffer Buffer::copy_from(ConstBytes bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data_);
  return buffer;
}

Buffer Buffer::wrap(MutableBytes bytes, std::function<void()> on_release) {
  Buffer buffer;
  buffer.header_ = new WrapperHeader{{}, std::move(on_release)};
  buffer.data_ = bytes.data();
  buffer.size_ = bytes.size();
  return buffer;
}

Buffer Buffer::slice(std::size_t offset, std::size_t size_bytes) const {
  NUDGE_CHECK(offset <= size_ && size_bytes <= size_ - offset);
  Buffer result = *this;
  result.data_ += offset;
  result.size_ = size_bytes;
  return result;
}

void Buffer::release() noexcept {
  if (is_shared() && header_->reference_count.fetch_sub(1, std::memory_order_acq_rel) > 1) return;
  if (header_->allocation_bytes > 0) return BufferCache::release_memory(header_, header_->allocation_bytes);
  const std::unique_ptr<WrapperHeader> wrapper(static_cast<WrapperHeader*>(header_));
  wrapper->on_release();
}

bool operator==(const Buffer& left, const Buffer& right) {
  return left.size_ == right.size_ && (left.empty() || std::memcmp(left.data_, right.data_, left.size_) == 0);
}

std::size_t get_size_bytes(const BufferChain& chain) {
  std::size_t size_bytes = 0;
  for (const Buffer& piece : chain) size_bytes += piece.size();
  return size_bytes;
}

Buffer flatten_chain(const BufferChain& chain) {
  if (chain.size() == 1) return chain.front();
  Buffer result = Buffer::allocate(get_size_bytes(chain));
  std::byte* output = result.get_mutable_bytes().data();
  for (const Buffer& piece : chain) output = std::copy_n(piece.data(), piece.size(), output);
  return result;
}

}  // namespace nudge
