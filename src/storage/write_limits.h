// How far a node overlaps storing with computing. See journal/commit-pipeline.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace nudge {

inline constexpr std::uint64_t kMinWindowBytes = 5 << 20;

struct WriteLimits {
  /// True if a step whose first group has been sent is flushed when it ends, without waiting for a group commit.
  bool flushes_large_steps;
  /// True if compressed records of several steps may take the memory that one uncompressed step would.
  bool holds_uncompressed_size;
  /// A group of records is sent before its step ends once it has this much data.
  std::uint64_t group_bytes;
  /// A record shares its patch's blocks until its step commits, so the next step copies each block that it writes.
  std::uint64_t max_held_bytes;
  /// Below max_held_bytes, the records may hold the oldest step and this much.
  std::uint64_t extra_held_bytes;
  /// A batch of smaller pieces is copied once, under the node lock, instead of passing them through 2 links and a disk.
  std::uint64_t min_mean_piece_bytes;
  /// A writer may always have this much unacknowledged.
  std::uint64_t min_window_bytes;
  /// A writer may have half of a step's uncompressed size unacknowledged, if that is within this size.
  std::uint64_t pipelined_window_bytes;
};

/// With few workers, sending takes the cores from the computation and delays the halos, so it waits for the step's end.
/// With more, the event loop and the disk work while the workers compute.
[[nodiscard]] constexpr WriteLimits choose_write_limits(std::uint64_t worker_count) {
  constexpr std::uint64_t kMinPipelinedWorkerCount = 4;
  constexpr std::uint64_t kMebibyte = 1 << 20;
  const bool is_pipelined = worker_count >= kMinPipelinedWorkerCount;
  // The memory bound grows only up to 32 workers, so the stacks and arrays of further ones replace held records, and
  // the shared memory of 4 windows.
  constexpr std::uint64_t kWorkerBytes = 192 << 10;
  const std::uint64_t excess_worker_bytes = (std::clamp<std::uint64_t>(worker_count, 32, 80) - 32) * kWorkerBytes;
  return {.flushes_large_steps = is_pipelined,
          .holds_uncompressed_size = is_pipelined,
          .group_bytes = (is_pipelined ? 2 : 32 * worker_count) * kMebibyte,
          .max_held_bytes = 256 * worker_count * kMebibyte,
          .extra_held_bytes = 12 * kMebibyte - excess_worker_bytes,
          .min_mean_piece_bytes = is_pipelined ? 2048U : 16384U,
          .min_window_bytes = kMinWindowBytes - excess_worker_bytes / 3,
          .pipelined_window_bytes = std::min<std::uint64_t>(is_pipelined ? 2 * worker_count : 0, 64) * kMebibyte};
}

}  // namespace nudge
