// The differences that make a chunk compressible. docs/reference/segment-format.md defines them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace nudge {

inline constexpr std::uint8_t kMaxDifferenceOrder = 2;

/// The position of a chunk in its array, in words. A zero stride stands for a missing axis.
struct ChunkLayout {
  std::uint16_t row_stride = 0;
  std::uint16_t plane_stride = 0;
  std::uint16_t first_index = 0;  ///< Modulo the larger stride.
};

/// Writes the differences of `order` along each axis. `input` has as many words as `output`, and does not overlap it.
/// `order` is at most kMaxDifferenceOrder.
void compute_differences(const std::byte* input, std::span<std::uint64_t> output, const ChunkLayout& layout,
                         std::uint8_t order);
/// The inverse of compute_differences.
void sum_differences(std::span<std::uint64_t> words, const ChunkLayout& layout, std::uint8_t order);

}  // namespace nudge
