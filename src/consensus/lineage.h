// Which generation of the log committed which steps. It tells whether one history of a run continues another.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "consensus/log_entry.h"

namespace nudge {

/// A generation after `newest`, with low bits from `random` that keep those of competing roots distinct. `is_forced`
/// marks a restart without a quorum.
[[nodiscard]] Generation create_next_generation(Generation newest, bool is_forced, std::uint64_t random);
/// Grows with each attempt at a restart without a quorum, which may drop acknowledged commits.
[[nodiscard]] std::uint64_t count_forced_restarts(Generation generation);

/// A committed step and the generation that committed it. Two histories that share one are equal up to its step.
struct StepOrigin {
  Step step;
  Generation generation;  ///< Zero if unknown.
  NUDGE_FIELDS(step, generation)
};

class Lineage {
 public:
  static constexpr std::size_t kMaxGenerationCount = 32;

  /// `generation` commits the steps after `base_step`. Drops the generations that committed nothing, and the oldest
  /// beyond kMaxGenerationCount.
  void add_generation(Generation generation, Step base_step);

  /// The step after which the newest generation began.
  [[nodiscard]] Step get_base_step() const { return starts_.empty() ? Step{} : starts_.back().base_step; }
  [[nodiscard]] Generation get_generation() const { return starts_.empty() ? Generation{} : starts_.back().generation; }
  /// A step that is not committed yet is attributed to the newest generation.
  [[nodiscard]] StepOrigin find_origin(Step step) const;
  /// False if another generation commits the step of `origin` here. True for a step before the oldest generation.
  [[nodiscard]] bool includes_origin(const StepOrigin& origin) const;
  /// True if this history was restarted from a common step after which `other` continues in an earlier generation.
  [[nodiscard]] bool drops_commits_of(const Lineage& other) const;

  NUDGE_FIELDS(starts_)

 private:
  struct GenerationStart {
    Generation generation;
    Step base_step;
    friend bool operator==(const GenerationStart&, const GenerationStart&) = default;
    NUDGE_FIELDS(generation, base_step)
  };

  friend bool operator==(const Lineage&, const Lineage&) = default;

  std::vector<GenerationStart> starts_;  ///< Ascending in both fields.
};

/// For each of `logs`, the last step that a continuation of the run must have. A disk's acknowledged_step lags after a
/// crash. So all commits count in the newest log before a forced restart, which need not have seen that log.
template <typename Log>
[[nodiscard]] std::vector<Step> list_required_steps(const std::vector<const Log*>& logs) {
  std::vector<Step> steps;
  std::map<std::uint64_t, std::size_t> newest_indexes;  // By count_forced_restarts.
  for (std::size_t index = 0; index < logs.size(); ++index) {
    const LogPosition& position = logs[index]->position;
    steps.push_back(logs[index]->acknowledged_step);
    std::size_t& newest = newest_indexes.emplace(count_forced_restarts(position.generation), index).first->second;
    if (position > logs[newest]->position) newest = index;
  }
  for (const auto& [restart_count, index] : newest_indexes) {
    if (restart_count < newest_indexes.rbegin()->first) steps[index] = logs[index]->committed_step;
  }
  return steps;
}

/// Returns the log from which a run continues: of those that descend from every log's required step, the one with
/// the greatest position. If the histories have diverged, none does, and the greatest position of all decides.
/// `logs` is not empty. Log has the members position, lineage, committed_step and acknowledged_step.
template <typename Log>
[[nodiscard]] const Log& select_latest_log(const std::vector<const Log*>& logs) {
  std::map<Generation, Step> acknowledged_steps;
  const std::vector<Step> required_steps = list_required_steps(logs);
  for (std::size_t index = 0; index < logs.size(); ++index) {
    Step& step = acknowledged_steps[logs[index]->lineage.find_origin(required_steps[index]).generation];
    step = std::max(step, required_steps[index]);
  }
  return **std::ranges::max_element(logs, {}, [&](const Log* log) {
    const auto descends_from = [&](const auto& entry) {
      // A disk's commit history may be ahead of its log, so a step may be of a later generation than the log says.
      const StepOrigin origin{entry.second, std::max(entry.first, log->lineage.find_origin(entry.second).generation)};
      return origin.step <= log->committed_step && log->lineage.includes_origin(origin);
    };
    return std::pair(std::ranges::all_of(acknowledged_steps, descends_from), log->position);
  });
}

}  // namespace nudge
