// The --join lists with which empty nodes could found a second run. The state holds them, because the nodes that
// replace the seeds may have other lists.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "consensus/replicated_state.h"
#include "membership/control_plane.h"

namespace nudge {

/// The addresses of a --join list that count toward a founding.
using SeedList = std::vector<Address>;

[[nodiscard]] SeedList select_founding_seeds(const std::vector<Address>& join_addresses);

[[nodiscard]] std::set<SeedList> read_seed_lists(const std::map<std::string, std::string>& variables);

/// Returns the variables that belong to other components.
[[nodiscard]] std::map<std::string, std::string> erase_seed_lists(std::map<std::string, std::string> variables);

/// The lists of `state`, and that of `join_addresses`. None of them is empty.
[[nodiscard]] std::set<SeedList> collect_seed_lists(const std::optional<ReplicatedState>& state,
                                                    const std::vector<Address>& join_addresses);

/// True if a message that a run with `identity` has sent to an address of `announced_list` has reached a node of an
/// unrelated run, which has reused that address.
[[nodiscard]] bool is_address_reused(const RunIdentity& identity, const SeedList& announced_list,
                                     const ControlOptions& receiver);

/// Adds the list of `join_addresses` to the first `state` of an invocation. Without `keeps_former_lists`, it replaces
/// the others.
void store_seed_list(const std::vector<Address>& join_addresses, bool keeps_former_lists, ReplicatedState& state);

/// The command that adds the list of `join_addresses`. Nothing if `state` has that list, or the maximum number.
[[nodiscard]] std::optional<SetVariable> create_seed_list_command(const std::vector<Address>& join_addresses,
                                                                  const ReplicatedState& state);

}  // namespace nudge
