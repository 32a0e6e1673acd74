// One simulated process's connections.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>
#include <deque>
#include <list>
#include <map>
#include <optional>

#include "platform/network.h"
#include "simulator/fabric.h"
#include "simulator/random.h"
#include "simulator/simulated_cpu.h"
#include "simulator/traffic.h"
#include "transport/link_estimator.h"

namespace nudge {

/// Models TCP connections with priority lanes and a send window. Payloads are shared, not copied. It affects other
/// machines only through packets. Must outlive the events that it schedules.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(Fabric& fabric, MachineIndex machine, const HardwareProfile& profile, SimulatedCpu& cpu,
                   NodeId self);

  void set_handler(NetworkHandler& handler) override { handler_ = &handler; }
  void send(NodeId destination, Lane lane, MessageType type, BufferChain payload) override;
  void send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override;
  void announce_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override;
  void disconnect(NodeId peer) override;
  void set_persistent_peers(const std::vector<NodeId>& peers) override;
  /// Each is a connection of its own, whose packets are charged to a link thread at both ends.
  [[nodiscard]] std::vector<std::unique_ptr<DataLink>> open_data_links(NodeId peer, Lane lane) override;
  [[nodiscard]] bool is_connected(NodeId peer) const override;
  [[nodiscard]] std::uint64_t get_queued_bytes(NodeId peer) const override;
  [[nodiscard]] std::size_t get_peer_count() const override;
  [[nodiscard]] LinkEstimate get_link_estimate() const override { return estimate_; }
  [[nodiscard]] LinkHealth check_link_health() override;

  [[nodiscard]] const MachineTraffic& get_traffic() const { return traffic_; }
  /// The machines at the other ends of the open links.
  [[nodiscard]] std::vector<MachineIndex> list_peers() const;
  void reset_traffic();
  void receive_packet(Packet packet);
  /// Resets the links with `machine` at both ends. What is queued or in flight is lost.
  void reset_links(MachineIndex machine);
  /// Nothing arrives any more on the open links with `machine`, and its kernel notices nothing, as behind a stuck
  /// proxy.
  void stall_links(MachineIndex machine);
  /// This node's outgoing data links lose their messages from now on. Unless `is_silent`, they also report a failure.
  void break_data_links(bool is_silent);
  /// Ends all links. With `flushes`, the messages queued on open links are sent first.
  void close_links(bool flushes);

 private:
  class OutgoingDataLink;
  struct QueuedMessage {
    Packet::Message message;
    std::uint64_t unsent_bytes;
  };
  struct Link {
    LinkId id;
    MachineIndex machine = 0;
    NodeId peer;      ///< Zero until a link to an address is accepted.
    Address address;  ///< Empty if the peer connected.
    bool is_open = false;
    bool is_input_stalled = false;
    bool is_data_link = false;
    bool drops_output = false;  ///< See break_data_links.
    std::size_t thread_index = SimulatedCpu::kLoopThreadIndex;
    std::array<std::list<QueuedMessage>, kLaneCount> lanes;
    std::array<bool, kLaneCount> is_waiting_to_send{};  ///< Listed in `waiting_links_` or `waiting_data_links_`.
    std::uint64_t queued_bytes = 0;
    std::uint64_t unacknowledged_bytes = 0;
    std::uint64_t uncredited_bytes = 0;  ///< Received and not yet reported to the sender.
    std::vector<Packet> lost_packets;    ///< Awaiting retransmission, with all later ones.
    std::optional<Duration> stall_time;  ///< Since when nothing has been acknowledged.
    bool is_retransmission_scheduled = false;
    Duration last_arrival_time{};  ///< Of sent packets, which keeps them in order.
    Duration last_receive_time{};
    Duration last_use_time{};
    std::uint64_t sent_bytes = 0;  ///< In large packets, since the link opened.
    LinkEstimator::Backlog backlog;
    std::bitset<kMaxProtocolCount> used_protocols;
  };

  using LinksByAddress = absl::flat_hash_map<Address, Link*>;

  [[nodiscard]] Link* find_link(LinkId id);
  [[nodiscard]] Link* find_stalled_link(const LinksByAddress& links, const Address& address) const;
  void send_on_address_link(LinksByAddress& links, const Address& address, Lane lane, MessageType type,
                            BufferChain payload);
  /// Returns null, and reports a failure later, if no machine has `address`.
  Link* open_link(NodeId peer, const Address& address);
  void connect_link(Link& link);
  /// The transport would have closed it.
  [[nodiscard]] bool is_idle(const Link& link) const;
  void accept_link(const Packet& packet);
  void erase_link(LinkId id);
  /// Also resets its other end.
  void abort_link(const Link& link);
  void fail_link(Link& link, LinkFailure failure);

  void enqueue_message(Link& link, Lane lane, MessageType type, BufferChain payload);
  void request_send(Link& link);
  void send_waiting_packets();
  /// Null if none of `waiting_links`, which are those of `lane`, can send.
  [[nodiscard]] Link* take_waiting_link(std::deque<LinkId>& waiting_links, std::size_t lane);
  void send_data_packet(Link& link);
  void transmit_packet(Link& link, Packet packet, Duration departure_time);
  void begin_stall(Link& link);
  void schedule_retransmission(Link& link);
  [[nodiscard]] Duration get_stall_timeout(const Link& link) const;
  void retransmit_packets(LinkId id);
  void process_packet(Packet& packet);
  void process_data(Link& link, Packet& packet);
  ProtocolTraffic& use_protocol(Link& link, MessageType type);
  void update_estimate();
  void measure_write(Link& link, const Packet& packet);
  [[nodiscard]] Duration get_cpu_time(const Packet& packet) const;
  Duration charge_packet(const Link& link, const Packet& packet);
  [[nodiscard]] Duration get_wire_time(std::uint64_t size_bytes) const;
  [[nodiscard]] std::uint64_t get_window_bytes(const Link& link) const;

  // In simulated_data_link.cpp. Link threads do not wait for the event loop.
  void schedule_data_link_packet(Duration time);
  void send_data_link_packet();
  /// Runs `function` now, or once the process is no longer paused.
  void run_on_link_thread(std::function<void()> function);
  void deliver_data_link_messages(Packet& packet, Duration read_time);

  Fabric& fabric_;
  MachineIndex machine_;
  Timeline& timeline_;
  const HardwareProfile& profile_;
  SimulatedCpu& cpu_;
  NodeId self_;
  SeededRandom random_;
  NetworkHandler* handler_ = nullptr;
  std::map<LinkId, Link> links_;
  absl::flat_hash_map<NodeId, Link*> links_by_peer_;
  LinksByAddress links_by_address_;
  LinksByAddress retry_links_;  ///< The additional ones of announce_to_address.
  std::array<std::deque<LinkId>, kLaneCount> waiting_links_;
  bool is_send_scheduled_ = false;
  std::vector<std::size_t> link_thread_indexes_;
  std::size_t opened_group_count_ = 0;
  std::size_t accepted_data_link_count_ = 0;
  std::deque<LinkId> waiting_data_links_;
  bool is_data_link_send_scheduled_ = false;
  Duration egress_busy_until_{};
  Duration ingress_busy_until_{};
  std::vector<NodeId> persistent_peers_;
  LinkEstimator estimator_{&cpu_, count_link_threads(cpu_.get_worker_count())};
  LinkEstimate estimate_ = estimator_.get_estimate();
  MachineTraffic traffic_;
};

}  // namespace nudge
