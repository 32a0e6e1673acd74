#include "membership/pause_reason.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "consensus/replicated_state.h"

namespace nudge {

std::string format_names(const std::vector<std::string>& names) {
  constexpr std::size_t kMaxNameCount = 3;
  if (names.size() <= kMaxNameCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kMaxNameCount, ", "),
                     names.size() - kMaxNameCount);
}

std::string format_server_names(const std::vector<Server>& servers) {
  std::vector<std::string> names(servers.size());
  std::ranges::transform(servers, names.begin(), &Server::name);
  return format_names(names);
}

std::string describe_node_shortage(std::span<const Member> present, std::span<const Member> former,
                                   std::size_t expected_count) {
  std::vector<std::string> unreachable;
  for (const Member& member : former) {
    const auto has_same_name = [&](const Member& other) { return other.name == member.name; };
    if (std::none_of(present.begin(), present.end(), has_same_name)) unreachable.push_back(member.name);
  }
  return fmt::format("{} of {} nodes {} reachable, and a commit needs {}.{}", present.size(),
                     std::max({expected_count, former.size(), present.size()}), present.size() == 1 ? "is" : "are",
                     kMinNodeCount,
                     unreachable.empty() ? "" : fmt::format(" Unreachable: {}.", format_names(unreachable)));
}

std::string describe_quorum_remedy(const std::vector<Server>& absent_voters, const std::string& survivor_name) {
  return fmt::format(
      "The run continues when {}nodes with a newer log return; new nodes do not replace them. If all such nodes are "
      "lost for good, stop {}, run `nudge recover` with its --data-dir, and start it again.",
      absent_voters.empty() ? "" : fmt::format("the log's voters {} or ", format_server_names(absent_voters)),
      survivor_name);
}

std::string describe_lost_quorum(const VoterQuorum& quorum, const std::string& survivor_name) {
  const auto format_group = [](const char* label, const std::vector<Server>& voters) {
    return voters.empty() ? "" : fmt::format(" {}: {}.", label, format_server_names(voters));
  };
  return fmt::format(
      "the log has no quorum: a restart needs the intact logs of {} of its {} voters, and has {}.{}{} {}",
      quorum.get_majority_count(), quorum.configuration.size(), quorum.intact_ids.size() - quorum.copied_voters.size(),
      format_group("Empty, damaged or inconsistent", quorum.lost_voters),
      format_group("Copied, and possibly outdated", quorum.copied_voters),
      describe_quorum_remedy(quorum.absent_voters, survivor_name));
}

std::string describe_diverged_logs(const std::string& name, Step step, const std::string& latest_name,
                                   Step latest_step) {
  return fmt::format(
      "the logs have diverged: {} has acknowledged step {}, but the log of {} was restarted without it and ends at "
      "step {}. To continue from step {}, stop {} and empty its data directory.",
      name, step, latest_name, latest_step, step, latest_name);
}

std::string describe_formation(std::size_t present_count, std::size_t expected_count) {
  return fmt::format("waiting for nodes: {} of {} have joined", present_count, std::max(present_count, expected_count));
}

}  // namespace nudge
