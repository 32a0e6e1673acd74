// The contents of the replicated log.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "platform/network.h"

namespace nudge {

/// One Raft group. Its servers are incarnations, so a group ends when it loses its quorum, and the next one is
/// bootstrapped from the disks under a higher number.
using Generation = Identifier<struct GenerationTag>;
using Term = std::uint64_t;
using LogIndex = std::uint64_t;

/// Orders logs: the greatest among those of a quorum holds every committed entry.
struct LogPosition {
  Generation generation;
  Term term = 0;
  LogIndex index = 0;
  friend constexpr auto operator<=>(const LogPosition&, const LogPosition&) = default;
  NUDGE_FIELDS(generation, term, index)
};

struct Server {
  NodeId id;  ///< Also the Raft id, so a restarted node never votes with an old or empty log.
  DiskId disk;
  std::string name;
  Address address;
  bool is_voter = true;  ///< False while it catches up.
  friend bool operator==(const Server&, const Server&) = default;
  NUDGE_FIELDS(id, disk, name, address, is_voter)
};

/// True for two incarnations that can't be alive together.
[[nodiscard]] inline bool is_same_machine(const Server& left, const Server& right) {
  return left.disk == right.disk || left.address == right.address;
}

using Configuration = std::vector<Server>;

[[nodiscard]] inline const Server* find_server(const Configuration& configuration, NodeId id) {
  const auto found =
      std::find_if(configuration.begin(), configuration.end(), [&](const Server& s) { return s.id == id; });
  return found == configuration.end() ? nullptr : &*found;
}

[[nodiscard]] inline std::size_t count_voters(const Configuration& configuration) {
  return std::count_if(configuration.begin(), configuration.end(), [](const Server& s) { return s.is_voter; });
}

/// A configuration change, a command, or neither: the barrier with which a leader begins its term.
struct LogEntry {
  Term term = 0;
  std::optional<Configuration> configuration;
  Buffer command;
  NUDGE_FIELDS(term, configuration, command)
};

/// Replaces the entries up to `position`.
struct Snapshot {
  LogPosition position;
  Configuration configuration;
  BufferChain state;
  NUDGE_FIELDS(position, configuration, state)
};

}  // namespace nudge
