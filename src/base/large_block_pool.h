// Passes the pages of large allocations from thread to thread. The heap keeps them per arena or unmaps them, so a block
// that some worker replaces in each step would get new pages each time. See journal/particles.md.
#pragma once

#include <cstddef>
#include <mutex>
#include <vector>

namespace nudge {

/// Maps new memory only when it is empty. Holds at most as many bytes as are in use, or `min_capacity_bytes`.
/// Thread-safe.
class LargeBlockPool {
 public:
  explicit LargeBlockPool(std::size_t min_capacity_bytes);
  LargeBlockPool(const LargeBlockPool&) = delete;
  LargeBlockPool& operator=(const LargeBlockPool&) = delete;
  ~LargeBlockPool();

  /// Throws std::bad_alloc.
  [[nodiscard]] void* allocate_memory(std::size_t size_bytes);
  void release_memory(void* memory, std::size_t size_bytes) noexcept;
  [[nodiscard]] std::size_t get_pooled_bytes() const;

 private:
  struct Block {
    void* memory = nullptr;
    std::size_t size_bytes = 0;
  };

  // The caller holds the mutex.
  [[nodiscard]] Block take_block(std::vector<Block>::iterator position) noexcept;
  /// Unmaps the oldest blocks.
  void shrink_to(std::size_t max_pooled_bytes) noexcept;

  std::size_t min_capacity_bytes_;
  mutable std::mutex mutex_;
  std::vector<Block> blocks_;  ///< The oldest first.
  std::size_t pooled_bytes_ = 0;
  std::size_t used_bytes_ = 0;
};

// These use the pool of the process. They are weak symbols, so that a program which replaces operator new to count its
// allocations can replace them too.
[[nodiscard]] void* allocate_large_block(std::size_t size_bytes);
void release_large_block(void* memory, std::size_t size_bytes) noexcept;

}  // namespace nudge
