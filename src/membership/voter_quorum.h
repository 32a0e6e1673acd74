// The restart rule: a log restarts only from intact logs on a majority of the disks of its newest configuration.
// models/log_restart.pml checks it.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "membership/messages.h"

namespace nudge {

using Joiners = std::span<const JoinRequest* const>;

/// `copy_count` of the intact logs are copies. A copy may be from a backup, and would then complete a majority of
/// replaced voters. So copies count only among themselves, as when a cluster has moved, or if no voter's log is
/// missing. So do the `overwritten_count` others that were restored in place.
[[nodiscard]] constexpr bool is_restart_quorum(std::size_t intact_count, std::size_t copy_count,
                                               std::size_t voter_count, std::size_t overwritten_count = 0) {
  const std::size_t original_count = intact_count - copy_count - overwritten_count;
  return intact_count == voter_count || 2 * std::max({original_count, copy_count, overwritten_count}) > voter_count;
}

struct VoterQuorum {
  /// One voter for each disk of the log's voters. Those of `intact_ids` are joiners, and the others keep their old id.
  Configuration configuration;
  std::vector<NodeId> intact_ids;
  std::vector<Server> copied_voters;  ///< Those of `intact_ids` whose log is a copy, or overwritten.
  std::vector<Server> lost_voters;    ///< A joiner has the disk, the name or the address, but no log that counts.
  std::vector<Server> absent_voters;  ///< The remaining ones.
  std::size_t overwritten_count = 0;  ///< Of `copied_voters`.

  [[nodiscard]] std::size_t get_majority_count() const { return configuration.size() / 2 + 1; }
  [[nodiscard]] bool is_sufficient() const {
    return is_restart_quorum(intact_ids.size(), copied_voters.size() - overwritten_count, configuration.size(),
                             overwritten_count);
  }
  [[nodiscard]] bool is_complete() const { return intact_ids.size() == configuration.size(); }
};

/// While a restarted voter replaces its former incarnation, `configuration` holds both. The result has the later one.
[[nodiscard]] Configuration list_voter_disks(const Configuration& configuration);

/// `joiners` hold the log's run or have an empty disk. As in a Raft election, a voter counts only if its own log is
/// not newer than `log`, whose configuration may otherwise be long replaced.
[[nodiscard]] VoterQuorum match_voters(const LogSummary& log, Joiners joiners);

struct LatestLog {
  const Member& holder;
  const LogSummary& log;
};

struct RequiredStep {
  const Member& holder;
  Step step;
};

/// The greatest of list_required_steps. Nothing if no joiner has a log.
[[nodiscard]] std::optional<RequiredStep> find_last_required_step(Joiners joiners);

/// As select_latest_log. Returns nothing if no joiner has a log.
[[nodiscard]] std::optional<LatestLog> find_latest_log(Joiners joiners);

}  // namespace nudge
