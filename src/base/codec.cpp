#include "base/codec.h"

#include <algorithm>

namespace nudge {
namespace {

/// Below this size a copy is cheaper than another piece.
constexpr std::size_t kMinSharedBytes = 1024;
constexpr std::size_t kMinScratchBytes = 240;
constexpr std::size_t kMaxScratchBytes = 64 * 1024;

}  // namespace

void Encoder::write_buffer(const Buffer& buffer) {
  if (buffer.size() < kMinSharedBytes) return write_bytes(buffer.data(), buffer.size());
  close_piece();
  chain_.push_back(buffer);
}

BufferChain Encoder::take_chain() {
  close_piece();
  return std::exchange(chain_, {});
}

void Encoder::grow_scratch(std::size_t size_bytes) {
  close_piece();
  scratch_ =
      Buffer::allocate(std::max(size_bytes, std::clamp(4 * scratch_.size(), kMinScratchBytes, kMaxScratchBytes)));
  begin_offset_ = 0;
  end_offset_ = 0;
}

void Encoder::close_piece() {
  if (end_offset_ > begin_offset_) chain_.push_back(scratch_.slice(begin_offset_, end_offset_ - begin_offset_));
  begin_offset_ = end_offset_;
}

Buffer Decoder::read_buffer(std::size_t size_bytes) {
  if (size_bytes == 0) return {};
  require_bytes(size_bytes);
  skip_exhausted_pieces();
  if (size_bytes > piece_->size() - offset_) {
    Buffer copy = Buffer::allocate(size_bytes);
    read_across_pieces(copy.get_mutable_bytes().data(), size_bytes);
    return copy;
  }
  remaining_bytes_ -= size_bytes;
  return piece_->slice(std::exchange(offset_, offset_ + size_bytes), size_bytes);
}

BufferChain Decoder::read_chain(std::size_t size_bytes) {
  require_bytes(size_bytes);
  BufferChain chain;
  while (size_bytes > 0) {
    skip_exhausted_pieces();
    chain.push_back(read_buffer(std::min(size_bytes, piece_->size() - offset_)));
    size_bytes -= chain.back().size();
  }
  return chain;
}

void Decoder::require_end() const {
  if (remaining_bytes_ != 0) throw_error("malformed data: {} bytes follow the last field", remaining_bytes_);
}

void Decoder::read_across_pieces(std::byte* data, std::size_t size_bytes) {
  remaining_bytes_ -= size_bytes;
  while (size_bytes > 0) {
    skip_exhausted_pieces();
    const std::size_t count = std::min(size_bytes, piece_->size() - offset_);
    data = std::copy_n(piece_->data() + offset_, count, data);
    offset_ += count;
    size_bytes -= count;
  }
}

void Decoder::skip_exhausted_pieces() {
  while (offset_ == piece_->size()) {
    ++piece_;
    offset_ = 0;
  }
}

}  // namespace nudge
