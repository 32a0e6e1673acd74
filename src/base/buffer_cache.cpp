#include "base/buffer_cache.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <new>
#include <utility>

#include "base/large_block_pool.h"
#include "base/shared_block_pool.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace nudge {
namespace {

constexpr std::size_t kMaxCachedBlockBytes = BufferCache::kMaxCachedBytes / 2;
/// For the caches of all workers of a node without patches. A worker's stack and arrays count towards its share.
constexpr std::size_t kBaseTotalCachedBytes = std::size_t{8} << 20U;
constexpr std::size_t kAssumedWorkerBytes = std::size_t{128} << 10U;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20U;
constexpr std::size_t kMinSharedBlockBytes = std::size_t{4} << 10U;
constexpr std::size_t kMinPooledBlockBytes = std::size_t{8} << 20U;

thread_local BufferCache* thread_cache = nullptr;
/// Never destroyed, because threads may release Buffers while the process exits.
std::atomic<SharedBlockPool*> shared_pool = nullptr;

SharedBlockPool* find_shared_pool(std::size_t size_bytes) {
  const bool is_shared_size = size_bytes >= kMinSharedBlockBytes && size_bytes <= kMaxCachedBlockBytes;
  return is_shared_size ? shared_pool.load(std::memory_order_acquire) : nullptr;
}

/// There are 8 size classes between two powers of two, and none is narrower than 16 bytes.
std::size_t get_class_shift(std::size_t size_bytes) { return std::max<std::size_t>(std::bit_width(size_bytes), 8) - 4; }

std::size_t get_size_class(std::size_t size_bytes) {
  const std::size_t shift = get_class_shift(size_bytes);
  return 8 * shift + (size_bytes >> shift);
}

}  // namespace

BufferCache::BufferCache(std::size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes), enclosing_cache_(std::exchange(thread_cache, this)) {}

BufferCache::~BufferCache() {
  thread_cache = enclosing_cache_;
  clear();
}

std::size_t BufferCache::compute_worker_capacity(std::size_t worker_count, std::uint64_t state_bytes) {
  const std::size_t share_bytes = (kBaseTotalCachedBytes + state_bytes / 2) / worker_count;
  return std::min(kMaxCachedBytes, share_bytes - std::min(share_bytes, kAssumedWorkerBytes));
}

void BufferCache::set_capacity(std::size_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  if (cached_bytes_ > capacity_bytes_) clear();
}

std::size_t BufferCache::round_size(std::size_t size_bytes) {
  // Mappings of whole huge pages keep them when they move.
  if (size_bytes >= kMinPooledBlockBytes)
    return std::max(size_bytes, (size_bytes + kHugePageBytes - 1) & -kHugePageBytes);
  if (size_bytes > kMaxCachedBlockBytes) return size_bytes;
  const std::size_t mask = (std::size_t{1} << get_class_shift(size_bytes)) - 1;
  return (size_bytes + mask) & ~mask;
}

void* BufferCache::allocate_memory(std::size_t size_bytes) {
  if (size_bytes >= kMinPooledBlockBytes) return allocate_large_block(size_bytes);
  if (SharedBlockPool* pool = find_shared_pool(size_bytes)) return pool->allocate_memory(size_bytes);
  if (thread_cache == nullptr || size_bytes > kMaxCachedBlockBytes) return ::operator new(size_bytes);
  FreeBlock*& head = thread_cache->free_lists_[get_size_class(size_bytes)];
  if (head == nullptr) return ::operator new(size_bytes);
#ifdef __SANITIZE_ADDRESS__
  ASAN_UNPOISON_MEMORY_REGION(head, size_bytes);
#endif
  thread_cache->cached_bytes_ -= size_bytes;
  return std::exchange(head, head->next);
}

void BufferCache::release_memory(void* memory, std::size_t size_bytes) noexcept {
  if (size_bytes >= kMinPooledBlockBytes) return release_large_block(memory, size_bytes);
  if (SharedBlockPool* pool = find_shared_pool(size_bytes)) return pool->release_memory(memory, size_bytes);
  if (thread_cache == nullptr || size_bytes > std::min(kMaxCachedBlockBytes, thread_cache->capacity_bytes_))
    return ::operator delete(memory);
  // Otherwise sizes that are no longer in use could fill the cache for good.
  if (thread_cache->cached_bytes_ + size_bytes > thread_cache->capacity_bytes_) thread_cache->clear();
  FreeBlock*& head = thread_cache->free_lists_[get_size_class(size_bytes)];
  head = new (memory) FreeBlock{head};
#ifdef __SANITIZE_ADDRESS__
  ASAN_POISON_MEMORY_REGION(head + 1, size_bytes - sizeof(FreeBlock));
#endif
  thread_cache->cached_bytes_ += size_bytes;
}

void BufferCache::enable_shared_pool() {
  static std::once_flag once;
  std::call_once(once, [] {
    // Another thread may hold the pool's mutex during a fork.
    pthread_atfork(nullptr, nullptr, [] { shared_pool = nullptr; });
    shared_pool = new SharedBlockPool;
  });
}

void BufferCache::clear() noexcept {
  for (FreeBlock*& head : free_lists_) {
    while (head != nullptr) ::operator delete(std::exchange(head, head->next));
  }
  cached_bytes_ = 0;
}

}  // namespace nudge
