// The texts that explain why the control plane can't run an epoch.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "membership/voter_quorum.h"

namespace nudge {

/// Follows a shortage of nodes if the log has a quorum.
inline constexpr const char* kShortageRemedy = "The run continues when a third node joins.";

/// For example "n03, n04, n05 and 19 more".
[[nodiscard]] std::string format_names(const std::vector<std::string>& names);
[[nodiscard]] std::string format_server_names(const std::vector<Server>& servers);

/// `present` are too few. `former` are the members of the last epoch that ran, if this node knows them.
[[nodiscard]] std::string describe_node_shortage(std::span<const Member> present, std::span<const Member> former,
                                                 std::size_t expected_count);
/// How a run continues whose log has lost a majority of its voters. `absent_voters` may be empty. The node
/// `survivor_name` has the latest log.
[[nodiscard]] std::string describe_quorum_remedy(const std::vector<Server>& absent_voters,
                                                 const std::string& survivor_name);
[[nodiscard]] std::string describe_lost_quorum(const VoterQuorum& quorum, const std::string& survivor_name);
/// The node `name` has acknowledged `step`, and the latest log ends before it.
[[nodiscard]] std::string describe_diverged_logs(const std::string& name, Step step, const std::string& latest_name,
                                                 Step latest_step);
[[nodiscard]] std::string describe_formation(std::size_t present_count, std::size_t expected_count);

}  // namespace nudge
