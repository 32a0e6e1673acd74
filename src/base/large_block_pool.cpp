#include "base/large_block_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace nudge {
namespace {

constexpr std::size_t kMaxPooledBlockCount = 64;
constexpr std::size_t kMinProcessPoolBytes = std::size_t{32} << 20U;

/// It is never destroyed, because static objects may hold buffers.
LargeBlockPool& get_large_block_pool() {
  static auto* const kPool = new LargeBlockPool(kMinProcessPoolBytes);
  return *kPool;
}

}  // namespace

[[gnu::weak]] void* allocate_large_block(std::size_t size_bytes) {
  return get_large_block_pool().allocate_memory(size_bytes);
}

[[gnu::weak]] void release_large_block(void* memory, std::size_t size_bytes) noexcept {
  get_large_block_pool().release_memory(memory, size_bytes);
}

LargeBlockPool::LargeBlockPool(std::size_t min_capacity_bytes) : min_capacity_bytes_(min_capacity_bytes) {
  // So that release_memory allocates nothing.
  blocks_.reserve(kMaxPooledBlockCount);
}

LargeBlockPool::~LargeBlockPool() { shrink_to(0); }

void* LargeBlockPool::allocate_memory(std::size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const auto get_distance = [=](const Block& block) {
    return std::max(block.size_bytes, size_bytes) - std::min(block.size_bytes, size_bytes);
  };
  const Block block = blocks_.empty() ? Block{} : take_block(std::ranges::min_element(blocks_, {}, get_distance));
  void* memory = block.memory;
  if (memory == nullptr) {
    memory = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory != MAP_FAILED) madvise(memory, size_bytes, MADV_HUGEPAGE);
  } else if (block.size_bytes != size_bytes) {
    // A block that grows keeps its pages.
    memory = mremap(block.memory, block.size_bytes, size_bytes, MREMAP_MAYMOVE);
    if (memory == MAP_FAILED) munmap(block.memory, block.size_bytes);
  }
  if (memory == MAP_FAILED) throw std::bad_alloc();
  used_bytes_ += size_bytes;
  return memory;
}

void LargeBlockPool::release_memory(void* memory, std::size_t size_bytes) noexcept {
#ifdef __SANITIZE_ADDRESS__
  ASAN_POISON_MEMORY_REGION(memory, size_bytes);
#endif
  const std::lock_guard lock(mutex_);
  if (blocks_.size() == kMaxPooledBlockCount) shrink_to(pooled_bytes_ - 1);
  blocks_.push_back({memory, size_bytes});
  pooled_bytes_ += size_bytes;
  used_bytes_ -= size_bytes;
  shrink_to(std::max(used_bytes_, min_capacity_bytes_));
}

std::size_t LargeBlockPool::get_pooled_bytes() const {
  const std::lock_guard lock(mutex_);
  return pooled_bytes_;
}

LargeBlockPool::Block LargeBlockPool::take_block(std::vector<Block>::iterator position) noexcept {
  const Block block = *position;
  blocks_.erase(position);
  pooled_bytes_ -= block.size_bytes;
#ifdef __SANITIZE_ADDRESS__
  ASAN_UNPOISON_MEMORY_REGION(block.memory, block.size_bytes);
#endif
  return block;
}

void LargeBlockPool::shrink_to(std::size_t max_pooled_bytes) noexcept {
  while (pooled_bytes_ > max_pooled_bytes) {
    const Block block = take_block(blocks_.begin());
    munmap(block.memory, block.size_bytes);
  }
}

}  // namespace nudge
