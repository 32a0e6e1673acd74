// Reuses the allocation that a thread released last, which is the most likely to be in its processor cache.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace nudge {

/// While it exists, the Buffers that its thread releases return to it, and not to the heap.
class BufferCache {
 public:
  static constexpr std::size_t kMaxCachedBytes = std::size_t{4} << 20U;

  explicit BufferCache(std::size_t capacity_bytes = kMaxCachedBytes);
  BufferCache(const BufferCache&) = delete;
  BufferCache& operator=(const BufferCache&) = delete;
  ~BufferCache();

  /// The capacity for each of a node's workers, if its patches take `state_bytes`. In all it is at most 8 MiB plus half
  /// of `state_bytes`. See journal/buffer-caches.md.
  [[nodiscard]] static std::size_t compute_worker_capacity(std::size_t worker_count, std::uint64_t state_bytes);
  void set_capacity(std::size_t capacity_bytes);

  /// Rounds `size_bytes` up to its size class, by at most an eighth. Sizes that are never cached stay as they are.
  [[nodiscard]] static std::size_t round_size(std::size_t size_bytes);
  /// These two use the calling thread's cache, or the heap if it has none. `size_bytes` is a result of round_size.
  [[nodiscard]] static void* allocate_memory(std::size_t size_bytes);
  static void release_memory(void* memory, std::size_t size_bytes) noexcept;
  /// From now on, the process's blocks of 4 KiB to 2 MiB pass through one SharedBlockPool instead. That costs a lock
  /// for each, and is for a node that holds many of them at once.
  static void enable_shared_pool();

 private:
  struct FreeBlock {
    FreeBlock* next;
  };

  void clear() noexcept;

  std::array<FreeBlock*, 192> free_lists_{};  ///< By size class.
  std::size_t capacity_bytes_;
  std::size_t cached_bytes_ = 0;
  BufferCache* enclosing_cache_;
};

}  // namespace nudge
