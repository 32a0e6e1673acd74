#include "base/shared_block_pool.h"

#include <new>
#include <utility>

namespace nudge {

SharedBlockPool::~SharedBlockPool() {
  while (!free_lists_.empty()) ::operator delete(take_block(free_lists_.begin()));
}

void* SharedBlockPool::allocate_memory(std::size_t size_bytes) {
  {
    const std::lock_guard guard(mutex_);
    if (const auto list = free_lists_.find(size_bytes); list != free_lists_.end()) return take_block(list);
    // Otherwise sizes that are no longer in use would stay in the pool.
    for (std::size_t freed_bytes = 0; freed_bytes < size_bytes && !free_lists_.empty();) {
      freed_bytes += free_lists_.begin()->first;
      ::operator delete(take_block(free_lists_.begin()));
    }
  }
  return ::operator new(size_bytes);
}

void SharedBlockPool::release_memory(void* memory, std::size_t size_bytes) noexcept {
  const std::lock_guard guard(mutex_);
  FreeBlock*& head = free_lists_[size_bytes];
  head = new (memory) FreeBlock{head};
}

void* SharedBlockPool::take_block(FreeLists::iterator list) noexcept {
  FreeBlock* block = std::exchange(list->second, list->second->next);
  if (list->second == nullptr) free_lists_.erase(list);
  return block;
}

}  // namespace nudge
