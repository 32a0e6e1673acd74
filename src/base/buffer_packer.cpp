#include "base/buffer_packer.h"

#include <algorithm>

#include "base/check.h"
#include "base/large_block_pool.h"

namespace nudge {
namespace {

std::size_t get_padded_size(const Buffer& buffer) {
  return (buffer.size() + Buffer::kDefaultAlignment - 1) & -Buffer::kDefaultAlignment;
}

}  // namespace

void BufferPacker::add_buffer(Buffer& buffer) {
  NUDGE_CHECK(buffer.size() <= kSlabBytes);
  if (buffer.empty()) return;
  if (pending_bytes_ + get_padded_size(buffer) > kSlabBytes) pack_pending_buffers();
  pending_buffers_.push_back(&buffer);
  pending_bytes_ += get_padded_size(buffer);
}

void BufferPacker::finish_packing() {
  for (Buffer* buffer : pending_buffers_) {
    if (buffer->is_shared()) *buffer = Buffer::copy_from(buffer->get_bytes());
  }
  pending_buffers_.clear();
  pending_bytes_ = 0;
}

void BufferPacker::pack_pending_buffers() {
  auto* const memory = static_cast<std::byte*>(allocate_large_block(kSlabBytes));
  const Buffer slab = Buffer::wrap({memory, kSlabBytes}, [memory] { release_large_block(memory, kSlabBytes); });
  std::size_t offset = 0;
  for (Buffer* buffer : pending_buffers_) {
    std::copy_n(buffer->data(), buffer->size(), memory + offset);
    *buffer = slab.slice(offset, buffer->size());
    offset += get_padded_size(*buffer);
  }
  pending_buffers_.clear();
  pending_bytes_ = 0;
}

}  // namespace nudge
