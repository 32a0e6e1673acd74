// Passes released allocations from thread to thread. The heap returns each to the arena of the thread that allocated
// it, so every arena keeps its own peak. See journal/bugs/engine/messages-in-many-arenas.md.
#pragma once

#include <cstddef>
#include <map>
#include <mutex>

namespace nudge {

/// The pooled and the used bytes together never exceed the peak of the used bytes. Thread-safe.
class SharedBlockPool {
 public:
  SharedBlockPool() = default;
  SharedBlockPool(const SharedBlockPool&) = delete;
  SharedBlockPool& operator=(const SharedBlockPool&) = delete;
  ~SharedBlockPool();

  /// Returns a block of operator new. Throws std::bad_alloc.
  [[nodiscard]] void* allocate_memory(std::size_t size_bytes);
  /// Takes any block of operator new that can hold a pointer.
  void release_memory(void* memory, std::size_t size_bytes) noexcept;

 private:
  struct FreeBlock {
    FreeBlock* next;
  };
  using FreeLists = std::map<std::size_t, FreeBlock*>;

  /// The caller holds the mutex.
  [[nodiscard]] void* take_block(FreeLists::iterator list) noexcept;

  std::mutex mutex_;
  FreeLists free_lists_;  ///< By size. None is empty.
};

}  // namespace nudge
