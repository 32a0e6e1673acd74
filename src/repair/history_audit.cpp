#include "repair/history_audit.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "archive/archive_validator.h"

namespace nudge {
namespace {

/// The ranks of all members but those of `histories` for which `is_excluded` holds.
template <typename Predicate>
std::vector<Rank> list_history_holders(const View& view, const std::vector<IncompleteHistory>& histories,
                                       Predicate is_excluded) {
  std::vector<bool> is_holder(view.get_size(), true);
  for (const IncompleteHistory& history : histories) {
    if (history.rank < view.get_size() && is_excluded(history)) is_holder[history.rank] = false;
  }
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < view.get_size(); ++rank) {
    if (is_holder[rank]) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<Rank> remove_draining_members(const View& view, std::vector<Rank> ranks) {
  std::erase_if(ranks, [&](Rank rank) { return view.get_members()[rank].is_draining; });
  return ranks;
}

/// Ascending ranges, each of which a member has either completely or not at all.
std::vector<CommitRange> split_missing_ranges(const std::vector<IncompleteHistory>& histories) {
  std::set<Step> bounds;
  for (const IncompleteHistory& history : histories) {
    for (const CommitRange& range : history.health.missing_ranges)
      bounds.insert({range.previous_step, range.last_step});
  }
  std::vector<CommitRange> ranges;
  for (auto bound = bounds.begin(); bound != bounds.end() && std::next(bound) != bounds.end(); ++bound) {
    ranges.push_back({*bound, *std::next(bound)});
  }
  return ranges;
}

}  // namespace

HistoryCopies count_history_copies(const View& view, const std::vector<IncompleteHistory>& incomplete_histories,
                                   const std::vector<NodeId>& unwritable_ids) {
  if (incomplete_histories.empty()) return {};
  const auto list_holders = [&](auto is_excluded) {
    return list_history_holders(view, incomplete_histories, is_excluded);
  };
  const std::vector<Rank> eventual_holders = list_holders([&](const IncompleteHistory& history) {
    return std::ranges::count(unwritable_ids, view.get_id(history.rank)) > 0;
  });
  const std::uint32_t target_domain_count =
      count_failure_domains(view, remove_draining_members(view, eventual_holders));
  const auto is_sufficient = [&](const std::vector<Rank>& holders) {
    const std::vector<Rank> remaining = remove_draining_members(view, holders);
    return remaining.size() >= kReplicaCount && count_failure_domains(view, remaining) >= target_domain_count;
  };
  HistoryCopies copies;
  const std::vector<Rank> complete_holders =
      list_holders([](const IncompleteHistory& history) { return !history.health.is_complete(); });
  if (is_sufficient(complete_holders)) return {.min_failure_domains = count_failure_domains(view, complete_holders)};

  for (const IncompleteHistory& history : incomplete_histories) {
    copies.unchecked_file_count += history.health.unchecked_file_count;
  }
  for (const CommitRange& range : split_missing_ranges(incomplete_histories)) {
    const std::vector<Rank> holders = list_holders([&](const IncompleteHistory& history) {
      return std::ranges::any_of(history.health.missing_ranges,
                                 [&](const CommitRange& missing) { return missing.contains(range.last_step); });
    });
    if (holders.empty()) {
      copies.absent_ranges.push_back(range);
      continue;
    }
    copies.min_copies = std::min<std::uint32_t>(copies.min_copies, holders.size());
    copies.min_failure_domains = std::min(copies.min_failure_domains, count_failure_domains(view, holders));
    if (is_sufficient(holders)) continue;
    copies.uncopied_step_count +=
        (range.last_step.value - range.previous_step.value) * (view.get_size() - holders.size());
  }
  return copies;
}

std::vector<CommitRange> select_unreadable_ranges(std::vector<CommitRange> absent_ranges,
                                                  const std::vector<IncompleteHistory>& histories) {
  for (CommitRange& range : absent_ranges) {
    for (const IncompleteHistory& history : histories)
      range.last_step = std::min(range.last_step, history.health.trimmed_step);
  }
  std::erase_if(absent_ranges, [](const CommitRange& range) { return range.last_step <= range.previous_step; });
  return absent_ranges;
}

bool may_import_commits(const std::map<std::string, std::string>& variables, const CommitRange& range) {
  const RetentionState retention = parse_retention_state(variables);
  if (range.previous_step < retention.origin_step) return true;
  const ArchiveState archive = parse_archive_state(variables);
  const bool is_replacement_confirmed =
      archive.marked_step != Step{} && std::ranges::count(archive.failures, describe_unconfirmed_archive()) == 0;
  return !is_replacement_confirmed &&
         range.previous_step < std::max(retention.archived, archive.kept_steps.get_last_step());
}

std::string format_lost_commits(const LostCommits& lost) {
  std::string text = fmt::format("{}", lost.epoch);
  for (const CommitRange& range : lost.ranges) text += fmt::format(" {} {}", range.previous_step, range.last_step);
  return text;
}

LostCommits parse_lost_commits(const std::string& text) {
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());
  LostCommits lost;
  stream >> lost.epoch.value;
  for (CommitRange range; stream >> range.previous_step.value >> range.last_step.value;) lost.ranges.push_back(range);
  return lost;
}

std::optional<CommitRange> find_lost_commits(const Variables& variables, Epoch epoch, Step step) {
  const LostCommits lost = kLostCommitsVariable.get_value(variables);
  if (lost.epoch != epoch) return std::nullopt;
  for (const CommitRange& range : lost.ranges) {
    if (range.contains(step)) return range;
  }
  return std::nullopt;
}

std::string describe_lost_commits(const CommitRange& range) {
  return fmt::format(
      "no member has an intact commit record of steps {} to {}, so these steps can't be read. Start a node on a data "
      "directory that has them",
      range.previous_step + 1, range.last_step);
}

}  // namespace nudge
