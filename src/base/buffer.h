// Reference-counted bytes that pass from task to socket to disk without being copied.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <utility>
#include <vector>

#include "nudge/types.h"

namespace nudge {

/// A slice of a shared allocation. Copies share the bytes, so write only to bytes that nobody else can see yet.
/// Distinct Buffer objects may be used from different threads.
class Buffer {
 public:
  /// A cache line, and the widest vector register.
  static constexpr std::size_t kDefaultAlignment = 64;

  Buffer() = default;
  Buffer(const Buffer& other) noexcept : header_(other.header_), data_(other.data_), size_(other.size_) {
    if (header_ != nullptr) header_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Buffer(Buffer&& other) noexcept
      : header_(std::exchange(other.header_, nullptr)),
        data_(std::exchange(other.data_, nullptr)),
        size_(std::exchange(other.size_, 0)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(header_, other.header_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Buffer() {
    if (header_ != nullptr) release();
  }

  /// Uninitialized bytes. `alignment` is a power of two.
  [[nodiscard]] static Buffer allocate(std::size_t size_bytes, std::size_t alignment = kDefaultAlignment);
  [[nodiscard]] static Buffer copy_from(ConstBytes bytes);
  /// Refers to bytes that the caller keeps valid until `on_release` runs, on the thread that drops the last reference.
  [[nodiscard]] static Buffer wrap(MutableBytes bytes, std::function<void()> on_release);

  [[nodiscard]] const std::byte* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] ConstBytes get_bytes() const { return {data_, size_}; }
  [[nodiscard]] MutableBytes get_mutable_bytes() { return {data_, size_}; }
  /// True if another Buffer refers to the same allocation.
  [[nodiscard]] bool is_shared() const {
    return header_ != nullptr && header_->reference_count.load(std::memory_order_acquire) > 1;
  }
  /// Shares `size_bytes` bytes from `offset`, and keeps the whole allocation alive.
  [[nodiscard]] Buffer slice(std::size_t offset, std::size_t size_bytes) const;

  /// Compares contents.
  friend bool operator==(const Buffer& left, const Buffer& right);

 private:
  struct alignas(16) Header {
    std::atomic<std::size_t> reference_count{1};
    std::size_t allocation_bytes = 0;  ///< Zero in a WrapperHeader.
  };
  struct WrapperHeader;
  void release() noexcept;

  Header* header_ = nullptr;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

/// A byte string in pieces. The piece boundaries carry no meaning.
using BufferChain = std::vector<Buffer>;

[[nodiscard]] std::size_t get_size_bytes(const BufferChain& chain);
/// Returns the chain's bytes in one piece. Copies only if there are several pieces.
[[nodiscard]] Buffer flatten_chain(const BufferChain& chain);

}  // namespace nudge
