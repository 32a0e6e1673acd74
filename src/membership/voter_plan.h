// Which members should be the log's voters.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "consensus/replicated_state.h"

namespace nudge {

inline constexpr std::size_t kTargetVoterCount = 5;

[[nodiscard]] Server create_server(const Member& member, bool is_voter);

/// Up to kTargetVoterCount of `members`, in as many failure domains as possible and spread over the ranks.
[[nodiscard]] Configuration choose_initial_voters(const View& members);

/// A warning if fewer than kTargetVoterCount voters are members, although that many members are not draining.
[[nodiscard]] std::string describe_voter_shortage(const Configuration& configuration, const MemberTable& members);

struct VoterHealth {
  NodeId leader;
  std::function<bool(NodeId)> is_stalled;        ///< Has recently failed to keep up with the log.
  std::function<bool(NodeId)> is_caught_up;      ///< Asked about servers only.
  std::function<bool(NodeId)> has_synced_epoch;  ///< Whether it has the entry of the newest epoch.
};

/// Returns the next configuration, which differs in one server, or nothing if there is no improvement to make now.
/// It keeps the leader and at least kMinNodeCount voters, even dead ones.
[[nodiscard]] std::optional<Configuration> plan_voter_change(const Configuration& configuration,
                                                             const MemberTable& members, const VoterHealth& health);

}  // namespace nudge
