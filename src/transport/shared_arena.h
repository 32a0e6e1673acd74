// The shared memory through which a local link passes large messages. See journal/shared-memory.md.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"

namespace nudge {

/// Only the pages in use take memory.
inline constexpr std::size_t kArenaBytes = std::size_t{64} << 20U;

/// One direction of one connection has one arena. The sender copies a message into a block and sends its offset over
/// the socket. The receiver uses the bytes in place, and then clears the block's flag. Neither end ever waits for the
/// other, so either may crash or pause.
class ArenaWriter {
 public:
  ArenaWriter() = default;
  ArenaWriter(const ArenaWriter&) = delete;
  ArenaWriter& operator=(const ArenaWriter&) = delete;
  ~ArenaWriter();

  /// Returns the offset of the copy, which ends on a multiple of `end_alignment`. Returns nothing if the message must
  /// take the socket: because of its size, or because the arena is full or cannot be created.
  [[nodiscard]] std::optional<std::size_t> store_message(const BufferChain& payload, std::size_t end_alignment);
  /// Returns to the kernel the pages beyond the highest block that was in use since the previous call.
  void release_unused_pages();

  /// The memory file, from its creation until close_descriptor. The peer needs it before the first offset.
  [[nodiscard]] std::optional<int> get_descriptor() const { return descriptor_; }
  void close_descriptor();

 private:
  struct Block {
    std::size_t flag_offset;
    std::size_t end_offset;
  };

  [[nodiscard]] bool create_arena();
  void remove_released_blocks();

  std::shared_ptr<std::byte> mapping_;
  std::optional<int> descriptor_;
  std::vector<Block> blocks_;  ///< By offset.
  std::size_t resident_bytes_ = 0;
  std::size_t recently_used_bytes_ = 0;
};

class ArenaReader {
 public:
  /// Maps the peer's arena, and closes `descriptor`. Throws Error.
  void attach_arena(int descriptor);
  /// The Buffer may outlive this object and the peer. Throws Error if the range is not a block of the arena.
  [[nodiscard]] Buffer get_message(std::size_t offset, std::size_t size_bytes) const;

 private:
  std::shared_ptr<std::byte> mapping_;
};

}  // namespace nudge
