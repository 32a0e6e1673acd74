#include "base/buffer_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <thread>

#include "base/buffer.h"

namespace nudge {
namespace {

TEST(BufferCacheTest, ReusesTheLastReleasedAllocationFirst) {
  const BufferCache cache;
  Buffer first = Buffer::allocate(32'768);
  Buffer second = Buffer::allocate(32'768);
  const std::byte* first_data = std::exchange(first, {}).data();
  const std::byte* second_data = std::exchange(second, {}).data();
  const Buffer reused = Buffer::allocate(32'768);
  EXPECT_EQ(reused.data(), second_data);
  EXPECT_EQ(Buffer::allocate(32'768).data(), first_data);
}

TEST(BufferCacheTest, DoesNotReuseAnAllocationThatASliceShares) {
  const BufferCache cache;
  const Buffer slice = Buffer::allocate(1000).slice(0, 10);
  EXPECT_NE(Buffer::allocate(1000).data(), slice.data());
}

TEST(BufferCacheTest, CapacityOfWorkersGrowsWithThePatchesWithinTheMemoryBound) {
  constexpr std::uint64_t kMib = 1 << 20;
  for (const std::size_t worker_count : {1, 28, 128, 768}) {
    for (const std::uint64_t state_bytes : {0 * kMib, 6 * kMib, 1000 * kMib}) {
      EXPECT_LE(worker_count * BufferCache::compute_worker_capacity(worker_count, state_bytes),
                8 * kMib + state_bytes / 2);
    }
    // Each worker has 8 patches of 256 KiB, and room for at least 3.
    EXPECT_GE(BufferCache::compute_worker_capacity(worker_count, worker_count * 2 * kMib), 3 * kMib / 4);
  }
  EXPECT_EQ(BufferCache::compute_worker_capacity(1, 0), BufferCache::kMaxCachedBytes);
}

TEST(BufferCacheTest, BuffersOfAllSizesAreAlignedAndOutliveTheirCache) {
  std::vector<Buffer> buffers;
  std::jthread([&] {
    const BufferCache cache;
    for (std::size_t size_bytes = 1; size_bytes < 2 * BufferCache::kMaxCachedBytes; size_bytes += size_bytes / 9 + 1) {
      std::ignore = Buffer::allocate(size_bytes - 1);
      std::ranges::fill(buffers.emplace_back(Buffer::allocate(size_bytes)).get_mutable_bytes(),
                        static_cast<std::byte>(size_bytes));
    }
  }).join();
  for (const Buffer& buffer : buffers) {
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % 64, 0U);
    EXPECT_EQ(std::ranges::count(buffer.get_bytes(), static_cast<std::byte>(buffer.size())), buffer.size());
  }
}

}  // namespace
}  // namespace nudge
