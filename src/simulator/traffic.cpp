#include "simulator/traffic.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "transport/messenger.h"

namespace nudge {
namespace {

constexpr std::array<std::pair<Protocol, const char*>, 12> kProtocolNames{{
    {Protocol::kConsensus, "consensus"},
    {Protocol::kMembership, "membership"},
    {Protocol::kStorage, "storage"},
    {Protocol::kRouting, "routing"},
    {Protocol::kReduction, "reduction"},
    {Protocol::kRecovery, "recovery"},
    {Protocol::kMigration, "migration"},
    {Protocol::kStealing, "stealing"},
    {Protocol::kTelemetry, "telemetry"},
    {Protocol::kDeadlock, "deadlock"},
    {Protocol::kTransport, "transport"},
    {Protocol::kHealth, "health"},
}};

/// Of the sum of the protocols from `begin_index` up to but excluding `end_index`.
nlohmann::ordered_json summarize_traffic(const std::vector<MachineTraffic>& machines, std::size_t begin_index,
                                         std::size_t end_index, std::uint64_t step_count, Duration wall_time) {
  const auto compute_statistics = [&](double divisor, const auto& get_value) -> nlohmann::ordered_json {
    double total = 0;
    double maximum = 0;
    for (const MachineTraffic& machine : machines) {
      double value = 0;
      for (std::size_t index = begin_index; index < end_index; ++index) {
        value += static_cast<double>(std::invoke(get_value, machine[index])) / divisor;
      }
      total += value;
      maximum = std::max(maximum, value);
    }
    return {{"mean", total / static_cast<double>(machines.size())}, {"max", maximum}};
  };
  const auto steps = static_cast<double>(step_count);
  const auto get_cpu_seconds = [](const ProtocolTraffic& traffic) { return to_seconds(traffic.cpu_time); };
  return {{"sent_messages_per_step", compute_statistics(steps, &ProtocolTraffic::sent_message_count)},
          {"sent_packets_per_step", compute_statistics(steps, &ProtocolTraffic::sent_packet_count)},
          {"sent_bytes_per_step", compute_statistics(steps, &ProtocolTraffic::sent_bytes)},
          {"received_messages_per_step", compute_statistics(steps, &ProtocolTraffic::received_message_count)},
          {"opened_links_per_step", compute_statistics(steps, &ProtocolTraffic::opened_link_count)},
          {"peer_count", compute_statistics(1, &ProtocolTraffic::peer_count)},
          {"cpu_fraction", compute_statistics(to_seconds(wall_time), get_cpu_seconds)}};
}

}  // namespace

nlohmann::ordered_json build_traffic_report(const std::vector<MachineTraffic>& machines, std::uint64_t step_count,
                                            Duration wall_time) {
  nlohmann::ordered_json report;
  for (const auto& [protocol, name] : kProtocolNames) {
    const auto index = static_cast<std::size_t>(protocol);
    report[name] = summarize_traffic(machines, index, index + 1, step_count, wall_time);
  }
  report["all"] = summarize_traffic(machines, 0, kMaxProtocolCount, step_count, wall_time);
  report["all"].erase("peer_count");  // Protocols share links.
  return report;
}

}  // namespace nudge
