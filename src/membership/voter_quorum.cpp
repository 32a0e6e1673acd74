#include "membership/voter_quorum.h"

#include <algorithm>

#include "consensus/stored_run.h"
#include "membership/voter_plan.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxLostDiskCount = kMinNodeCount - 1;

/// While a restarted voter replaces its former incarnation, the configuration holds both.
Configuration list_distinct_voters(const Configuration& configuration) {
  Configuration voters;
  for (const Server& server : configuration) {
    if (!server.is_voter) continue;
    std::erase_if(voters, [&](const Server& older) { return is_same_machine(older, server); });
    voters.push_back(server);
  }
  return voters;
}

}  // namespace

VoterQuorum match_voters(const Configuration& configuration, std::span<const JoinRequest* const> joiners) {
  VoterQuorum quorum{.configuration = list_distinct_voters(configuration)};
  std::vector<bool> is_matched(quorum.configuration.size());
  const auto match_by = [&](const auto& is_same_voter) {
    for (std::size_t index = 0; index < is_matched.size(); ++index) {
      Server& voter = quorum.configuration[index];
      for (const JoinRequest* joiner : joiners) {
        if (is_matched[index] || !is_same_voter(voter, *joiner)) continue;
        if (std::count(quorum.present_ids.begin(), quorum.present_ids.end(), joiner->member.id) > 0) continue;
        voter = create_server(joiner->member, true);
        quorum.present_ids.push_back(voter.id);
        is_matched[index] = true;
      }
    }
  };
  match_by([](const Server& voter, const JoinRequest& joiner) { return joiner.member.disk == voter.disk; });
  const std::size_t disk_count = quorum.present_ids.size();
  match_by([](const Server& voter, const JoinRequest& joiner) { return joiner.member.name == voter.name; });
  match_by([](const Server& voter, const JoinRequest& joiner) { return joiner.member.address == voter.address; });

  for (std::size_t index = 0; index < is_matched.size(); ++index) {
    if (!is_matched[index]) quorum.missing_voters.push_back(quorum.configuration[index]);
  }
  const std::size_t voter_count = quorum.configuration.size();
  const bool has_enough_disks = disk_count >= kMinNodeCount && 2 * disk_count > voter_count;
  const bool has_all_voters =
      quorum.missing_voters.empty() && disk_count > 0 && voter_count - disk_count <= kMaxLostDiskCount;
  quorum.is_sufficient = has_enough_disks || has_all_voters;
  return quorum;
}

const JoinRequest* find_latest_log(std::span<const JoinRequest* const> joiners, bool is_forced) {
  Step acknowledged_step;
  for (const JoinRequest* joiner : joiners) {
    if (joiner->log) acknowledged_step = std::max(acknowledged_step, joiner->log->acknowledged_step);
  }
  const auto rank_log = [&](const LogSummary& log) {
    return rank_stored_log(log.committed_step, log.position, is_forced ? log.committed_step : acknowledged_step);
  };
  const JoinRequest* latest = nullptr;
  const LogSummary* latest_log = nullptr;
  for (const JoinRequest* joiner : joiners) {
    if (!joiner->log || (latest_log != nullptr && rank_log(*joiner->log) <= rank_log(*latest_log))) continue;
    latest = joiner;
    latest_log = &*joiner->log;
  }
  return latest;
}

}  // namespace nudge
