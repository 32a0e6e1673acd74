// The tunnels of an overlay network, which open on demand.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "simulator/hardware_profile.h"
#include "simulator/random.h"

namespace nudge {

/// A machine's first packet to a peer, or its first after TunnelProfile::idle_timeout, waits for a tunnel. Tunnels
/// belong to machines, so they outlast processes. Machines are identified by their index.
class TunnelTable {
 public:
  static constexpr Duration kLoadUpdateInterval = std::chrono::milliseconds(20);

  explicit TunnelTable(const TunnelProfile& profile) : profile_(profile) {}

  void add_machine(std::uint64_t seed) { endpoints_.push_back({SeededRandom(seed)}); }
  /// Returns the earliest time from `now` at which a packet can leave `source`. Only on the thread of `source`.
  [[nodiscard]] Duration use_tunnel(std::size_t source, std::size_t destination, Duration now);
  /// Only on the thread of `source`.
  [[nodiscard]] bool has_tunnel(std::size_t source, std::size_t destination, Duration now) const;
  /// Lets all machines see the tunnels opened since the last call. Every kLoadUpdateInterval, while no machine runs.
  void update_loads();

 private:
  struct Tunnel {
    Duration ready_time{};
    Duration last_use_time{};
  };
  struct Endpoint {
    SeededRandom random;
    absl::flat_hash_map<std::size_t, Tunnel> tunnels;  ///< By destination.
    std::vector<std::size_t> new_destinations;         ///< Since the last update_loads.
    double load = 0;  ///< The tunnels recently opened from or to this machine, with exponential decay.
  };

  [[nodiscard]] Duration draw_open_time(Endpoint& source, const Endpoint& destination) const;

  const TunnelProfile& profile_;
  std::vector<Endpoint> endpoints_;
  double cluster_load_ = 0;
};

}  // namespace nudge
