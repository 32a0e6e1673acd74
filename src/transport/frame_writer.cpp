#include "transport/frame_writer.h"

#include <algorithm>

#include "base/check.h"
#include "transport/messenger.h"

namespace nudge {
namespace {

/// A frame is delivered when its last byte arrives, so the lanes of large transfers fill a frame that has messages of a
/// higher lane only this far.
constexpr std::size_t kMaxMixedFrameDataBytes = std::size_t{16} << 10U;

void append_bytes(std::vector<std::byte>& output, ConstBytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

/// Reduction results and log entries go to many peers, which keep them. In arenas the sender would hold a copy for
/// each peer, while all sockets send from one.
bool is_shareable(MessageType type) {
  const auto protocol = static_cast<Protocol>(type >> 8U);
  return protocol != Protocol::kReduction && protocol != Protocol::kConsensus && protocol != Protocol::kMembership;
}

}  // namespace

void FrameWriter::enqueue_message(WireMessage message) {
  queues_[static_cast<std::size_t>(message.lane)].messages.push_back(std::move(message));
}

std::size_t FrameWriter::build_frame(Authenticator& authenticator, ArenaWriter* arena) {
  NUDGE_CHECK(output_.get_remaining_bytes() == 0);
  segments_.clear();
  data_ranges_.clear();
  std::size_t data_bytes = 0;
  for (LaneQueue& queue : queues_) {
    const bool is_mixed = &queue >= &get_queue(Lane::kMigration) && !segments_.empty();
    const std::size_t limit_bytes = is_mixed ? kMaxMixedFrameDataBytes : kMaxFrameDataBytes;
    while (!queue.messages.empty() && data_bytes < limit_bytes && segments_.size() < kMaxSegmentCount) {
      const bool can_share = arena != nullptr && queue.remaining_bytes == 0;
      // A message is shared only whole, so one that must not delay this frame waits for the next.
      if (can_share && is_mixed && data_bytes + get_size_bytes(queue.messages.front().payload) > limit_bytes) break;
      const std::size_t shared_bytes = can_share ? add_shared_segment(queue, *arena) : 0;
      data_bytes += shared_bytes > 0 ? shared_bytes : add_segment(queue, limit_bytes - data_bytes);
    }
  }

  const auto segment_count = static_cast<std::uint32_t>(segments_.size());
  header_.clear();
  append_bytes(header_, std::as_bytes(std::span(&segment_count, 1)));
  append_bytes(header_, std::as_bytes(std::span(segments_)));
  authenticator.add_bytes(header_);
  append_bytes(header_, authenticator.finish_tag());
  output_.add_range(header_.data(), header_.size());

  for (const ConstBytes range : data_ranges_) {
    authenticator.add_bytes(range);
    output_.add_range(range.data(), range.size());
  }
  data_tag_ = authenticator.finish_tag();
  output_.add_range(data_tag_.data(), data_tag_.size());
  return data_bytes;
}

void FrameWriter::consume_output(std::size_t size_bytes) {
  output_.consume_bytes(size_bytes);
  if (output_.get_remaining_bytes() == 0) finished_payloads_.clear();
}

std::size_t FrameWriter::add_shared_segment(LaneQueue& queue, ArenaWriter& arena) {
  const WireMessage& message = queue.messages.front();
  if (!is_shareable(message.type)) return 0;
  const std::size_t size_bytes = get_size_bytes(message.payload);
  const auto offset = arena.store_message(message.payload, get_end_alignment(message.lane, size_bytes));
  if (!offset) return 0;
  segments_.push_back(
      {size_bytes, static_cast<std::uint32_t>(*offset), message.type, static_cast<std::uint8_t>(message.lane), 1});
  queue.messages.pop_front();
  return size_bytes;
}

std::size_t FrameWriter::add_segment(LaneQueue& queue, std::size_t max_bytes) {
  WireMessage& message = queue.messages.front();
  if (queue.remaining_bytes == 0) {
    queue.message_bytes = queue.remaining_bytes = get_size_bytes(message.payload);
    queue.piece_index = queue.piece_offset = 0;
  }
  const std::size_t segment_bytes = std::min(max_bytes, queue.remaining_bytes);
  segments_.push_back({queue.message_bytes, static_cast<std::uint32_t>(segment_bytes), message.type,
                       static_cast<std::uint8_t>(message.lane)});

  for (std::size_t missing_bytes = segment_bytes; missing_bytes > 0;) {
    const ConstBytes piece = message.payload[queue.piece_index].get_bytes().subspan(queue.piece_offset);
    const std::size_t range_bytes = std::min(missing_bytes, piece.size());
    if (range_bytes > 0) data_ranges_.push_back(piece.first(range_bytes));
    missing_bytes -= range_bytes;
    queue.piece_offset += range_bytes;
    if (range_bytes == piece.size()) {
      ++queue.piece_index;
      queue.piece_offset = 0;
    }
  }

  queue.remaining_bytes -= segment_bytes;
  if (queue.remaining_bytes == 0) {
    finished_payloads_.push_back(std::move(message.payload));
    queue.messages.pop_front();
  }
  return segment_bytes;
}

}  // namespace nudge
