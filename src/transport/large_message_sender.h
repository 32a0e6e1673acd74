// Sends control messages of unbounded size without delaying heartbeats, and reports which are still in flight.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>

#include "transport/encoded_message.h"

namespace nudge {

/// A large message takes a lower lane, followed by a marker that the receiver returns in the control lane. Until then
/// the later messages to that peer take the lower lane too, so none overtakes it. Both ends need an instance.
/// See journal/bugs/membership/large-log-entries.md.
template <Protocol kProtocol, std::uint8_t kMarkerIndex>
class LargeMessageSender {
 public:
  LargeMessageSender(Clock& clock, Messenger& messenger) : clock_(clock), messenger_(messenger) {
    messenger.subscribe<Marker>([this](NodeId source, Marker marker) { receive_marker(source, marker); });
  }
  LargeMessageSender(const LargeMessageSender&) = delete;
  LargeMessageSender& operator=(const LargeMessageSender&) = delete;

  /// Returns true if `message` is large.
  template <typename Message>
  bool send_to_all(const std::vector<NodeId>& destinations, const Message& message) {
    if (destinations.empty()) return false;
    const EncodedMessage encoded(message);
    const bool is_large = encoded.is_large();
    if (is_large) {
      const TimePoint expiry_time = clock_.get_time() - kTransferLifetime;
      std::erase_if(transfers_, [&](const auto& entry) { return entry.second.marker_time < expiry_time; });
    }
    for (const NodeId id : destinations) {
      if (!is_large && !transfers_.contains(id)) {
        messenger_.send(id, encoded);
        continue;
      }
      messenger_.send(id, encoded, kLane);
      Transfer& transfer = transfers_[id];
      transfer.last_sequence = ++sequence_;
      if (is_large) transfer.large_sequences[Message::kTraits.get_type()] = sequence_;
      send_marker(id, transfer);
    }
    return is_large;
  }

  /// True if a message in the control lane may overtake one of this sender. Repeats an overdue marker.
  [[nodiscard]] bool check_in_flight(NodeId peer) {
    const auto found = transfers_.find(peer);
    if (found == transfers_.end()) return false;
    if (clock_.get_time() - found->second.marker_time >= kMarkerTimeout) send_marker(peer, found->second);
    return true;
  }
  /// The same, but only for a large `Message`.
  template <typename Message>
  [[nodiscard]] bool check_large_in_flight(NodeId peer) {
    return check_in_flight(peer) && transfers_.at(peer).large_sequences.contains(Message::kTraits.get_type());
  }

 private:
  static constexpr Lane kLane = Lane::kMigration;
  /// A link failure may lose a marker or its reply.
  static constexpr Duration kMarkerTimeout = std::chrono::milliseconds(250);
  /// For a peer that no longer gets markers, because it is gone.
  static constexpr Duration kTransferLifetime = std::chrono::minutes(10);

  struct Marker {
    static constexpr MessageTraits kTraits{kProtocol, kMarkerIndex, Lane::kControl, MessageScope::kAlways};
    std::uint64_t sequence = 0;
    bool is_reply = false;
    NUDGE_FIELDS(sequence, is_reply)
  };
  struct Transfer {
    std::uint64_t last_sequence = 0;
    std::map<MessageType, std::uint64_t> large_sequences;  ///< Of the last large message of each type.
    TimePoint marker_time;
  };

  void send_marker(NodeId peer, Transfer& transfer) {
    transfer.marker_time = clock_.get_time();
    messenger_.send(peer, Marker{transfer.last_sequence}, kLane);
  }

  void receive_marker(NodeId source, Marker marker) {
    if (!marker.is_reply) return messenger_.send(source, Marker{marker.sequence, true});
    const auto found = transfers_.find(source);
    if (found == transfers_.end()) return;
    std::erase_if(found->second.large_sequences, [&](const auto& entry) { return entry.second <= marker.sequence; });
    if (marker.sequence >= found->second.last_sequence) transfers_.erase(found);
  }

  Clock& clock_;
  Messenger& messenger_;
  std::uint64_t sequence_ = 0;
  std::map<NodeId, Transfer> transfers_;
};

}  // namespace nudge
