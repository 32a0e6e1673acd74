#include "simulator/simulated_network.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "transport/link_limits.h"

namespace nudge {
namespace {

constexpr std::uint64_t kMessageHeaderBytes = 16;
constexpr std::uint64_t kMinWindowPackets = 4;
/// Smaller packets do not queue behind other links' bulk data at the receiver, as flows share a link fairly.
constexpr std::uint64_t kBulkPacketBytes = 32 * 1024;
/// A link's first large transfer is over once it has sent kColdLinkBytes in packets of at least kMinBurstBytes.
constexpr std::uint64_t kColdLinkBytes = 50 * 1024;
constexpr std::uint64_t kMinBurstBytes = 16 * 1024;
/// Opening a link costs each end about as much CPU time as this many packets.
constexpr int kHandshakePacketCount = 5;
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);
/// An open link shows as stalled once its first retransmission is unanswered.
constexpr Duration kMinReportedStall = 5 * kRetransmissionTimeout / 4;
/// The same for the keepalive probes of an unused link.
constexpr Duration kKeepaliveStallDelay = std::chrono::seconds(12);
constexpr Duration kIdleLinkTimeout = LinkLimits{}.idle_timeout;

}  // namespace

SimulatedNetwork::SimulatedNetwork(Fabric& fabric, MachineIndex machine, const HardwareProfile& profile,
                                   SimulatedCpu& cpu, NodeId self)
    : fabric_(fabric),
      machine_(machine),
      timeline_(*fabric.get_port(machine).timeline),
      profile_(profile),
      cpu_(cpu),
      self_(self),
      random_(self.value),
      link_thread_indexes_(count_link_threads(cpu.get_worker_count())) {
  for (std::size_t& index : link_thread_indexes_) index = cpu.add_io_thread();
}

void SimulatedNetwork::send(NodeId destination, Lane lane, MessageType type, BufferChain payload) {
  NUDGE_CHECK(destination != self_);
  if (cpu_.is_halted()) return;
  Link* link = nullptr;
  if (const auto entry = links_by_peer_.find(destination); entry != links_by_peer_.end()) {
    link = entry->second;
  } else if (const std::optional<Address> address = handler_->find_address(destination)) {
    link = open_link(destination, *address);
    ++traffic_[get_protocol_index(type)].opened_link_count;
  }
  if (link != nullptr) enqueue_message(*link, lane, type, std::move(payload));
}

void SimulatedNetwork::send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) {
  send_on_address_link(links_by_address_, address, lane, type, std::move(payload));
}

void SimulatedNetwork::announce_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) {
  if (find_stalled_link(links_by_address_, address) != nullptr) {
    if (const Link* former = find_stalled_link(retry_links_, address)) {
      retry_links_.erase(address);
      if (former->peer == NodeId{}) erase_link(former->id);
    }
    send_on_address_link(retry_links_, address, lane, type, payload);
  }
  send_to_address(address, lane, type, std::move(payload));
}

/// A connect that is only slow does not count: the transport abandons its retries before the peer sees them.
SimulatedNetwork::Link* SimulatedNetwork::find_stalled_link(const LinksByAddress& links, const Address& address) const {
  const auto entry = links.find(address);
  if (entry == links.end() || entry->second->lost_packets.empty()) return nullptr;
  const Duration now = timeline_.get_time();
  return now - entry->second->stall_time.value_or(now) >= kMinLinkStall ? entry->second : nullptr;
}

void SimulatedNetwork::send_on_address_link(LinksByAddress& links, const Address& address, Lane lane, MessageType type,
                                            BufferChain payload) {
  if (cpu_.is_halted()) return;
  const auto entry = links.find(address);
  Link* link = entry != links.end() ? entry->second : open_link({}, address);
  if (link == nullptr) return;
  links[address] = link;
  enqueue_message(*link, lane, type, std::move(payload));
}

void SimulatedNetwork::disconnect(NodeId peer) {
  for (auto entry = links_.begin(); entry != links_.end();) {
    const Link& link = (entry++)->second;
    if (link.peer == peer && !link.is_data_link) abort_link(link);
  }
}

void SimulatedNetwork::set_persistent_peers(const std::vector<NodeId>& peers) {
  if (cpu_.is_halted()) return;
  for (const NodeId peer : peers) {
    if (const auto entry = links_by_peer_.find(peer); entry != links_by_peer_.end()) {
      if (is_idle(*entry->second)) connect_link(*entry->second);
    } else if (const std::optional<Address> address = handler_->find_address(peer)) {
      open_link(peer, *address);
    }
  }
  persistent_peers_ = peers;
}

bool SimulatedNetwork::is_connected(NodeId peer) const {
  const auto entry = links_by_peer_.find(peer);
  return entry != links_by_peer_.end() && entry->second->is_open && !is_idle(*entry->second);
}

std::uint64_t SimulatedNetwork::get_queued_bytes(NodeId peer) const {
  const auto entry = links_by_peer_.find(peer);
  return entry == links_by_peer_.end() ? 0 : entry->second->queued_bytes;
}

std::size_t SimulatedNetwork::get_peer_count() const {
  return std::ranges::count_if(links_by_peer_, [this](const auto& entry) { return !is_idle(*entry.second); });
}

void SimulatedNetwork::update_estimate() {
  if (!estimator_.advance_window(TimePoint(timeline_.get_time()))) return;
  estimator_.record_round_trip(2 * fabric_.get_latency(machine_));
  estimate_ = estimator_.get_estimate();
}

void SimulatedNetwork::measure_write(Link& link, const Packet& packet) {
  if (!packet.messages.empty()) estimator_.record_message();
  estimator_.record_write(packet.size_bytes,
                          scale_duration(get_cpu_time(packet), profile_.measurable_link_cpu_fraction));
  estimator_.update_backlog(link.backlog, packet.size_bytes, link.queued_bytes > 0, TimePoint(egress_busy_until_));
}

LinkHealth SimulatedNetwork::check_link_health() {
  update_estimate();
  LinkHealth health;
  const Duration now = timeline_.get_time();
  for (auto& [id, link] : links_) {
    if (link.is_data_link) continue;
    if (!link.stall_time && now - link.last_use_time >= kKeepaliveStallDelay && !is_idle(link) &&
        (fabric_.is_blocked(machine_, link.machine) || fabric_.is_blocked(link.machine, machine_))) {
      begin_stall(link);
    }
    if (link.stall_time && (!link.is_open || now - *link.stall_time >= kMinReportedStall))
      health.stalls.push_back({link.peer, now - *link.stall_time});
  }
  return health;
}

std::vector<MachineIndex> SimulatedNetwork::list_peers() const {
  std::vector<MachineIndex> peers;
  for (const auto& [id, link] : links_) {
    if (link.is_open && !link.is_data_link && !is_idle(link)) peers.push_back(link.machine);
  }
  return peers;
}

void SimulatedNetwork::reset_traffic() {
  traffic_ = {};
  for (auto& [id, link] : links_) link.used_protocols.reset();
}

void SimulatedNetwork::reset_links(MachineIndex machine) {
  for (const auto& [id, link] : links_) {
    if (link.machine != machine) continue;
    fabric_.abort_link(machine_, machine, get_other_end(id));
    fabric_.deliver_packet(machine_, timeline_.get_time(),
                           {.kind = Packet::Kind::kReset, .link = id, .source_machine = machine_});
  }
}

void SimulatedNetwork::stall_links(MachineIndex machine) {
  for (auto& [id, link] : links_) link.is_input_stalled |= link.machine == machine && link.is_open;
}

void SimulatedNetwork::close_links(bool flushes) {
  for (auto& [id, link] : links_) {
    while (flushes && link.is_open && !link.is_data_link && link.queued_bytes > 0) send_data_packet(link);
    const bool delivers_tail = flushes || random_.draw_boolean(0.5);
    fabric_.abort_link(machine_, link.machine, get_other_end(id), delivers_tail ? link.last_arrival_time : Duration());
  }
  links_by_peer_.clear();
  links_by_address_.clear();
  links_.clear();
}

SimulatedNetwork::Link* SimulatedNetwork::find_link(LinkId id) {
  const auto entry = links_.find(id);
  return entry == links_.end() ? nullptr : &entry->second;
}

SimulatedNetwork::Link* SimulatedNetwork::open_link(NodeId peer, const Address& address) {
  const std::optional<MachineIndex> machine = fabric_.find_machine(address);
  if (!machine) {
    cpu_.start_timer(profile_.connect_time, [this, peer, address] {
      handler_->on_link_failure(peer, address, LinkFailure::kReset, "connection refused");
    });
    return nullptr;
  }
  const LinkId id{random_.draw_bits()};
  Link& link = links_[id] = {id, *machine, peer, address};
  if (peer != NodeId{}) links_by_peer_[peer] = &link;
  connect_link(link);
  return &link;
}

void SimulatedNetwork::connect_link(Link& link) {
  fabric_.get_port(machine_).opened_link_count += link.is_data_link ? 0 : 1;
  link.is_open = false;
  link.sent_bytes = 0;
  begin_stall(link);
  Packet packet{.kind = Packet::Kind::kConnect, .expected_destination = link.peer};
  const Duration departure_time = charge_packet(link, packet) + profile_.connect_time;
  transmit_packet(link, std::move(packet), departure_time);
}

bool SimulatedNetwork::is_idle(const Link& link) const {
  return link.is_open && !link.is_data_link && !link.stall_time && link.queued_bytes == 0 &&
         timeline_.get_time() - link.last_use_time >= kIdleLinkTimeout &&
         !std::ranges::binary_search(persistent_peers_, link.peer);
}

void SimulatedNetwork::accept_link(const Packet& packet) {
  if (packet.expected_destination != NodeId{} && packet.expected_destination != self_) {
    return fabric_.abort_link(machine_, packet.source_machine, get_other_end(packet.link));
  }
  // The link exists if it was idle and its other end connects again.
  Link& link =
      links_.emplace(packet.link, Link{packet.link, packet.source_machine, packet.source, {}, true}).first->second;
  link.last_use_time = timeline_.get_time();
  link.is_data_link = packet.is_on_data_link;
  transmit_packet(link, {Packet::Kind::kAccept}, charge_packet(link, packet));
  if (!link.is_data_link) {
    links_by_peer_.emplace(link.peer, &link);
  } else if (!link_thread_indexes_.empty()) {
    link.thread_index = link_thread_indexes_[accepted_data_link_count_++ % link_thread_indexes_.size()];
  }
}

void SimulatedNetwork::erase_link(LinkId id) {
  const auto removed = links_.extract(id);
  const Link& link = removed.mapped();
  for (LinksByAddress* links : {&links_by_address_, &retry_links_}) {
    if (const auto entry = links->find(link.address); entry != links->end() && entry->second == &link)
      links->erase(entry);
  }
  if (const auto entry = links_by_peer_.find(link.peer); entry != links_by_peer_.end() && entry->second == &link) {
    links_by_peer_.erase(entry);
    for (auto& [other_id, other] : links_) {
      if (other.peer == link.peer && !other.is_data_link) links_by_peer_.emplace(link.peer, &other);
    }
  }
}

void SimulatedNetwork::abort_link(const Link& link) {
  fabric_.abort_link(machine_, link.machine, get_other_end(link.id), link.last_arrival_time);
  erase_link(link.id);
}

void SimulatedNetwork::fail_link(Link& link, LinkFailure failure) {
  if (link.is_data_link) return erase_link(link.id);
  const NodeId peer = link.peer;
  const Address address = link.address;
  erase_link(link.id);
  if (peer != NodeId{}) disconnect(peer);
  if (handler_ == nullptr) return;
  handler_->on_link_failure(peer, address, failure,
                            failure == LinkFailure::kReset ? "connection reset" : "connection timed out");
}

void SimulatedNetwork::enqueue_message(Link& link, Lane lane, MessageType type, BufferChain payload) {
  if (is_idle(link)) connect_link(link);
  link.last_use_time = timeline_.get_time();
  const std::uint64_t size_bytes = get_size_bytes(payload) + kMessageHeaderBytes;
  link.lanes[static_cast<std::size_t>(lane)].push_back({{type, std::move(payload)}, size_bytes});
  link.queued_bytes += size_bytes;
  ProtocolTraffic& traffic = use_protocol(link, type);
  ++traffic.sent_message_count;
  traffic.sent_bytes += size_bytes;
  request_send(link);
}

void SimulatedNetwork::request_send(Link& link) {
  if (!link.is_open || link.queued_bytes == 0 || link.unacknowledged_bytes >= get_window_bytes(link)) return;
  // All data links wait in one list, under the bulk lane.
  std::size_t lane = link.is_data_link ? static_cast<std::size_t>(Lane::kBulk) : 0;
  while (!link.is_data_link && link.lanes[lane].empty()) ++lane;
  if (!std::exchange(link.is_waiting_to_send[lane], true))
    (link.is_data_link ? waiting_data_links_ : waiting_links_[lane]).push_back(link.id);
  if (link.is_data_link) return schedule_data_link_packet(egress_busy_until_);
  if (!std::exchange(is_send_scheduled_, true)) cpu_.post_callback([this] { send_waiting_packets(); });
}

void SimulatedNetwork::send_waiting_packets() {
  update_estimate();
  while (egress_busy_until_ - timeline_.get_time() < get_wire_time(profile_.max_packet_bytes)) {
    Link* link = nullptr;
    for (std::size_t lane = 0; lane < kLaneCount && link == nullptr; ++lane)
      link = take_waiting_link(waiting_links_[lane], lane);
    if (link == nullptr) {
      is_send_scheduled_ = false;
      return;
    }
    send_data_packet(*link);
    request_send(*link);
  }
  timeline_.schedule_at(egress_busy_until_ - get_wire_time(profile_.max_packet_bytes) / 2,
                        [this] { cpu_.dispatch_callback([this] { send_waiting_packets(); }); });
}

SimulatedNetwork::Link* SimulatedNetwork::take_waiting_link(std::deque<LinkId>& waiting_links, std::size_t lane) {
  while (!waiting_links.empty()) {
    Link* link = find_link(waiting_links.front());
    waiting_links.pop_front();
    if (link == nullptr) continue;
    link->is_waiting_to_send[lane] = false;
    if (link->queued_bytes > 0 && link->unacknowledged_bytes < get_window_bytes(*link)) return link;
  }
  return nullptr;
}

void SimulatedNetwork::send_data_packet(Link& link) {
  Packet packet;
  const std::uint64_t allowed_bytes = profile_.max_packet_bytes;
  for (std::list<QueuedMessage>& lane : link.lanes) {
    while (!lane.empty() && packet.size_bytes < allowed_bytes) {
      QueuedMessage& queued = lane.front();
      if (packet.size_bytes == 0) packet.first_type = queued.message.type;
      const std::uint64_t size_bytes = std::min(queued.unsent_bytes, allowed_bytes - packet.size_bytes);
      packet.size_bytes += size_bytes;
      queued.unsent_bytes -= size_bytes;
      if (queued.unsent_bytes > 0) break;
      packet.messages.push_back(std::move(queued.message));
      lane.pop_front();
    }
  }
  ++traffic_[get_protocol_index(packet.first_type)].sent_packet_count;
  link.queued_bytes -= packet.size_bytes;
  link.unacknowledged_bytes += packet.size_bytes;
  const bool is_duplicated = random_.draw_boolean(fabric_.get_port(machine_).conditions.duplication_probability);
  egress_busy_until_ =
      std::max(egress_busy_until_, timeline_.get_time()) + get_wire_time(packet.size_bytes * (is_duplicated ? 2 : 1));
  const Duration departure_time = std::max(egress_busy_until_, charge_packet(link, packet));
  measure_write(link, packet);
  transmit_packet(link, std::move(packet), departure_time);
}

void SimulatedNetwork::transmit_packet(Link& link, Packet packet, Duration departure_time) {
  const LinkConditions& conditions = fabric_.get_port(machine_).conditions;
  const bool was_cold = link.sent_bytes < kColdLinkBytes;
  link.sent_bytes += packet.size_bytes >= kMinBurstBytes ? packet.size_bytes : 0;
  const bool is_first_large = was_cold && link.sent_bytes >= kColdLinkBytes;
  const double loss_probability =
      conditions.loss_probability + (is_first_large ? profile_.cold_link_loss_probability : 0);
  TunnelTable* tunnels = fabric_.find_tunnels();
  const bool is_connecting = packet.kind == Packet::Kind::kConnect &&
                             (tunnels == nullptr || !tunnels->has_tunnel(machine_, link.machine, timeline_.get_time()));
  const bool is_lost = !link.lost_packets.empty() || fabric_.is_blocked(machine_, link.machine, is_connecting) ||
                       random_.draw_boolean(loss_probability);
  if (!link.stall_time && (is_lost || fabric_.is_blocked(link.machine, machine_))) begin_stall(link);
  if (is_lost) return link.lost_packets.push_back(std::move(packet));
  if (tunnels != nullptr)
    departure_time = std::max(departure_time, tunnels->use_tunnel(machine_, link.machine, timeline_.get_time()));
  packet.link = get_other_end(link.id);
  packet.source_machine = machine_;
  packet.source = self_;
  packet.is_on_data_link = link.is_data_link;
  Duration jitter = conditions.jitter > Duration::zero() ? random_.draw_duration(conditions.jitter) : Duration();
  if (random_.draw_boolean(profile_.late_packet_probability))
    jitter += random_.draw_duration(profile_.max_packet_delay);
  link.last_arrival_time = std::max(link.last_arrival_time, departure_time + fabric_.get_latency(machine_) + jitter);
  fabric_.deliver_packet(link.machine, link.last_arrival_time, std::move(packet));
}

void SimulatedNetwork::begin_stall(Link& link) {
  link.stall_time = timeline_.get_time();
  schedule_retransmission(link);
}

void SimulatedNetwork::schedule_retransmission(Link& link) {
  if (std::exchange(link.is_retransmission_scheduled, true)) return;
  const Duration now = timeline_.get_time();
  const Duration stall_time = link.stall_time.value_or(now);
  // The interval doubles, as in TCP, so a link stays stalled for a while after its path is back.
  const Duration retry_time = now + kRetransmissionTimeout + (now - stall_time);
  timeline_.schedule_at(std::min(retry_time, stall_time + get_stall_timeout(link)),
                        [this, id = link.id] { retransmit_packets(id); });
}

Duration SimulatedNetwork::get_stall_timeout(const Link& link) const {
  return link.is_open ? profile_.link_timeout : profile_.handshake_timeout;
}

void SimulatedNetwork::retransmit_packets(LinkId id) {
  Link* link = find_link(id);
  if (link == nullptr) return;
  link->is_retransmission_scheduled = false;
  if (!link->stall_time) return;
  std::vector<Packet> packets = std::exchange(link->lost_packets, {});
  for (Packet& packet : packets) transmit_packet(*link, std::move(packet), timeline_.get_time());
  const bool is_acknowledged = link->is_open && !fabric_.is_blocked(link->machine, machine_);
  if (is_acknowledged && link->lost_packets.empty()) return link->stall_time.reset();
  if (is_acknowledged && link->lost_packets.size() < packets.size()) link->stall_time = timeline_.get_time();
  if (timeline_.get_time() - *link->stall_time < get_stall_timeout(*link)) return schedule_retransmission(*link);
  fabric_.abort_link(machine_, link->machine, get_other_end(id));
  receive_packet({.kind = Packet::Kind::kTimeout, .link = id});
}

void SimulatedNetwork::receive_packet(Packet packet) {
  Duration time = timeline_.get_time();
  if (packet.size_bytes >= kBulkPacketBytes) {
    time = ingress_busy_until_ = std::max(time, ingress_busy_until_ + get_wire_time(packet.size_bytes));
  }
  bool must_queue = time > timeline_.get_time();
  if (Link* link = find_link(packet.link)) {
    if (link->is_input_stalled) return;
    must_queue |= link->last_receive_time >= time;
    time = std::max(time, link->last_receive_time);
    if (must_queue) link->last_receive_time = time;
  }
  auto dispatch = [this, packet = std::move(packet)]() mutable {
    const bool needs_loop = !packet.is_on_data_link || packet.kind == Packet::Kind::kConnect;
    auto process = [this, packet = std::move(packet)]() mutable { process_packet(packet); };
    needs_loop ? cpu_.dispatch_callback(std::move(process)) : run_on_link_thread(std::move(process));
  };
  must_queue ? timeline_.schedule_at(time, std::move(dispatch)) : dispatch();
}

void SimulatedNetwork::process_packet(Packet& packet) {
  if (packet.kind == Packet::Kind::kConnect) return accept_link(packet);
  Link* link = find_link(packet.link);
  if (packet.kind == Packet::Kind::kReset || packet.kind == Packet::Kind::kTimeout) {
    if (link == nullptr) return;
    if (is_idle(*link)) return erase_link(link->id);
    fail_link(*link, packet.kind == Packet::Kind::kReset ? LinkFailure::kReset : LinkFailure::kTimeout);
  } else if (link == nullptr) {
    fabric_.abort_link(machine_, packet.source_machine, get_other_end(packet.link));
  } else if (packet.kind == Packet::Kind::kAccept) {
    charge_packet(*link, packet);
    link->stall_time.reset();
    link->is_open = true;
    if (!link->lost_packets.empty()) begin_stall(*link);
    link->peer = packet.source;
    if (!link->is_data_link) links_by_peer_.emplace(link->peer, link);
    request_send(*link);
  } else {
    process_data(*link, packet);
  }
}

void SimulatedNetwork::process_data(Link& link, Packet& packet) {
  if (packet.credit_bytes > 0) {
    // An idle link that connects again may credit bytes of an end that has timed out and been replaced since.
    link.unacknowledged_bytes -= std::min<std::uint64_t>(packet.credit_bytes, link.unacknowledged_bytes);
    return request_send(link);
  }
  const Duration read_time = charge_packet(link, packet);
  estimator_.record_read(packet.size_bytes);
  if (!packet.messages.empty()) estimator_.record_message();
  if (timeline_.get_time() - link.last_use_time >= kIdleLinkTimeout) link.sent_bytes = 0;
  link.last_use_time = timeline_.get_time();
  link.uncredited_bytes += packet.size_bytes;
  if (link.uncredited_bytes >= profile_.max_packet_bytes) {
    transmit_packet(link, {.credit_bytes = std::exchange(link.uncredited_bytes, 0)}, read_time);
  }
  if (link.is_data_link) return deliver_data_link_messages(packet, read_time);
  for (Packet::Message& message : packet.messages) {
    if (handler_ == nullptr || cpu_.is_halted()) return;
    ++use_protocol(link, message.type).received_message_count;
    handler_->on_message(packet.source, message.type, std::move(message.payload));
    if (!links_.contains(packet.link)) return;
  }
}

ProtocolTraffic& SimulatedNetwork::use_protocol(Link& link, MessageType type) {
  const std::size_t index = get_protocol_index(type);
  traffic_[index].peer_count += link.is_data_link || link.used_protocols[index] ? 0 : 1;
  link.used_protocols[index] = true;
  return traffic_[index];
}

Duration SimulatedNetwork::get_cpu_time(const Packet& packet) const {
  const bool is_handshake = packet.kind == Packet::Kind::kConnect;
  return profile_.packet_cpu_time * (is_handshake ? kHandshakePacketCount : 1) +
         profile_.message_cpu_time * packet.messages.size() +
         from_seconds(packet.size_bytes * profile_.link_cpu_seconds_per_byte);
}

Duration SimulatedNetwork::charge_packet(const Link& link, const Packet& packet) {
  const Duration cpu_time = get_cpu_time(packet);
  traffic_[get_protocol_index(packet.first_type)].cpu_time += cpu_time;
  return cpu_.charge_thread_time(link.thread_index, cpu_time);
}

Duration SimulatedNetwork::get_wire_time(std::uint64_t size_bytes) const {
  return from_seconds(static_cast<double>(size_bytes) * fabric_.get_port(machine_).conditions.wire_slowdown /
                      profile_.link_bytes_per_second);
}

std::uint64_t SimulatedNetwork::get_window_bytes(const Link& link) const {
  const double round_trip_s = to_seconds(fabric_.get_latency(machine_) + fabric_.get_latency(link.machine));
  return kMinWindowPackets * profile_.max_packet_bytes +
         static_cast<std::uint64_t>(round_trip_s * profile_.link_bytes_per_second);
}

}  // namespace nudge
