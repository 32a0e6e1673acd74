// Binary encoding of plain structs, as cereal archives over BufferChain.
//
// A struct lists its members with NUDGE_FIELDS. Numbers are little-endian at their natural width. A container, string
// or Buffer is a 64-bit count followed by its elements. An optional is one byte, 1 if absent, and then the value.
#pragma once

#include <bit>
#include <cereal/cereal.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <type_traits>

#include "base/buffer.h"
#include "base/check.h"

#define NUDGE_FIELDS(...)            \
  template <typename Archive>        \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

namespace nudge {

static_assert(std::endian::native == std::endian::little);

/// Appends values to a chain. Large Buffers are shared, not copied.
class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  Encoder() : OutputArchive(this) {}

  void write_bytes(const void* data, std::size_t size_bytes) {
    if (size_bytes == 0) return;
    if (size_bytes > scratch_.size() - end_offset_) grow_scratch(size_bytes);
    std::memcpy(scratch_.get_mutable_bytes().data() + end_offset_, data, size_bytes);
    end_offset_ += size_bytes;
  }
  void write_buffer(const Buffer& buffer);
  [[nodiscard]] BufferChain take_chain();

 private:
  void grow_scratch(std::size_t size_bytes);
  void close_piece();

  BufferChain chain_;
  Buffer scratch_;
  std::size_t begin_offset_ = 0;
  std::size_t end_offset_ = 0;
};

/// Reads values from a chain, which must outlive it. Throws Error on truncated input. Decoded Buffers share the
/// chain's memory where they lie in one piece, and may be unaligned.
class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(const BufferChain& chain)
      : InputArchive(this), piece_(chain.data()), remaining_bytes_(get_size_bytes(chain)) {}

  void read_bytes(void* data, std::size_t size_bytes) {
    if (size_bytes == 0) return;
    require_bytes(size_bytes);
    if (size_bytes > piece_->size() - offset_) return read_across_pieces(static_cast<std::byte*>(data), size_bytes);
    std::memcpy(data, piece_->data() + offset_, size_bytes);
    offset_ += size_bytes;
    remaining_bytes_ -= size_bytes;
  }
  [[nodiscard]] Buffer read_buffer(std::size_t size_bytes);
  /// Never copies.
  [[nodiscard]] BufferChain read_chain(std::size_t size_bytes);
  void require_bytes(std::size_t size_bytes) const {
    if (size_bytes > remaining_bytes_) {
      throw_error("truncated data: {} bytes are needed and {} remain", size_bytes, remaining_bytes_);
    }
  }
  void require_end() const;
  [[nodiscard]] std::size_t get_remaining_bytes() const { return remaining_bytes_; }

 private:
  void read_across_pieces(std::byte* data, std::size_t size_bytes);
  void skip_exhausted_pieces();

  const Buffer* piece_;
  std::size_t offset_ = 0;
  std::size_t remaining_bytes_;
};

template <typename T>
std::enable_if_t<std::is_arithmetic_v<T>> save(Encoder& encoder, const T& value) {
  encoder.write_bytes(&value, sizeof(value));
}
template <typename T>
std::enable_if_t<std::is_arithmetic_v<T>> load(Decoder& decoder, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, std::uint8_t, T> stored{};
  decoder.read_bytes(&stored, sizeof(stored));
  value = static_cast<T>(stored);
}
template <typename T>
void save(Encoder& encoder, const cereal::SizeTag<T>& tag) {
  encoder(tag.size);
}
/// Every element takes at least one byte, so a forged count cannot cause an unbounded allocation.
template <typename T>
void load(Decoder& decoder, cereal::SizeTag<T>& tag) {
  decoder(tag.size);
  decoder.require_bytes(tag.size);
}
template <typename T>
void save(Encoder& encoder, const cereal::BinaryData<T>& binary) {
  encoder.write_bytes(binary.data, binary.size);
}
template <typename T>
void load(Decoder& decoder, cereal::BinaryData<T>& binary) {
  decoder.read_bytes(binary.data, binary.size);
}
template <typename T>
void save(Encoder& encoder, const cereal::NameValuePair<T>& pair) {
  encoder(pair.value);
}
template <typename T>
void load(Decoder& decoder, cereal::NameValuePair<T>& pair) {
  decoder(pair.value);
}
inline void save(Encoder& encoder, const Buffer& buffer) {
  encoder(static_cast<std::uint64_t>(buffer.size()));
  encoder.write_buffer(buffer);
}
inline void load(Decoder& decoder, Buffer& buffer) {
  std::uint64_t size_bytes = 0;
  decoder(size_bytes);
  buffer = decoder.read_buffer(size_bytes);
}

template <typename... Values>
[[nodiscard]] BufferChain encode(const Values&... values) {
  Encoder encoder;
  encoder(values...);
  return encoder.take_chain();
}

/// Throws Error unless `chain` holds exactly one T.
template <typename T>
[[nodiscard]] T decode(const BufferChain& chain) {
  Decoder decoder(chain);
  T value{};
  decoder(value);
  decoder.require_end();
  return value;
}

}  // namespace nudge

CEREAL_SETUP_ARCHIVE_TRAITS(nudge::Decoder, nudge::Encoder)
