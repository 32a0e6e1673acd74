#include "base/large_block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <thread>

namespace nudge {
namespace {

TEST(LargeBlockPool, PassesThePagesOfABlockToAnotherThreadAndSize) {
  LargeBlockPool pool(0);
  auto* const former = static_cast<char*>(pool.allocate_memory(4096));
  void* const current = pool.allocate_memory(4096);
  former[7] = 'x';
  std::jthread([&] { pool.release_memory(former, 4096); }).join();
  EXPECT_EQ(pool.get_pooled_bytes(), 4096);
  auto* const grown = static_cast<char*>(pool.allocate_memory(100'000));
  EXPECT_EQ(grown[7], 'x');
  pool.release_memory(current, 4096);
  pool.release_memory(grown, 100'000);
  EXPECT_EQ(pool.get_pooled_bytes(), 0);
  EXPECT_THROW(std::ignore = pool.allocate_memory(std::size_t{1} << 62U), std::bad_alloc);
}

TEST(LargeBlockPool, GivesDisjointBlocksAndHoldsAtMostTheBytesInUse) {
  constexpr std::size_t kMinCapacityBytes = 30'000;
  LargeBlockPool pool(kMinCapacityBytes);
  std::mt19937 random(1);
  std::vector<std::span<char>> blocks;
  std::size_t used_bytes = 0;
  for (int count = 0; count < 3000 || !blocks.empty(); ++count) {
    if (blocks.empty() || (count < 3000 && random() % 100 < 55)) {
      const std::size_t size_bytes = 1 + random() % 20'000;
      std::ranges::fill(blocks.emplace_back(static_cast<char*>(pool.allocate_memory(size_bytes)), size_bytes),
                        static_cast<char>(size_bytes));
      used_bytes += size_bytes;
    } else {
      std::swap(blocks.back(), blocks[random() % blocks.size()]);
      const std::span<char> block = blocks.back();
      ASSERT_EQ(std::ranges::count(block, static_cast<char>(block.size())), block.size());
      pool.release_memory(block.data(), block.size());
      used_bytes -= block.size();
      blocks.pop_back();
    }
    ASSERT_LE(pool.get_pooled_bytes(), std::max(used_bytes, kMinCapacityBytes));
  }
}

}  // namespace
}  // namespace nudge
