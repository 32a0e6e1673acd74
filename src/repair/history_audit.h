// Counts the copies of the commits, without which no saved step can be read.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/history_health.h"
#include "consensus/variable.h"
#include "storage/placement.h"
#include "storage/segment_format.h"

namespace nudge {

/// The commits that no member of `epoch` has.
struct LostCommits {
  Epoch epoch;
  std::vector<CommitRange> ranges;
};

struct IncompleteHistory {
  Rank rank = 0;
  HistoryHealth health;
  NUDGE_FIELDS(rank, health)
};

struct HistoryCopies {
  /// Of the commits that have a copy, at most 3.
  std::uint32_t min_copies = kReplicaCount;
  std::uint32_t min_failure_domains = kReplicaCount;
  /// If positive, the other fields may be too optimistic.
  std::uint64_t unchecked_file_count = 0;
  /// The steps of the commits that have too few copies on members that stay, times the members that lack them.
  std::uint64_t uncopied_step_count = 0;
  std::vector<CommitRange> absent_ranges;  ///< No member has these. Ascending.
};

/// The members of `view` that `incomplete_histories` omits have every commit.
[[nodiscard]] HistoryCopies count_history_copies(const View& view,
                                                 const std::vector<IncompleteHistory>& incomplete_histories,
                                                 const std::vector<NodeId>& unwritable_ids);

[[nodiscard]] std::string format_lost_commits(const LostCommits& lost);
[[nodiscard]] LostCommits parse_lost_commits(const std::string& text);
inline constexpr Variable<LostCommits> kLostCommitsVariable{"storage/lost_commits",
                                                            {format_lost_commits, parse_lost_commits}};
/// The range of kLostCommitsVariable that contains `step`, if it was found in `epoch`. A new member may have it.
[[nodiscard]] std::optional<CommitRange> find_lost_commits(const std::map<std::string, std::string>& variables,
                                                           Epoch epoch, Step step);
[[nodiscard]] std::string describe_lost_commits(const CommitRange& range);

/// Cuts off the commits that a member's replicated state still has. These accumulate while its history can't be
/// continued.
[[nodiscard]] std::vector<CommitRange> select_unreadable_ranges(std::vector<CommitRange> absent_ranges,
                                                                const std::vector<IncompleteHistory>& histories);

/// False if the first commit of `range` is later than all that the archive and the source of --from have received, or
/// if the operator has confirmed a directory that lacks the run's archived steps.
[[nodiscard]] bool may_import_commits(const std::map<std::string, std::string>& variables, const CommitRange& range);

}  // namespace nudge
