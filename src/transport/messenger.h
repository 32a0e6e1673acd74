// Typed messages between the components of different nodes.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "platform/platform.h"
#include "transport/frame.h"

namespace nudge {

/// The high byte of a MessageType.
enum class Protocol : std::uint8_t {
  kConsensus = 1,
  kMembership,
  kStorage,
  kRouting,
  kReduction,
  kRecovery,
  kMigration,
  kStealing,
  kClient,
  kTelemetry,
  kDeadlock,
  kTransport,
  kHealth,
};

enum class MessageScope : std::uint8_t {
  kEpoch,  ///< Delivered only in the sender's epoch: dropped after it, and deferred until it.
  kAlways,
};

/// A message is a struct with NUDGE_FIELDS and a `static constexpr MessageTraits kTraits`.
struct MessageTraits {
  Protocol protocol;
  std::uint8_t index;  ///< Unique within the protocol.
  Lane lane = Lane::kControl;
  MessageScope scope = MessageScope::kEpoch;

  [[nodiscard]] constexpr MessageType get_type() const {
    return static_cast<MessageType>(static_cast<unsigned>(protocol) << 8U | index);
  }
};

/// Precedes every message on a link. A *clock difference* is a message's arrival time less its `send_time`, each by its
/// own node's clock. The clocks' offset cancels in the sum of two opposite ones, which is a round trip.
struct MessageTimes {
  Duration send_time{};
  std::optional<Duration> min_clock_difference;  ///< Of the recent messages in the opposite direction.
  float fastest_message_bytes = 0;               ///< Of the message that had it.
  /// Makes the encoded size a multiple of 8. Otherwise each received halo is copied to align it.
  std::uint8_t padding = 0;
  NUDGE_FIELDS(send_time, min_clock_difference, fastest_message_bytes, padding, padding, padding)
};

class MessageObserver {
 public:
  [[nodiscard]] virtual MessageTimes create_message_times(NodeId destination) = 0;
  virtual void on_message(NodeId source, const MessageTimes& times, std::uint64_t size_bytes) = 0;

 protected:
  ~MessageObserver() = default;
};

/// Encodes, dispatches and filters messages by epoch. Within an epoch, delivery between its members is reliable and
/// ordered per lane, because a link failure between members ends the epoch. Until then, no epoch-scoped message follows
/// one that may be lost. Malformed messages are logged and dropped.
class Messenger final : private NetworkHandler {
 public:
  using LinkFailureHandler = std::function<void(NodeId, const Address&, LinkFailure, const std::string& detail)>;
  using AddressResolver = std::function<std::optional<Address>(NodeId)>;

  /// Bounds the messages of later epochs, apart from the last one to arrive. More are dropped, which is reported as a
  /// link failure in their epoch, so that another epoch follows.
  static constexpr std::uint64_t kMaxDeferredBytes = std::uint64_t{256} << 20U;

  Messenger(Clock& clock, Network& network, Process& process);
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;
  ~Messenger();

  /// `handler(NodeId source, Message message)`. One handler per message type.
  template <typename Message, typename Handler>
  void subscribe(Handler handler) {
    add_subscription(Message::kTraits, [this, handler](NodeId source, Decoder& decoder) {
      Message message{};
      if (decode_message(source, Message::kTraits, decoder, [&] { decoder(message); })) {
        handler(source, std::move(message));
      }
    });
  }

  /// `destination` may be this node. The handler never runs inside this call.
  template <typename Message>
  void send(NodeId destination, const Message& message, Lane lane = Message::kTraits.lane) {
    send_payload(destination, lane, Message::kTraits, encode(epoch_, message));
  }
  /// Shares the write of the next message to `destination`, which it precedes, or else leaves after `max_delay`.
  template <typename Message>
  void send_within(NodeId destination, const Message& message, Duration max_delay) {
    hold_payload(destination, {Message::kTraits, encode(epoch_, message)}, max_delay);
  }
  /// Encodes once.
  template <typename Message>
  void send_to_all(const std::vector<NodeId>& destinations, const Message& message) {
    if (destinations.empty()) return;
    const BufferChain payload = encode(epoch_, message);
    for (const NodeId id : destinations) send_payload(id, Message::kTraits.lane, Message::kTraits, payload);
  }
  template <typename Message>
  void send_to_address(const Address& address, const Message& message) {
    network_.send_to_address(address, Message::kTraits.lane, Message::kTraits.get_type(), encode_for_address(message));
  }
  /// See Network::announce_to_address.
  template <typename Message>
  void announce_to_address(const Address& address, const Message& message) {
    network_.announce_to_address(address, Message::kTraits.lane, Message::kTraits.get_type(),
                                 encode_for_address(message));
  }

  /// Opens the links to `peers` and keeps them open. Replaces the set of `protocol`. This node and duplicates are
  /// ignored.
  void set_persistent_peers(Protocol protocol, std::vector<NodeId> peers);

  void set_observer(MessageObserver& observer) { observer_ = &observer; }
  void set_address_resolver(AddressResolver resolver) { resolver_ = std::move(resolver); }
  /// Without a filter, no peer is a member.
  void set_member_filter(std::function<bool(NodeId)> filter) { member_filter_ = std::move(filter); }
  /// Messages to `peer` may have been lost, so no further one of this epoch is sent to it.
  void block_destination(NodeId peer);
  void add_link_failure_handler(LinkFailureHandler handler) { link_failure_handlers_.push_back(std::move(handler)); }

  /// Switches to `epoch`, calls `notify_components`, then delivers the messages that were deferred until it.
  void begin_epoch(Epoch epoch, const std::function<void()>& notify_components);
  /// The messages of `protocol` that this node sent in this epoch, less those it received. A message counts in its
  /// sender's epoch at both ends, even if it is delivered in another.
  [[nodiscard]] std::int64_t get_send_surplus(Protocol protocol) const {
    return send_surpluses_[static_cast<std::size_t>(protocol)];
  }
  [[nodiscard]] TimePoint get_receive_time(const Address& address) const { return network_.get_receive_time(address); }
  [[nodiscard]] NodeId get_self() const { return self_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }

 private:
  struct Subscription {
    MessageScope scope;
    std::function<void(NodeId, Decoder&)> handler;
  };
  struct Envelope {
    NodeId source;
    MessageType type;
    BufferChain payload;
  };
  struct HeldMessage {
    MessageTraits traits;
    BufferChain payload;
  };
  struct HeldMessages {
    std::vector<HeldMessage> messages;
    TimePoint deadline = TimePoint::max();
    TimerId timer_id;
  };

  template <typename Message>
  [[nodiscard]] BufferChain encode_for_address(const Message& message) const {
    static_assert(Message::kTraits.scope == MessageScope::kAlways);
    return encode(MessageTimes{}, epoch_, message);
  }

  void on_message(NodeId source, MessageType type, BufferChain payload) override;
  void on_link_failure(NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) override;
  [[nodiscard]] std::optional<Address> find_address(NodeId peer) const override;
  [[nodiscard]] bool is_member(NodeId peer) const override { return member_filter_ && member_filter_(peer); }

  void deliver_message(NodeId source, MessageType type, BufferChain payload);
  void add_subscription(const MessageTraits& traits, std::function<void(NodeId, Decoder&)> handler);
  bool decode_message(NodeId source, const MessageTraits& traits, Decoder& decoder,
                      const std::function<void()>& read_fields);
  [[nodiscard]] bool is_blocked(NodeId destination, const MessageTraits& traits) const;
  void send_payload(NodeId destination, Lane lane, const MessageTraits& traits, BufferChain payload);
  void transmit_payload(NodeId destination, Lane lane, MessageType type, BufferChain payload);
  void hold_payload(NodeId destination, HeldMessage message, Duration max_delay);
  void send_held_messages(NodeId destination);
  void defer_message(Epoch epoch, Envelope envelope);
  void report_overflow();
  void deliver_all(std::vector<Envelope>& envelopes);

  Clock& clock_;
  Network& network_;
  Process& process_;
  NodeId self_;
  Epoch epoch_;
  std::map<MessageType, Subscription> subscriptions_;
  std::array<std::int64_t, 256> send_surpluses_{};  ///< By protocol.
  /// The kAlways messages that were delivered before their epoch began on this node.
  std::map<Epoch, std::map<MessageType, std::int64_t>> early_delivery_counts_;
  std::vector<Envelope> deferred_;
  std::uint64_t deferred_bytes_ = 0;
  std::map<Epoch, std::set<NodeId>> overflow_sources_;  ///< By epoch: the senders of the messages that were dropped.
  std::set<NodeId> blocked_sources_;                    ///< Those of this epoch.
  std::set<NodeId> blocked_destinations_;               ///< Members whose link has failed in this epoch.
  Timer overflow_timer_;
  std::vector<Envelope> loopback_;
  Timer loopback_timer_;
  std::map<NodeId, HeldMessages> held_messages_;
  std::map<Protocol, std::vector<NodeId>> persistent_peers_;
  MessageObserver* observer_ = nullptr;
  AddressResolver resolver_;
  std::function<bool(NodeId)> member_filter_;
  std::vector<LinkFailureHandler> link_failure_handlers_;
};

}  // namespace nudge
