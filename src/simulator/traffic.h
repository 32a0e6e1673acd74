// What the simulated machines sent, by protocol.
#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "platform/network.h"

namespace nudge {

inline constexpr std::size_t kMaxProtocolCount = 16;

[[nodiscard]] constexpr std::size_t get_protocol_index(MessageType type) { return (type >> 8U) % kMaxProtocolCount; }

/// A packet counts for the protocol of its first message, so messages that share it add only their bytes.
struct ProtocolTraffic {
  std::uint64_t sent_message_count = 0;
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_message_count = 0;
  std::uint64_t peer_count = 0;         ///< Links that have carried the protocol in either direction.
  std::uint64_t opened_link_count = 0;  ///< By a message of the protocol, at the end that connects.
  Duration cpu_time{};                  ///< Of sending and receiving, without the handlers.
};

/// Of one process, by get_protocol_index.
using MachineTraffic = std::array<ProtocolTraffic, kMaxProtocolCount>;

/// One object per protocol and one for "all", with the mean and the maximum of each figure over the machines.
[[nodiscard]] nlohmann::ordered_json build_traffic_report(const std::vector<MachineTraffic>& machines,
                                                          std::uint64_t step_count, Duration wall_time);

}  // namespace nudge
