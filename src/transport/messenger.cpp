#include "transport/messenger.h"

namespace nudge {

Messenger::Messenger(Clock& clock, Network& network, Process& process)
    : clock_(clock),
      network_(network),
      process_(process),
      self_(process.get_node_id()),
      overflow_timer_(clock, [this] { report_overflow(); }),
      loopback_timer_(clock, [this] { deliver_all(loopback_); }) {
  network.set_handler(*this);
}

Messenger::~Messenger() {
  for (const auto& [destination, held] : held_messages_) clock_.cancel_timer(held.timer_id);
}

void Messenger::begin_epoch(Epoch epoch, const std::function<void()>& notify_components) {
  NUDGE_CHECK(epoch > epoch_);
  epoch_ = epoch;
  send_surpluses_ = {};
  for (const auto& [type, count] : early_delivery_counts_[epoch]) send_surpluses_[type >> 8U] -= count;
  early_delivery_counts_.erase(early_delivery_counts_.begin(), early_delivery_counts_.upper_bound(epoch));
  blocked_sources_.clear();
  blocked_destinations_.clear();
  notify_components();
  deferred_bytes_ = 0;
  deliver_all(deferred_);
  overflow_sources_.erase(overflow_sources_.begin(), overflow_sources_.lower_bound(epoch));
  if (auto overflow = overflow_sources_.extract(epoch)) {
    blocked_sources_ = std::move(overflow.mapped());
    overflow_timer_.start(Duration::zero());
  }
}

void Messenger::defer_message(Epoch epoch, Envelope envelope) {
  // The envelope and its allocations, so that the bound also holds for empty messages.
  constexpr std::uint64_t kOverheadBytes = 256;
  if (deferred_bytes_ < kMaxDeferredBytes && !overflow_sources_.contains(epoch)) {
    deferred_bytes_ += kOverheadBytes + get_size_bytes(envelope.payload);
    deferred_.push_back(std::move(envelope));
    return;
  }
  if (!overflow_sources_.contains(epoch)) {
    process_.log(LogLevel::kWarning, fmt::format("dropping messages of epoch {}: {} bytes are deferred in epoch {}",
                                                 epoch, deferred_bytes_, epoch_));
  }
  overflow_sources_[epoch].insert(envelope.source);
}

void Messenger::report_overflow() {
  if (!blocked_sources_.empty())
    on_link_failure(*blocked_sources_.begin(), {}, LinkFailure::kTimeout,
                    "too many messages arrived before their epoch");
}

void Messenger::on_message(NodeId source, MessageType type, BufferChain payload) {
  const std::uint64_t size_bytes = get_size_bytes(payload);
  try {
    Decoder decoder(payload);
    MessageTimes times;
    decoder(times);
    payload = decoder.read_chain(decoder.get_remaining_bytes());
    if (observer_ != nullptr) observer_->on_message(source, times, size_bytes);
  } catch (const Error&) {
    payload.clear();  // Logged below.
  }
  deliver_message(source, type, std::move(payload));
}

void Messenger::deliver_message(NodeId source, MessageType type, BufferChain payload) {
  const auto subscription = subscriptions_.find(type);
  if (subscription == subscriptions_.end() || get_size_bytes(payload) < sizeof(Epoch)) {
    process_.log(LogLevel::kWarning, fmt::format("dropped an invalid message of type {:#x} from {:x}", type, source));
    return;
  }
  Decoder decoder(payload);
  Epoch epoch;
  decoder(epoch);
  if (subscription->second.scope == MessageScope::kAlways || (epoch == epoch_ && !blocked_sources_.contains(source))) {
    if (epoch == epoch_) --send_surpluses_[type >> 8U];
    if (epoch > epoch_) ++early_delivery_counts_[epoch][type];
    subscription->second.handler(source, decoder);
  } else if (epoch > epoch_) {
    defer_message(epoch, {source, type, std::move(payload)});
  }
}

void Messenger::block_destination(NodeId peer) {
  blocked_destinations_.insert(peer);
  if (const auto held = held_messages_.find(peer); held != held_messages_.end())
    std::erase_if(held->second.messages, [&](const HeldMessage& message) { return is_blocked(peer, message.traits); });
}

void Messenger::on_link_failure(NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) {
  if (peer != self_ && is_member(peer)) block_destination(peer);
  for (const LinkFailureHandler& handler : link_failure_handlers_) handler(peer, address, failure, detail);
}

std::optional<Address> Messenger::find_address(NodeId peer) const { return resolver_ ? resolver_(peer) : std::nullopt; }

void Messenger::add_subscription(const MessageTraits& traits, std::function<void(NodeId, Decoder&)> handler) {
  const bool is_new = subscriptions_.emplace(traits.get_type(), Subscription{traits.scope, std::move(handler)}).second;
  NUDGE_CHECK(is_new);
}

bool Messenger::decode_message(NodeId source, const MessageTraits& traits, Decoder& decoder,
                               const std::function<void()>& read_fields) {
  try {
    read_fields();
    decoder.require_end();
    return true;
  } catch (const Error& error) {
    process_.log(LogLevel::kWarning,
                 fmt::format("dropped a message of type {:#x} from {:x}: {}", traits.get_type(), source, error.what()));
    return false;
  }
}

bool Messenger::is_blocked(NodeId destination, const MessageTraits& traits) const {
  return traits.scope == MessageScope::kEpoch && blocked_destinations_.contains(destination);
}

void Messenger::send_payload(NodeId destination, Lane lane, const MessageTraits& traits, BufferChain payload) {
  const MessageType type = traits.get_type();
  // A blocked message counts as in transit, so that its absence is not taken for a deadlock of the application.
  ++send_surpluses_[type >> 8U];
  if (is_blocked(destination, traits)) return;
  send_held_messages(destination);
  if (destination != self_ && traits.lane == Lane::kControl && lane != Lane::kControl) {
    // It is large or waits behind a large one, so its delay is no sign of a slow link.
    payload.insert(payload.begin(), flatten_chain(encode(MessageTimes{})));
    return network_.send(destination, lane, type, std::move(payload));
  }
  if (destination != self_) return transmit_payload(destination, lane, type, std::move(payload));
  loopback_.push_back({self_, type, std::move(payload)});
  loopback_timer_.start_unless_pending(Duration::zero());
}

void Messenger::transmit_payload(NodeId destination, Lane lane, MessageType type, BufferChain payload) {
  const MessageTimes times = observer_ == nullptr ? MessageTimes{} : observer_->create_message_times(destination);
  payload.insert(payload.begin(), flatten_chain(encode(times)));
  network_.send(destination, lane, type, std::move(payload));
}

void Messenger::hold_payload(NodeId destination, HeldMessage message, Duration max_delay) {
  if (destination == self_ || max_delay <= Duration::zero() || is_blocked(destination, message.traits))
    return send_payload(destination, message.traits.lane, message.traits, std::move(message.payload));
  ++send_surpluses_[message.traits.get_type() >> 8U];
  HeldMessages& held = held_messages_[destination];
  held.messages.push_back(std::move(message));
  const TimePoint deadline = clock_.get_time() + max_delay;
  if (deadline >= held.deadline) return;
  held.deadline = deadline;
  clock_.cancel_timer(held.timer_id);
  held.timer_id = clock_.start_timer(max_delay, [this, destination] { send_held_messages(destination); });
}

void Messenger::send_held_messages(NodeId destination) {
  const auto entry = held_messages_.extract(destination);
  if (!entry) return;
  clock_.cancel_timer(entry.mapped().timer_id);
  for (HeldMessage& message : entry.mapped().messages)
    transmit_payload(destination, message.traits.lane, message.traits.get_type(), std::move(message.payload));
}

void Messenger::set_persistent_peers(Protocol protocol, std::vector<NodeId> peers) {
  persistent_peers_[protocol] = std::move(peers);
  std::set<NodeId> all_peers;
  for (const auto& [owner, ids] : persistent_peers_) all_peers.insert(ids.begin(), ids.end());
  // Another protocol may not have seen the current view yet.
  std::erase_if(all_peers, [this](NodeId id) { return id == self_ || (member_filter_ && !member_filter_(id)); });
  network_.set_persistent_peers({all_peers.begin(), all_peers.end()});
}

void Messenger::deliver_all(std::vector<Envelope>& envelopes) {
  for (Envelope& envelope : std::exchange(envelopes, {})) {
    deliver_message(envelope.source, envelope.type, std::move(envelope.payload));
  }
}

}  // namespace nudge
