#include "transport/rerouting_network.h"

#include <algorithm>

#include "transport/messenger.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr MessageType kRelayType = MessageTraits{Protocol::kTransport, 1}.get_type();
constexpr MessageType kAcknowledgementType = MessageTraits{Protocol::kTransport, 2}.get_type();
constexpr MessageType kPathProbeType = MessageTraits{Protocol::kTransport, 3}.get_type();
constexpr MessageType kPathReplyType = MessageTraits{Protocol::kTransport, 4}.get_type();

/// A link that is still connecting at two checks in a row is relayed.
constexpr Duration kPeerCheckInterval = 100ms;
/// A relay is logged once it has been in use at this many checks.
constexpr unsigned kLoggedRelayCheckCount = 10;
/// Outlasts a delayed acknowledgement, and one retransmission by the kernel.
constexpr Duration kMinRelayStall = 250ms;
/// Doubles with each unanswered probe, kMaxProbeBackoffCount times.
constexpr Duration kRelayTimeout = 300ms;
constexpr unsigned kMaxProbeBackoffCount = 2;
/// Relaying costs many hops, so it must not add much load when all links are slow.
constexpr std::size_t kMaxProbesPerCheck = 4;
constexpr double kMinRelayBytesPerSecond = 10e6;
/// A message's timeout doubles with each relayed copy, or the copies would congest a path that is slower than that.
constexpr unsigned kMaxRelayBackoffCount = 10;
/// A second reset within this time, as of a refused reconnect, is reported.
constexpr Duration kResetMemory = 2s;
/// A link's timeout is reported if no other path has answered for this long.
constexpr Duration kMaxHiddenSilence = 3s;
/// For the stream of a node that is no longer a member, or not yet.
constexpr Duration kStreamLifetime = 60s;

/// Leaves the rest in `payload`. Throws Error.
StreamHeader take_stream_header(BufferChain& payload) {
  StreamHeader header;
  const std::size_t size_bytes = get_size_bytes(payload);
  Decoder decoder(payload);
  decoder.read_bytes(&header, sizeof(header));
  if (header.lane_index >= kLaneCount) throw_error("the lane index {} is unknown", header.lane_index);
  payload = decoder.read_chain(size_bytes - sizeof(header));
  return header;
}

}  // namespace

ReroutingNetwork::ReroutingNetwork(Clock& clock, Process& process, Network& links)
    : clock_(clock),
      process_(process),
      links_(links),
      router_(clock, process, links, kRelayType, [this] { return get_neighbors(); }),
      check_timer_(clock, [this] { check_peers(); }) {}

void ReroutingNetwork::set_handler(NetworkHandler& handler) {
  handler_ = &handler;
  links_.set_handler(*this);
}

void ReroutingNetwork::send(NodeId destination, Lane lane, MessageType type, BufferChain payload) {
  if (!is_member(destination)) return links_.send(destination, lane, type, prepend_header({}, payload));
  Peer& peer = get_peer(destination);
  ++sent_message_count_;
  PeerStream::RetainedMessage& retained = peer.stream.add_message(lane, {type, std::move(payload)});
  if (!peer.relay_state) return send_directly(destination, peer, retained);
  if (peer.relay_state->has_path) relay_message(destination, peer, retained);
}

void ReroutingNetwork::send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) {
  links_.send_to_address(address, lane, type, prepend_header({}, payload));
}

void ReroutingNetwork::disconnect(NodeId peer) {
  if (const auto entry = peers_.find(peer); entry != peers_.end()) drop_messages(entry->second);
  links_.disconnect(peer);
}

void ReroutingNetwork::set_persistent_peers(const std::vector<NodeId>& peers) {
  for (const NodeId id : peers) get_peer(id);  // Their links can relay.
  links_.set_persistent_peers(peers);
}

bool ReroutingNetwork::is_connected(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return (entry == peers_.end() || !entry->second.relay_state) && links_.is_connected(peer);
}

LinkHealth ReroutingNetwork::check_link_health() {
  LinkHealth health = links_.check_link_health();
  std::erase_if(health.stalls, [this](const LinkStall& stall) { return is_member(stall.peer); });
  for (const auto& [id, peer] : peers_) {
    if (peer.relay_state && peer.relay_state->unanswered_probe_count > 1 && peer.relay_state->silence_start_time)
      health.stalls.push_back({id, clock_.get_time() - *peer.relay_state->silence_start_time});
  }
  return health;
}

ReroutingNetwork::Peer& ReroutingNetwork::get_peer(NodeId id) {
  check_timer_.start_unless_pending(kPeerCheckInterval);
  auto entry = peers_.find(id);
  if (entry == peers_.end()) entry = peers_.emplace(id, Peer{PeerStream(sent_message_count_ + 1)}).first;
  entry->second.is_used = true;
  return entry->second;
}

std::vector<NodeId> ReroutingNetwork::get_neighbors() const {
  std::vector<NodeId> neighbors;
  for (const auto& [id, peer] : peers_) {
    if (!peer.relay_state && links_.is_connected(id) && is_member(id)) neighbors.push_back(id);
  }
  return neighbors;
}

void ReroutingNetwork::send_directly(NodeId id, Peer& peer, PeerStream::RetainedMessage& retained) {
  retained.is_on_direct_link = peer.is_connect_pending = true;
  links_.send(id, retained.lane, retained.message.type, peer.stream.encode_message(&retained));
}

void ReroutingNetwork::relay_message(NodeId id, Peer& peer, PeerStream::RetainedMessage& retained) {
  const auto queued_bytes = static_cast<double>(peer.stream.get_retained_bytes());
  const Duration timeout = kRelayTimeout + from_seconds(queued_bytes / kMinRelayBytesPerSecond);
  retained.loss_time = clock_.get_time() + timeout * (1U << retained.relay_count);
  if (retained.relay_count < kMaxRelayBackoffCount) ++retained.relay_count;
  router_.forward_message({id, {}, static_cast<std::uint8_t>(retained.lane), retained.message.type},
                          peer.stream.encode_message(&retained));
}

void ReroutingNetwork::send_signal(NodeId id, Peer& peer, MessageType type, bool is_relayed, bool is_retry) {
  BufferChain payload = peer.stream.encode_message(nullptr);
  if (is_relayed) return router_.forward_message({.destination = id, .type = type, .is_retry = is_retry}, payload);
  peer.is_connect_pending = true;
  links_.send(id, Lane::kControl, type, std::move(payload));
}

void ReroutingNetwork::use_direct_link(NodeId id, Peer& peer) {
  peer.relay_state.reset();
  for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages()) {
    if (!retained.is_on_direct_link) send_directly(id, peer, retained);
  }
}

void ReroutingNetwork::use_relay_path(NodeId id, Peer& peer) {
  if (!peer.relay_state) return;
  *peer.relay_state = {.has_path = true, .probe_time = clock_.get_time(), .check_count = peer.relay_state->check_count};
  for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages()) {
    if (retained.loss_time <= clock_.get_time()) relay_message(id, peer, retained);
  }
}

void ReroutingNetwork::drop_messages(Peer& peer) {
  peer.stream.drop_retained_messages();
  peer.relay_state.reset();
  peer.is_connect_pending = false;
}

bool ReroutingNetwork::record_reset(Peer& peer, TimePoint now) {
  bool is_repeated = now - std::exchange(peer.reset_time, now).value_or(now - kResetMemory) < kResetMemory;
  for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages())
    is_repeated |= std::exchange(retained.has_outlasted_reset, true);
  return is_repeated;
}

void ReroutingNetwork::on_message(NodeId source, MessageType type, BufferChain payload) {
  if (type == kRelayType) return receive_relayed_message(source, std::move(payload));
  receive_message(source, type, std::move(payload), false);
}

void ReroutingNetwork::receive_relayed_message(NodeId source, BufferChain payload) {
  RelayHeader header;
  try {
    Decoder decoder(payload);
    decoder(header);
    payload = decoder.read_chain(decoder.get_remaining_bytes());
    router_.record_arrival(header);
  } catch (const Error& error) {
    return log_malformed_message(source, kRelayType, error);
  }
  get_peer(source);  // It is a neighbor now, for the reply.
  if (header.destination != process_.get_node_id()) return router_.forward_message(std::move(header), payload);
  receive_message(header.path.front(), header.type, std::move(payload), true);
}

void ReroutingNetwork::receive_message(NodeId source, MessageType type, BufferChain payload, bool is_relayed) {
  StreamHeader header;
  try {
    header = take_stream_header(payload);
  } catch (const Error& error) {
    return log_malformed_message(source, type, error);
  }
  const bool is_signal = type == kAcknowledgementType || type == kPathProbeType || type == kPathReplyType;
  if (header.sequence == 0 && !is_signal) return handler_->on_message(source, type, std::move(payload));

  Peer& peer = get_peer(source);
  const bool has_progress = peer.stream.apply_acknowledgements(header);
  if (is_relayed && !peer.relay_state && !links_.is_connected(source) && is_member(source))
    peer.relay_state = {.has_path = true};
  if (is_relayed && (has_progress || type == kPathReplyType)) use_relay_path(source, peer);
  if (type == kPathProbeType) send_signal(source, peer, kPathReplyType, true);
  if (is_signal) return;
  if (auto message = peer.stream.receive_message(header, {type, std::move(payload)}, clock_.get_time()))
    handler_->on_message(source, message->type, std::move(message->payload));
  while (auto message = peer.stream.take_next_message(header.lane_index))
    handler_->on_message(source, message->type, std::move(message->payload));
}

void ReroutingNetwork::log_malformed_message(NodeId source, MessageType type, const Error& error) {
  process_.log(LogLevel::kWarning,
               fmt::format("dropped a message of type {:#x} from {:x}: {}", type, source, error.what()));
}

void ReroutingNetwork::on_link_failure(NodeId id, const Address& address, LinkFailure failure,
                                       const std::string& detail) {
  if (id != NodeId{} && is_member(id) && failure != LinkFailure::kRefused) {
    Peer& peer = get_peer(id);
    const TimePoint now = clock_.get_time();
    peer.is_connect_pending = false;
    for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages())
      retained.is_on_direct_link = false;
    if (failure == LinkFailure::kTimeout) {
      if (!peer.relay_state) peer.relay_state = RelayState{};
      if (now - peer.relay_state->silence_start_time.value_or(now) < kMaxHiddenSilence) return;
    } else if (!record_reset(peer, now)) {
      send_signal(id, peer, kAcknowledgementType, false);
      if (!peer.relay_state) use_direct_link(id, peer);
      return;
    }
  }
  if (const auto entry = peers_.find(id); entry != peers_.end()) drop_messages(entry->second);
  handler_->on_link_failure(id, address, failure, detail);
}

void ReroutingNetwork::check_peers() {
  const TimePoint now = clock_.get_time();
  std::vector<NodeId> stalled_ids;
  for (const LinkStall& stall : links_.check_link_health().stalls) {
    if (stall.duration >= kMinRelayStall) stalled_ids.push_back(stall.peer);
  }
  for (auto& [id, peer] : peers_) {
    if (std::exchange(peer.is_used, false)) peer.use_time = now;
    choose_path(id, peer, std::ranges::count(stalled_ids, id) > 0);
    if (peer.stream.is_acknowledgement_due(now))
      send_signal(id, peer, kAcknowledgementType, peer.relay_state.has_value());
  }
  send_probes();
  router_.expire_routes();
  std::erase_if(peers_, [&](const auto& entry) {
    return now - entry.second.use_time > kStreamLifetime && !is_member(entry.first);
  });
  if (!peers_.empty()) check_timer_.start_unless_pending(kPeerCheckInterval);
}

void ReroutingNetwork::choose_path(NodeId id, Peer& peer, bool is_stalled) {
  const bool is_needed = !peer.stream.get_retained_messages().empty();
  const bool is_connecting = (is_needed || peer.relay_state || peer.is_connect_pending) && !links_.is_connected(id);
  peer.is_connect_pending &= is_connecting;
  const bool was_connecting = std::exchange(peer.was_connecting, is_connecting);
  if (!is_stalled && !is_connecting) {
    if (peer.relay_state) use_direct_link(id, peer);
    return;
  }
  if (!peer.relay_state && (is_stalled || (was_connecting && is_needed))) peer.relay_state = RelayState{};
  if (peer.relay_state && is_needed && ++peer.relay_state->check_count == kLoggedRelayCheckCount) {
    process_.log(LogLevel::kWarning, fmt::format("the link to {} {}: trying to relay through other members",
                                                 find_address(id).value_or("a former member"),
                                                 is_connecting ? "does not open" : "is stalled"));
  }
  if (is_connecting && is_needed && !peer.is_connect_pending) send_signal(id, peer, kAcknowledgementType, false);
}

/// A probe finds a path, and its reply shows which messages were lost on the last one.
void ReroutingNetwork::send_probes() {
  const TimePoint now = clock_.get_time();
  std::vector<std::pair<TimePoint, NodeId>> due_probes;
  for (auto& [id, peer] : peers_) {
    if (!peer.relay_state) continue;
    if (peer.stream.get_retained_messages().empty()) {
      peer.relay_state->silence_start_time.reset();
      continue;
    }
    const unsigned backoff_count =
        std::min(std::max(peer.relay_state->unanswered_probe_count, 1U) - 1, kMaxProbeBackoffCount);
    if (now - kRelayTimeout * (1U << backoff_count) >= peer.relay_state->probe_time)
      due_probes.emplace_back(peer.relay_state->probe_time, id);
  }
  std::ranges::sort(due_probes);
  due_probes.resize(std::min(due_probes.size(), kMaxProbesPerCheck));
  for (const auto& [probe_time, id] : due_probes) {
    Peer& peer = peers_.at(id);
    RelayState& relay_state = *peer.relay_state;
    const bool is_retry = relay_state.unanswered_probe_count++ > 0;
    relay_state.has_path &= !is_retry;
    relay_state.probe_time = now;
    if (!relay_state.silence_start_time) relay_state.silence_start_time = now;
    send_signal(id, peer, kPathProbeType, true, is_retry);
  }
}

}  // namespace nudge
