#include "membership/voter_quorum.h"

#include <algorithm>

#include "membership/voter_plan.h"

namespace nudge {
namespace {

/// The logs of `joiners`, and at the same indexes their members.
std::pair<std::vector<const LogSummary*>, std::vector<const Member*>> list_logs(Joiners joiners) {
  std::vector<const LogSummary*> logs;
  std::vector<const Member*> holders;
  for (const JoinRequest* joiner : joiners) {
    if (!joiner->log) continue;
    logs.push_back(&*joiner->log);
    holders.push_back(&joiner->member);
  }
  return {std::move(logs), std::move(holders)};
}

}  // namespace

Configuration list_voter_disks(const Configuration& configuration) {
  Configuration voters;
  for (const Server& server : configuration) {
    if (!server.is_voter) continue;
    std::erase_if(voters, [&](const Server& older) { return older.disk == server.disk; });
    voters.push_back(server);
  }
  return voters;
}

VoterQuorum match_voters(const LogSummary& log, Joiners joiners) {
  VoterQuorum quorum{.configuration = list_voter_disks(log.configuration)};
  for (Server& voter : quorum.configuration) {
    const auto has_intact_log = [&](const JoinRequest* joiner) {
      if (joiner->log && joiner->log->position > log.position) return false;
      return joiner->member.disk == voter.disk && joiner->is_log_intact;
    };
    const auto is_replacement = [&](const JoinRequest* joiner) {
      return joiner->member.name == voter.name || is_same_machine(create_server(joiner->member, true), voter);
    };
    if (const auto holder = std::ranges::find_if(joiners, has_intact_log); holder != joiners.end()) {
      voter = create_server((*holder)->member, true);
      quorum.intact_ids.push_back(voter.id);
      if ((*holder)->is_log_copied || (*holder)->is_log_overwritten) quorum.copied_voters.push_back(voter);
      if ((*holder)->is_log_overwritten) ++quorum.overwritten_count;
    } else {
      (std::ranges::any_of(joiners, is_replacement) ? quorum.lost_voters : quorum.absent_voters).push_back(voter);
    }
  }
  return quorum;
}

std::optional<RequiredStep> find_last_required_step(Joiners joiners) {
  const auto [logs, holders] = list_logs(joiners);
  if (logs.empty()) return std::nullopt;
  const std::vector<Step> steps = list_required_steps(logs);
  const auto last = std::ranges::max_element(steps);
  return RequiredStep{*holders[last - steps.begin()], *last};
}

std::optional<LatestLog> find_latest_log(Joiners joiners) {
  const auto [logs, holders] = list_logs(joiners);
  if (logs.empty()) return std::nullopt;
  const LogSummary& latest = select_latest_log(logs);
  return LatestLog{*holders[std::ranges::find(logs, &latest) - logs.begin()], latest};
}

}  // namespace nudge
