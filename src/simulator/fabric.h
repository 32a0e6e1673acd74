// The wires between simulated machines, and their faults.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "platform/network.h"
#include "simulator/event_queue.h"
#include "simulator/hardware_profile.h"
#include "simulator/tunnel_table.h"

namespace nudge {

using MachineIndex = std::size_t;
/// One connection. Both of its ends have the same id, apart from the lowest bit.
using LinkId = Identifier<struct LinkIdTag>;

class SimulatedNetwork;

struct Packet {
  enum class Kind : std::uint8_t { kConnect, kAccept, kData, kReset, kTimeout };
  struct Message {
    MessageType type;
    BufferChain payload;
  };

  Kind kind = Kind::kData;
  bool is_on_data_link = false;
  MessageType first_type = 0;  ///< Of the message that its first byte belongs to.
  LinkId link;                 ///< The receiver's end.
  MachineIndex source_machine = 0;
  NodeId source;
  NodeId expected_destination;  ///< Of kConnect. Zero accepts any incarnation.
  std::uint64_t size_bytes = 0;
  std::uint64_t credit_bytes = 0;  ///< Reopens the receiver's send window.
  std::vector<Message> messages;   ///< Those whose last byte is in this packet.
};

/// Applied to what one machine sends. The links hide them as TCP does, so they cost only time.
struct LinkConditions {
  Duration delay{};
  Duration jitter{};                   ///< A random extra delay of up to this much.
  double loss_probability = 0;         ///< A lost packet stalls its link until it is retransmitted.
  double duplication_probability = 0;  ///< A duplicate uses bandwidth and is discarded.
  double wire_slowdown = 1;            ///< Divides the machine's bandwidth, also for what it receives.
};

/// One direction between two machines.
struct Path {
  MachineIndex source = 0;
  MachineIndex destination = 0;
  bool is_connecting = false;  ///< The packet opens a link, and has no open tunnel.
};

/// Returns true if packets on the path are dropped. Called concurrently.
using PathFilter = std::function<bool(const Path&)>;

class Fabric {
 public:
  struct Port {
    Address address;
    Timeline* timeline = nullptr;
    SimulatedNetwork* network = nullptr;  ///< Null while no process runs.
    bool has_power = true;
    LinkConditions conditions;
    std::uint64_t opened_link_count = 0;
  };

  Fabric(const HardwareProfile& profile, std::uint64_t seed);

  MachineIndex add_port(const Address& address, Timeline& timeline);
  [[nodiscard]] Port& get_port(MachineIndex machine) { return ports_.at(machine); }
  [[nodiscard]] std::optional<MachineIndex> find_machine(const Address& address) const;

  /// Drops what `source` sends to `destination`. Links stall, and fail after HardwareProfile::link_timeout.
  void block_direction(MachineIndex source, MachineIndex destination) { blocked_.emplace(source, destination); }
  /// Blocks both directions between the machines of `side` and all others.
  void partition(const std::vector<MachineIndex>& side);
  /// Resets every connection between the two machines, as a firewall's REJECT does. It is permanent.
  void reject_link(MachineIndex first, MachineIndex second) { rejected_.insert(std::minmax(first, second)); }
  void heal_partition() { blocked_.clear(); }
  /// Blocks paths until remove_filter is called with the result. heal_partition does not affect it.
  [[nodiscard]] std::uint64_t add_filter(PathFilter filter);
  void remove_filter(std::uint64_t filter_id) { filters_.erase(filter_id); }
  [[nodiscard]] bool is_blocked(MachineIndex source, MachineIndex destination, bool is_connecting = false) const;

  /// Null unless the profile has tunnels.
  [[nodiscard]] TunnelTable* find_tunnels() { return tunnels_ ? &*tunnels_ : nullptr; }

  [[nodiscard]] Duration get_latency(MachineIndex source) const {
    return profile_.link_latency + ports_[source].conditions.delay;
  }
  void deliver_packet(MachineIndex destination, Duration arrival_time, Packet packet);
  /// Tells the end `remote_link` on `remote` that its other end on `local` is gone, no earlier than `earliest_time`:
  /// by a reset, or by a timeout if no reset can get through.
  void abort_link(MachineIndex local, MachineIndex remote, LinkId remote_link, Duration earliest_time = {});

 private:
  void receive_packet(MachineIndex destination, Packet packet);

  const HardwareProfile& profile_;
  std::uint64_t seed_;
  std::optional<TunnelTable> tunnels_;
  std::vector<Port> ports_;
  absl::flat_hash_map<Address, MachineIndex> machines_by_address_;
  std::set<std::pair<MachineIndex, MachineIndex>> blocked_;
  std::set<std::pair<MachineIndex, MachineIndex>> rejected_;
  std::map<std::uint64_t, PathFilter> filters_;
  std::uint64_t next_filter_id_ = 0;
};

[[nodiscard]] constexpr LinkId get_other_end(LinkId link) { return {link.value ^ 1U}; }

}  // namespace nudge
