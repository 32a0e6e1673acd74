#include "membership/pause_reason.h"

#include <fmt/format.h>

#include <algorithm>

#include "consensus/replicated_state.h"

namespace nudge {

std::string format_names(const std::vector<std::string>& names) {
  constexpr std::size_t kMaxNameCount = 3;
  if (names.size() <= kMaxNameCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kMaxNameCount, ", "),
                     names.size() - kMaxNameCount);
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

std::string describe_quorum_remedy(const std::vector<std::string>& missing_names) {
  return fmt::format(
      "The run continues when the log's voters{}{} return; new nodes do not replace them. If they are lost for good, "
      "run "
      "`nudge recover`.",
      missing_names.empty() ? "" : " ", format_names(missing_names));
}

std::string describe_formation(std::size_t present_count, std::size_t expected_count) {
  return fmt::format("waiting for nodes: {} of {} have joined", present_count, std::max(present_count, expected_count));
}

}  // namespace nudge
