// The messages between this node and one member, in order and exactly once, whichever paths they take.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "platform/network.h"

namespace nudge {

/// Longer than a typical step, in which the peer sends something anyway.
inline constexpr Duration kMaxAcknowledgementDelay = std::chrono::seconds(5);

/// Precedes every payload. Each lane is numbered on its own.
struct StreamHeader {
  std::uint64_t lane_index = 0;
  std::uint64_t sequence = 0;  ///< Zero for a message outside any stream.
  /// The sender will never send a lower number again.
  std::uint64_t first_retained_sequence = 0;
  /// By lane: the sender of this header has received every lower number.
  std::array<std::uint64_t, kLaneCount> acknowledgements{};
};

[[nodiscard]] BufferChain prepend_header(const StreamHeader& header, const BufferChain& payload);

class PeerStream {
 public:
  struct Message {
    MessageType type = 0;
    BufferChain payload;
  };
  struct RetainedMessage {
    Lane lane = Lane::kControl;
    std::uint64_t sequence = 0;
    Message message;
    bool is_on_direct_link = false;
    /// When it took a DataLink, which counts as the direct link while it is open.
    std::optional<TimePoint> data_link_time;
    bool has_outlasted_reset = false;
    std::uint8_t relay_count = 0;
    TimePoint loss_time = TimePoint::min();  ///< From then on, a relayed copy counts as lost.
  };

  /// `first_sequence` exceeds every number that this node has used before.
  explicit PeerStream(std::uint64_t first_sequence) {
    next_sequences_.fill(first_sequence);
    first_retained_sequences_.fill(first_sequence);
  }

  /// Numbers the message, and retains it until it is acknowledged.
  RetainedMessage& add_message(Lane lane, Message message);
  /// In the order of sending.
  [[nodiscard]] std::vector<RetainedMessage>& get_retained_messages() { return retained_; }
  [[nodiscard]] std::uint64_t get_retained_bytes() const { return retained_bytes_; }
  void drop_retained_messages();
  /// Returns the bytes to send for `retained`, or for an acknowledgement alone if it is null.
  [[nodiscard]] BufferChain encode_message(const RetainedMessage* retained);

  /// Returns true if that releases a message.
  bool apply_acknowledgements(const StreamHeader& header);
  /// Returns the message if it is the next of its lane. Otherwise stores it, or drops it as a duplicate.
  [[nodiscard]] std::optional<Message> receive_message(const StreamHeader& header, Message message, TimePoint now);
  /// Returns a stored message that has become the next of its lane.
  [[nodiscard]] std::optional<Message> take_next_message(std::size_t lane_index);
  /// Acknowledgements travel with other messages. One is sent alone only to bound the peer's memory.
  [[nodiscard]] bool is_acknowledgement_due(TimePoint now) const;

 private:
  std::array<std::uint64_t, kLaneCount> next_sequences_{};
  std::array<std::uint64_t, kLaneCount> first_retained_sequences_{};
  std::vector<RetainedMessage> retained_;
  std::uint64_t retained_bytes_ = 0;

  std::array<std::uint64_t, kLaneCount> expected_sequences_{};
  std::array<std::map<std::uint64_t, Message>, kLaneCount> early_messages_;
  std::uint64_t unacknowledged_bytes_ = 0;
  std::optional<TimePoint> acknowledgement_deadline_;
};

}  // namespace nudge
