// The layout of a frame. docs/reference/wire-format.md describes it.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/buffer.h"
#include "platform/network.h"

namespace nudge {

inline constexpr std::uint32_t kMaxSegmentCount = 1024;
/// Bounds the time for which a frame can delay the messages of a higher lane.
inline constexpr std::size_t kMaxFrameDataBytes = std::size_t{256} << 10U;
inline constexpr std::uint64_t kMaxMessageBytes = std::uint64_t{64} << 30U;

/// Describes the next bytes of the current message of one lane, or a whole message in shared memory.
struct SegmentHeader {
  std::uint64_t message_bytes = 0;
  std::uint32_t segment_bytes = 0;  ///< With `is_shared`, the offset in the arena instead.
  MessageType type = 0;
  std::uint8_t lane_index = 0;
  std::uint8_t is_shared = 0;
};
static_assert(sizeof(SegmentHeader) == 16);

/// A large bulk message ends on a page boundary, so that a last field of whole pages can go to O_DIRECT as it is.
[[nodiscard]] constexpr std::size_t get_end_alignment(Lane lane, std::uint64_t message_bytes) {
  constexpr std::size_t kPageBytes = 4096;
  return lane == Lane::kBulk && message_bytes >= 16 * kPageBytes ? kPageBytes : 1;
}

struct WireMessage {
  Lane lane = Lane::kControl;
  MessageType type = 0;
  BufferChain payload;
};

}  // namespace nudge
