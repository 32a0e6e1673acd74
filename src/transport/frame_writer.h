// Turns the queued messages of one connection into frames.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "transport/authenticator.h"
#include "transport/frame.h"
#include "transport/iovec_queue.h"
#include "transport/shared_arena.h"

namespace nudge {

class FrameWriter {
 public:
  void enqueue_message(WireMessage message);
  /// Whether a message has bytes that are in no frame yet.
  [[nodiscard]] bool has_messages() const {
    return std::ranges::any_of(queues_, [](const LaneQueue& queue) { return !queue.messages.empty(); });
  }
  [[nodiscard]] bool has_urgent_messages() const {
    return !get_queue(Lane::kControl).messages.empty() || !get_queue(Lane::kHalo).messages.empty();
  }

  /// Builds the next frame, highest lane first, and returns its payload bytes. Without messages the frame has no
  /// segments. The previous frame must have been consumed. The messages that `arena` accepts are copied into it.
  std::size_t build_frame(Authenticator& authenticator, ArenaWriter* arena = nullptr);
  /// The unsent part of the frame.
  [[nodiscard]] const IovecQueue& get_output() const { return output_; }
  void consume_output(std::size_t size_bytes);

 private:
  struct LaneQueue {
    std::deque<WireMessage> messages;
    // The position in the first message.
    std::uint64_t message_bytes = 0;
    std::uint64_t remaining_bytes = 0;
    std::size_t piece_index = 0;
    std::size_t piece_offset = 0;
  };

  [[nodiscard]] const LaneQueue& get_queue(Lane lane) const { return queues_[static_cast<std::size_t>(lane)]; }
  /// Returns zero unless `arena` accepts the first message.
  std::size_t add_shared_segment(LaneQueue& queue, ArenaWriter& arena);
  std::size_t add_segment(LaneQueue& queue, std::size_t max_bytes);

  std::array<LaneQueue, kLaneCount> queues_;
  std::vector<SegmentHeader> segments_;
  std::vector<ConstBytes> data_ranges_;
  std::vector<BufferChain> finished_payloads_;  ///< Alive until the frame is consumed.
  std::vector<std::byte> header_;
  AuthenticationTag data_tag_{};
  IovecQueue output_;
};

}  // namespace nudge
