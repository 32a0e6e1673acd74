#include "simulator/fabric.h"

#include <algorithm>

#include "base/check.h"
#include "simulator/simulated_network.h"

namespace nudge {

Fabric::Fabric(const HardwareProfile& profile, std::uint64_t seed) : profile_(profile), seed_(seed) {
  if (profile.tunnels) tunnels_.emplace(*profile.tunnels);
}

MachineIndex Fabric::add_port(const Address& address, Timeline& timeline) {
  const bool is_new = machines_by_address_.emplace(address, ports_.size()).second;
  NUDGE_CHECK(is_new);
  ports_.push_back({address, &timeline});
  if (tunnels_) tunnels_->add_machine(mix_bits(seed_) + ports_.size());
  return ports_.size() - 1;
}

std::optional<MachineIndex> Fabric::find_machine(const Address& address) const {
  const auto entry = machines_by_address_.find(address);
  return entry == machines_by_address_.end() ? std::nullopt : std::optional(entry->second);
}

void Fabric::partition(const std::vector<MachineIndex>& side) {
  for (MachineIndex other = 0; other < ports_.size(); ++other) {
    if (std::find(side.begin(), side.end(), other) != side.end()) continue;
    for (const MachineIndex machine : side) {
      block_direction(machine, other);
      block_direction(other, machine);
    }
  }
}

std::uint64_t Fabric::add_filter(PathFilter filter) {
  filters_[next_filter_id_] = std::move(filter);
  return next_filter_id_++;
}

bool Fabric::is_blocked(MachineIndex source, MachineIndex destination, bool is_connecting) const {
  const Path path{source, destination, is_connecting};
  return blocked_.contains({source, destination}) ||
         std::ranges::any_of(filters_, [&](const auto& entry) { return entry.second(path); });
}

void Fabric::deliver_packet(MachineIndex destination, Duration arrival_time, Packet packet) {
  Timeline& source_timeline = *ports_[packet.source_machine].timeline;
  source_timeline.schedule_on(
      *ports_[destination].timeline, arrival_time,
      [this, destination, packet = std::move(packet)]() mutable { receive_packet(destination, std::move(packet)); });
}

void Fabric::receive_packet(MachineIndex destination, Packet packet) {
  const bool is_failure = packet.kind == Packet::Kind::kReset || packet.kind == Packet::Kind::kTimeout;
  SimulatedNetwork* network = ports_[destination].network;
  if (network != nullptr && (is_failure || !rejected_.contains(std::minmax(packet.source_machine, destination)))) {
    network->receive_packet(std::move(packet));
  } else if (!is_failure) {
    abort_link(destination, packet.source_machine, get_other_end(packet.link));
  }
}

void Fabric::abort_link(MachineIndex local, MachineIndex remote, LinkId remote_link, Duration earliest_time) {
  const bool is_silent = !ports_[local].has_power || is_blocked(local, remote);
  const Duration time = ports_[local].timeline->get_time() + (is_silent ? profile_.link_timeout : get_latency(local));
  deliver_packet(remote, std::max(time, earliest_time),
                 {.kind = is_silent ? Packet::Kind::kTimeout : Packet::Kind::kReset,
                  .link = remote_link,
                  .source_machine = local});
}

}  // namespace nudge
