// Counts the copies of the commits, without which no saved step can be read.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/history_health.h"
#include "storage/placement.h"
#include "storage/segment_format.h"

namespace nudge {

/// The commits that no member has, as format_lost_commits gives them.
inline constexpr const char* kLostCommitsVariable = "storage/lost_commits";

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

[[nodiscard]] std::string format_lost_commits(Epoch epoch, const std::vector<CommitRange>& ranges);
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
