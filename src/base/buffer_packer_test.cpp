#include "base/buffer_packer.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

TEST(BufferPacker, DetachesSlicesAndKeepsTheirBytes) {
  constexpr std::size_t kSliceBytes = 50'001;
  constexpr std::size_t kSliceCount = 100;
  Buffer source = Buffer::allocate(kSliceCount * kSliceBytes);
  for (std::size_t index = 0; index < source.size(); ++index)
    source.get_mutable_bytes()[index] = static_cast<std::byte>(index % 251);
  std::vector<Buffer> slices(kSliceCount);
  BufferPacker packer;
  for (std::size_t index = 0; index < kSliceCount; ++index) {
    slices[index] = source.slice(index * kSliceBytes, kSliceBytes);
    packer.add_buffer(slices[index]);
  }
  packer.finish_packing();

  EXPECT_FALSE(source.is_shared());
  constexpr std::size_t kPackedCount = 2 * (BufferPacker::kSlabBytes / kSliceBytes);
  for (std::size_t index = 0; index < kSliceCount; ++index) {
    EXPECT_EQ(slices[index], source.slice(index * kSliceBytes, kSliceBytes));
    EXPECT_EQ(slices[index].is_shared(), index < kPackedCount) << index;
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(slices[index].data()) % Buffer::kDefaultAlignment, 0U);
  }
}

}  // namespace
}  // namespace nudge
