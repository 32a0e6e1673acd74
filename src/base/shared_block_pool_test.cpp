#include "base/shared_block_pool.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>
#include <vector>

namespace nudge {
namespace {

constexpr std::size_t kBlockBytes = 4096;

TEST(SharedBlockPoolTest, ReusesTheBlockOfAnotherThread) {
  SharedBlockPool pool;
  void* block = pool.allocate_memory(kBlockBytes);
  std::thread([&] { pool.release_memory(block, kBlockBytes); }).join();
  void* next_block = pool.allocate_memory(kBlockBytes);
  EXPECT_EQ(next_block, block);
  pool.release_memory(next_block, kBlockBytes);
}

TEST(SharedBlockPoolTest, FreesTheBlocksOfFormerSizes) {
  constexpr std::size_t kPeakBytes = 4 << 20;
  SharedBlockPool pool;
  const std::size_t initial_bytes = mallinfo2().uordblks;
  for (const std::size_t size_bytes : {kBlockBytes, 8 * kBlockBytes, 2 * kBlockBytes}) {
    std::vector<void*> blocks(kPeakBytes / size_bytes);
    for (void*& block : blocks) block = pool.allocate_memory(size_bytes);
    for (void* block : blocks) pool.release_memory(block, size_bytes);
  }
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + kPeakBytes * 9 / 8);
}

}  // namespace
}  // namespace nudge
