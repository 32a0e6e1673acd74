// A sequence of arrays in the bytes of a block or a message. Each is its element count, then its elements, padded to 8.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "nudge/core.h"

namespace nudge::mesh {

[[nodiscard]] constexpr std::size_t pad_to_words(std::size_t size_bytes) { return (size_bytes + 7) / 8 * 8; }

/// Elements must have no padding bytes, since blocks and messages are compared and hashed.
class ArrayPacker {
 public:
  ArrayPacker() { bytes_.reserve(kInitialCapacityBytes); }

  template <typename Range>
  void append_array(const Range& elements) {
    const std::uint64_t count = std::size(elements);
    append_bytes(std::as_bytes(std::span(&count, 1)));
    append_bytes(std::as_bytes(std::span(elements)));
    bytes_.resize(pad_to_words(bytes_.size()));
  }
  template <typename Value>
  void append_value(const Value& value) {
    append_array(std::span(&value, 1));
  }
  /// Appends an array of `count` doubles, and returns it. The next change invalidates the result.
  std::span<double> append_zeros(std::uint64_t count) {
    append_bytes(std::as_bytes(std::span(&count, 1)));
    bytes_.resize(bytes_.size() + count * sizeof(double));
    return view_as<double>(std::span(bytes_)).last(count);
  }
  /// `bytes` are packed arrays.
  void append_bytes(ConstBytes bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void clear() { bytes_.clear(); }

  [[nodiscard]] ConstBytes get_bytes() const { return bytes_; }

 private:
  static constexpr std::size_t kInitialCapacityBytes = 1000;

  std::vector<std::byte> bytes_;
};

/// Returns views of the bytes, which must be aligned to 8.
class ArrayUnpacker {
 public:
  explicit ArrayUnpacker(ConstBytes bytes) : bytes_(bytes) {}

  template <typename Value = double>
  std::span<const Value> read_array() {
    const std::size_t size_bytes = view_as<std::uint64_t>(bytes_).front() * sizeof(Value);
    const ConstBytes elements = bytes_.subspan(sizeof(std::uint64_t), size_bytes);
    bytes_ = bytes_.subspan(sizeof(std::uint64_t) + pad_to_words(size_bytes));
    return view_as<Value>(elements);
  }
  template <typename Value>
  const Value& read_value() {
    return read_array<Value>().front();
  }

  [[nodiscard]] ConstBytes get_unread_bytes() const { return bytes_; }
  [[nodiscard]] bool is_at_end() const { return bytes_.empty(); }

 private:
  ConstBytes bytes_;
};

inline void send_bytes(TaskContext& task, PatchId destination, MessageTag tag, ConstBytes bytes) {
  std::copy_n(bytes.data(), bytes.size(), task.send(destination, tag, bytes.size()).data());
}

inline void store_bytes(TaskContext& task, BlockId block, ConstBytes bytes) {
  std::copy_n(bytes.data(), bytes.size(), task.resize_block(block, bytes.size(), Lifetime::kStep).data());
}

/// Gives `block` the size of `count` doubles for the rest of the step. New values are zero.
inline std::span<double> resize_values(TaskContext& task, BlockId block, std::size_t count) {
  return view_as<double>(task.resize_block(block, count * sizeof(double), Lifetime::kStep));
}

inline std::span<double> write_values(TaskContext& task, BlockId block) {
  return view_as<double>(task.write_block(block));
}

inline std::span<const double> read_values(const TaskContext& task, BlockId block) {
  return view_as<double>(task.read_block(block));
}

inline void append_values(std::vector<double>& target, std::span<const double> values) {
  target.insert(target.end(), values.begin(), values.end());
}

/// Removes the first `count` elements from `values` and returns them.
template <typename Value>
std::span<Value> take_prefix(std::span<Value>& values, std::size_t count) {
  return std::exchange(values, values.subspan(count)).first(count);
}

}  // namespace nudge::mesh
