#include "simulator/tunnel_table.h"

#include <algorithm>
#include <cmath>

namespace nudge {
namespace {

constexpr Duration kLoadTimeConstant = std::chrono::milliseconds(500);

}  // namespace

Duration TunnelTable::use_tunnel(std::size_t source, std::size_t destination, Duration now) {
  Endpoint& endpoint = endpoints_[source];
  const bool is_new = !has_tunnel(source, destination, now);
  Tunnel& tunnel = endpoint.tunnels[destination];
  if (is_new) {
    tunnel.ready_time = now + draw_open_time(endpoint, endpoints_[destination]);
    endpoint.new_destinations.push_back(destination);
  }
  tunnel.last_use_time = now;
  return std::max(now, tunnel.ready_time);
}

bool TunnelTable::has_tunnel(std::size_t source, std::size_t destination, Duration now) const {
  const auto& tunnels = endpoints_[source].tunnels;
  const auto entry = tunnels.find(destination);
  return entry != tunnels.end() && now - entry->second.last_use_time < profile_.idle_timeout;
}

void TunnelTable::update_loads() {
  const double decay = std::exp(-to_seconds(kLoadUpdateInterval) / to_seconds(kLoadTimeConstant));
  cluster_load_ *= decay;
  for (Endpoint& endpoint : endpoints_) endpoint.load *= decay;
  for (Endpoint& endpoint : endpoints_) {
    for (const std::size_t destination : endpoint.new_destinations) ++endpoints_[destination].load;
    endpoint.load += static_cast<double>(endpoint.new_destinations.size());
    cluster_load_ += static_cast<double>(endpoint.new_destinations.size());
    endpoint.new_destinations.clear();
  }
}

Duration TunnelTable::draw_open_time(Endpoint& source, const Endpoint& destination) const {
  const double machine_load = source.load + static_cast<double>(source.new_destinations.size()) + destination.load;
  const Duration typical_time = profile_.open_time + scale_duration(profile_.machine_load_time, machine_load) +
                                scale_duration(profile_.cluster_load_time, cluster_load_);
  // Pareto distribution with median 1.
  const double factor = std::pow(2 * (1 - source.random.draw_fraction()), -1 / profile_.tail_exponent);
  return std::min(scale_duration(typical_time, factor), profile_.max_open_time);
}

}  // namespace nudge
