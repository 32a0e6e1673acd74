#include "transport/rerouting_network.h"

#include <algorithm>

#include "transport/link_limits.h"
#include "transport/messenger.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr MessageType kRelayType = MessageTraits{Protocol::kTransport, 1}.get_type();
constexpr MessageType kAcknowledgementType = MessageTraits{Protocol::kTransport, 2}.get_type();
constexpr MessageType kPathProbeType = MessageTraits{Protocol::kTransport, 3}.get_type();
constexpr MessageType kPathReplyType = MessageTraits{Protocol::kTransport, 4}.get_type();
constexpr MessageType kPathRefusalType = MessageTraits{Protocol::kTransport, 5}.get_type();
constexpr MessageType kLinkProbeType = MessageTraits{Protocol::kTransport, 6}.get_type();
constexpr MessageType kLinkReplyType = MessageTraits{Protocol::kTransport, 7}.get_type();

/// A link that is still connecting at two checks in a row is relayed.
constexpr Duration kPeerCheckInterval = 100ms;
/// A relay is logged once it has been in use at this many checks.
constexpr unsigned kLoggedRelayCheckCount = 10;
/// Doubles with each unanswered probe, kMaxProbeBackoffCount times.
constexpr Duration kRelayTimeout = 300ms;
constexpr unsigned kMaxProbeBackoffCount = 2;
/// Relaying costs many hops, so it must not add much load when all links are slow.
constexpr std::size_t kMaxProbesPerCheck = 4;
constexpr double kMinRelayBytesPerSecond = 10e6;
/// A message's timeout doubles with each relayed copy, or the copies would congest a path that is slower than that.
constexpr unsigned kMaxRelayBackoffCount = 10;
/// After a second reset within this time, as of a refused reconnect, only another path can hide the failure.
constexpr Duration kResetMemory = 2s;
/// Such a reset is reported after this many searches for a path, because one search visits only a few members.
constexpr unsigned kMaxFailedSearchCount = 4;
/// A link's timeout is reported if no other path has answered for this long.
constexpr Duration kMaxHiddenSilence = 3s;
/// These count checks, so that a pause of this process does not count against a link. A link is probed once an
/// acknowledgement is overdue. Without a reply its control lane is relayed, and later the link is replaced.
constexpr unsigned kOverdueAcknowledgementCheckCount = kMaxAcknowledgementDelay / kPeerCheckInterval + 5;
constexpr unsigned kOverdueLinkReplyCheckCount = 5;
constexpr unsigned kLinkProbeTimeoutCheckCount = LinkLimits{}.silence_timeout / kPeerCheckInterval;
/// That timeout doubles with each replacement, so that a very slow link completes its transfers.
constexpr unsigned kMaxLinkProbeBackoffCount = 4;
/// For the stream of a node that is no longer a member, or not yet.
constexpr Duration kStreamLifetime = 60s;

/// A relay would drop the message without notice, so it waits here until the earlier ones are acknowledged. Control
/// messages do not, since a dropped one is no later than one that waits.
bool fits_relay_queue(const PeerStream::RetainedMessage& retained, std::uint64_t preceding_bytes) {
  return retained.lane == Lane::kControl || preceding_bytes < kMaxRelayQueueBytes;
}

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
  if (!peer.is_relayed(lane)) return send_directly(destination, peer, retained);
  if (peer.relay_state->has_path &&
      fits_relay_queue(retained, peer.stream.get_retained_bytes() - get_size_bytes(retained.message.payload)))
    relay_message(destination, peer, retained);
}

void ReroutingNetwork::send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) {
  links_.send_to_address(address, lane, type, prepend_header({}, payload));
}

void ReroutingNetwork::announce_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) {
  links_.announce_to_address(address, lane, type, prepend_header({}, payload));
}

void ReroutingNetwork::disconnect(NodeId peer) {
  if (const auto entry = peers_.find(peer); entry != peers_.end()) drop_messages(entry->second);
  links_.disconnect(peer);
}

void ReroutingNetwork::set_persistent_peers(const std::vector<NodeId>& peers) {
  for (const NodeId id : peers) get_peer(id);  // Their links can relay.
  links_.set_persistent_peers(peers);
}

void ReroutingNetwork::probe_link(NodeId id) {
  if (!is_member(id) || !is_connected(id)) return;
  Peer& peer = get_peer(id);
  if (peer.link_probe_check_count) return;
  peer.link_probe_check_count = 0;
  send_signal(id, peer, kLinkProbeType, false);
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
  const TimePoint now = clock_.get_time();
  DataLink* link = peer.data_links.select_link(links_, id, retained.lane, get_size_bytes(retained.message.payload),
                                               peer.stream.get_retained_bytes(), now);
  if (link == nullptr) return send_on_main_link(id, peer, retained);
  retained.is_on_direct_link = true;
  retained.data_link_time = now;
  link->send_message(retained.lane, retained.message.type, peer.stream.encode_message(&retained));
}

void ReroutingNetwork::send_on_main_link(NodeId id, Peer& peer, PeerStream::RetainedMessage& retained) {
  retained.is_on_direct_link = peer.is_connect_pending = true;
  retained.data_link_time.reset();
  links_.send(id, retained.lane, retained.message.type, peer.stream.encode_message(&retained));
}

void ReroutingNetwork::resend_data_link_messages(NodeId id, Peer& peer) {
  for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages()) {
    if (!std::exchange(retained.data_link_time, std::nullopt)) continue;
    retained.is_on_direct_link = false;
    if (!peer.is_relayed(retained.lane)) send_on_main_link(id, peer, retained);
  }
}

void ReroutingNetwork::close_data_links() {
  for (auto& [id, peer] : peers_) {
    peer.data_links.close_links();
    resend_data_link_messages(id, peer);
  }
}

void ReroutingNetwork::check_data_links(NodeId id, Peer& peer) {
  const TimePoint now = clock_.get_time();
  TimePoint oldest_send_time = now;
  bool is_urgent_message_overdue = false;
  for (const PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages()) {
    const TimePoint send_time = retained.data_link_time.value_or(now);
    oldest_send_time = std::min(oldest_send_time, send_time);
    is_urgent_message_overdue |= retained.lane != Lane::kBulk && now - send_time >= kPeerCheckInterval;
  }
  // A step waits for that message, and only traffic on the main link shows that the path is dead.
  if (is_urgent_message_overdue) probe_link(id);
  const DataLinkGroup::State state = peer.data_links.check_links(oldest_send_time, now);
  if (state == DataLinkGroup::State::kUsable) return;
  resend_data_link_messages(id, peer);
  if (state == DataLinkGroup::State::kIdle) return;
  process_.log(LogLevel::kInfo, fmt::format("a data link to {} is {}: using the main link for a while",
                                            find_address(id).value_or("a former member"),
                                            state == DataLinkGroup::State::kBroken ? "broken" : "stalled"));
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
  if (is_relayed) {
    router_.forward_message({.destination = id, .type = type, .is_retry = is_retry}, payload);
    return;
  }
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
  std::uint64_t preceding_bytes = 0;
  for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages()) {
    if (peer.is_relayed(retained.lane) && retained.loss_time <= clock_.get_time() &&
        fits_relay_queue(retained, preceding_bytes))
      relay_message(id, peer, retained);
    preceding_bytes += get_size_bytes(retained.message.payload);
  }
}

void ReroutingNetwork::drop_messages(Peer& peer) {
  peer.stream.drop_retained_messages();
  peer.relay_state.reset();
  peer.forget_link();
}

void ReroutingNetwork::report_failure(NodeId id, const Address& address, LinkFailure failure,
                                      const std::string& detail) {
  if (const auto entry = peers_.find(id); entry != peers_.end()) drop_messages(entry->second);
  handler_->on_link_failure(id, address, failure, detail);
}

bool ReroutingNetwork::has_recent_reset(const Peer& peer) const {
  return peer.reset_time && clock_.get_time() - *peer.reset_time < kResetMemory;
}

bool ReroutingNetwork::hide_reset(NodeId id, Peer& peer, const Address& address, const std::string& detail) {
  const TimePoint now = clock_.get_time();
  const bool is_repeated = has_recent_reset(peer);
  peer.reset_time = now;
  bool has_interrupted_twice = false;
  for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages())
    has_interrupted_twice |= std::exchange(retained.has_outlasted_reset, true);
  if (!is_repeated) {
    if (has_interrupted_twice) return false;
    send_signal(id, peer, kAcknowledgementType, false);
    if (!peer.relay_state) use_direct_link(id, peer);
    return true;
  }
  // Either the process is gone or a firewall rejects this link. Only the other members can tell which.
  if (get_neighbors().empty()) return false;
  if (!peer.relay_state) peer.relay_state = RelayState{};
  if (peer.relay_state->has_path) return true;
  std::optional<Refusal>& refusal = peer.relay_state->refusal;
  const bool is_retry = refusal.has_value();
  if (!is_retry) refusal = {now, address, detail};
  if (now - refusal->time >= kMaxHiddenSilence) return false;
  send_signal(id, peer, kPathProbeType, true, is_retry);
  return true;
}

void ReroutingNetwork::forward_path_probe(RelayHeader header, const BufferChain& probe_payload) {
  const auto entry = peers_.find(header.destination);
  header.has_seen_reset |= entry != peers_.end() && has_recent_reset(entry->second) &&
                           !links_.is_connected(header.destination) &&
                           !(entry->second.relay_state && entry->second.relay_state->has_path);
  const bool has_next_hop = router_.forward_message(header, probe_payload);
  // Resets are recorded only for members, and nothing is relayed to other nodes.
  if ((has_next_hop || !header.has_seen_reset) && is_member(header.destination)) return;
  const NodeId origin = header.path.front();
  BufferChain payload = prepend_header({}, encode(header.destination));
  if (is_connected(origin)) {
    links_.send(origin, Lane::kControl, kPathRefusalType, std::move(payload));
  } else {
    router_.forward_message({.destination = origin, .type = kPathRefusalType}, payload);
  }
}

void ReroutingNetwork::receive_path_refusal(NodeId source, const BufferChain& payload) {
  NodeId id;
  try {
    id = decode<NodeId>(payload);
  } catch (const Error& error) {
    return log_malformed_message(source, kPathRefusalType, error);
  }
  const auto entry = peers_.find(id);
  if (entry == peers_.end() || !entry->second.relay_state) return;
  std::optional<Refusal>& refusal = entry->second.relay_state->refusal;
  if (!refusal) return;
  if (++refusal->failed_search_count < kMaxFailedSearchCount)
    return send_signal(id, entry->second, kPathProbeType, true, true);
  const Refusal reported_refusal = std::move(*refusal);
  report_failure(id, reported_refusal.address, LinkFailure::kReset, reported_refusal.detail);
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
  if (header.destination == process_.get_node_id())
    return receive_message(header.path.front(), header.type, std::move(payload), true);
  if (header.type == kPathProbeType) return forward_path_probe(std::move(header), payload);
  router_.forward_message(std::move(header), payload);
}

void ReroutingNetwork::receive_message(NodeId source, MessageType type, BufferChain payload, bool is_relayed) {
  StreamHeader header;
  try {
    header = take_stream_header(payload);
  } catch (const Error& error) {
    return log_malformed_message(source, type, error);
  }
  if (type == kPathRefusalType) return receive_path_refusal(source, payload);
  const bool is_signal = type == kAcknowledgementType || type == kPathProbeType || type == kPathReplyType ||
                         type == kLinkProbeType || type == kLinkReplyType;
  if (header.sequence == 0 && !is_signal) return handler_->on_message(source, type, std::move(payload));

  Peer& peer = get_peer(source);
  const bool has_progress = peer.stream.apply_acknowledgements(header);
  if (is_relayed && !peer.relay_state && !links_.is_connected(source) && is_member(source))
    peer.relay_state = {.has_path = true};
  if (is_relayed && (has_progress || type == kPathReplyType)) use_relay_path(source, peer);
  if (has_progress) peer.unacknowledged_check_count = 0;
  if (type == kPathProbeType) {
    send_signal(source, peer, kPathReplyType, true);
    probe_link(source);
  }
  if (type == kLinkProbeType) send_signal(source, peer, kLinkReplyType, false);
  if (type == kLinkReplyType) {
    peer.link_probe_check_count.reset();
    peer.unacknowledged_check_count = peer.link_probe_timeout_count = 0;
  }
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
    peer.forget_link();
    for (PeerStream::RetainedMessage& retained : peer.stream.get_retained_messages()) {
      retained.is_on_direct_link = false;
      retained.data_link_time.reset();
    }
    if (failure == LinkFailure::kTimeout) {
      if (!peer.relay_state) peer.relay_state = RelayState{};
      if (now - peer.relay_state->silence_start_time.value_or(now) < kMaxHiddenSilence) return;
    } else if (hide_reset(id, peer, address, detail)) {
      return;
    }
  }
  report_failure(id, address, failure, detail);
}

void ReroutingNetwork::check_peers() {
  const TimePoint now = clock_.get_time();
  std::vector<NodeId> stalled_ids;
  for (const LinkStall& stall : links_.check_link_health().stalls) {
    if (stall.duration >= kMinLinkStall) stalled_ids.push_back(stall.peer);
  }
  for (auto& [id, peer] : peers_) {
    if (std::exchange(peer.is_used, false)) peer.use_time = now;
    check_link_progress(id, peer);
    check_data_links(id, peer);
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

/// The kernel sees no stall behind a proxy. A probe overtakes all transfers, so a link that is only slow answers it.
void ReroutingNetwork::check_link_progress(NodeId id, Peer& peer) {
  if (peer.stream.get_retained_messages().empty()) peer.unacknowledged_check_count = 0;
  if (++peer.unacknowledged_check_count > kOverdueAcknowledgementCheckCount) probe_link(id);
  if (!peer.link_probe_check_count || ++*peer.link_probe_check_count <= kLinkProbeTimeoutCheckCount
                                                                            << peer.link_probe_timeout_count) {
    return;
  }
  if (peer.link_probe_timeout_count < kMaxLinkProbeBackoffCount) ++peer.link_probe_timeout_count;
  links_.disconnect(id);
  on_link_failure(id, find_address(id).value_or(Address{}), LinkFailure::kTimeout, "no reply to a link probe");
}

void ReroutingNetwork::choose_path(NodeId id, Peer& peer, bool is_stalled) {
  const bool is_needed =
      !peer.stream.get_retained_messages().empty() || (peer.relay_state && peer.relay_state->refusal);
  const bool is_connecting = (is_needed || peer.relay_state || peer.is_connect_pending) && !links_.is_connected(id);
  peer.is_connect_pending &= is_connecting;
  const bool was_connecting = std::exchange(peer.was_connecting, is_connecting);
  peer.is_link_reply_overdue =
      !is_stalled && !is_connecting && peer.link_probe_check_count > kOverdueLinkReplyCheckCount;
  is_stalled |= peer.is_link_reply_overdue;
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
    if (peer.stream.get_retained_messages().empty() && !peer.is_link_reply_overdue) {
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
