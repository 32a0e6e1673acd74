// Which operations of a data directory may overtake each other. See journal/disk-queues.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "platform/disk.h"

namespace nudge {

/// Assigns each file to a queue. Segments have their own, so that a sync of the log never waits for them, and so that
/// the copies of the 3 writers that a disk serves are verified and written in parallel.
class DiskQueueSelector {
 public:
  /// The queue of all files but segments.
  static constexpr std::size_t kControlQueueIndex = 0;

  /// For the data directory of a node with `worker_count` workers. Zero gives a single queue.
  explicit DiskQueueSelector(std::size_t worker_count)
      : segment_queue_count_(std::min(worker_count, kMaxSegmentQueueCount)) {}

  [[nodiscard]] std::size_t get_queue_count() const { return 1 + segment_queue_count_; }

  /// Always the same for one name. The segments of one writer share a queue, where they reuse each other's files.
  [[nodiscard]] std::size_t select_queue(const std::string& name) {
    if (segment_queue_count_ == 0 || !name.ends_with(kSegmentExtension)) return kControlQueueIndex;
    if (segment_queue_count_ == 1) return 1;
    const std::string_view writer = std::string_view(name).substr(0, name.find('-'));
    const auto next_index = static_cast<std::uint8_t>(1 + queue_by_writer_.size() % segment_queue_count_);
    return queue_by_writer_.try_emplace(hash_bytes(std::as_bytes(std::span(writer))).low, next_index).first->second;
  }

 private:
  static constexpr std::size_t kMaxSegmentQueueCount = 4;

  std::size_t segment_queue_count_;
  absl::flat_hash_map<std::uint64_t, std::uint8_t> queue_by_writer_;
};

}  // namespace nudge
