// Decides whether the disks that are present reveal every acknowledged entry of a log that has lost its quorum.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "membership/messages.h"

namespace nudge {

struct VoterQuorum {
  /// The log's voters, each with the incarnation that now stands for it. Missing ones keep their old id.
  Configuration configuration;
  std::vector<NodeId> present_ids;
  std::vector<Server> missing_voters;
  /// An acknowledged entry is on all voters' disks. So 3 of those disks, and a majority, reveal it even if 2 are stale.
  /// So do all voters together, if at most 2 have come back with an empty disk under their name or address.
  bool is_sufficient = false;
};

/// `joiners` hold the log's run or have an empty disk.
[[nodiscard]] VoterQuorum match_voters(const Configuration& configuration, std::span<const JoinRequest* const> joiners);

/// The joiner with the latest log, or null if all disks are empty. With `is_forced`, the one with the most commits.
[[nodiscard]] const JoinRequest* find_latest_log(std::span<const JoinRequest* const> joiners, bool is_forced);

}  // namespace nudge
