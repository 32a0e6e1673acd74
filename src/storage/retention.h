// Which committed steps are saved.
#pragma once

#include <cereal/types/set.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/step_set.h"
#include "consensus/end_marks.h"
#include "consensus/prune_rule.h"
#include "membership/control_plane.h"

namespace nudge {

/// The multiples of `period` from `first_step` to `last_step`.
struct StepSeries {
  Step first_step;
  Step last_step;
  std::uint64_t period = 1;

  [[nodiscard]] bool contains(Step step) const {
    return first_step <= step && step <= last_step && step.value % period == 0;
  }
  friend bool operator==(const StepSeries&, const StepSeries&) = default;
  NUDGE_FIELDS(first_step, last_step, period)
};

/// What the log has authorized. Nodes delete by this alone, so that other settings in a later invocation cannot turn
/// a dropped step into a lost one.
struct RetentionState {
  Step horizon;  ///< Every step after it is on the nodes' disks, unless it is pruned.
  /// Not above the horizon. The periodic and end steps up to it were read back from the archive when it advanced.
  Step archived;
  /// For the steps from each key to the next, up to the horizon: the --keep-every that applied.
  std::map<std::uint64_t, std::uint64_t> periods;
  /// What a --keep-every had selected after the horizon, when another one replaced it.
  std::vector<StepSeries> former_periods;
  /// What a --keep-last, or the absence of any rule, had kept when a smaller one replaced it. They stay on the nodes.
  std::vector<StepSeries> pinned;
  /// The steps after `archived` at which an invocation with an archive has ended. Offline readers add the EndMarks.
  std::set<std::uint64_t> end_steps;
  /// The kept steps up to `archived` that are exempt from their release: the archive lacks them, or may.
  std::set<std::uint64_t> unreleased_steps;
  StepSet marked_steps;  ///< Those of keep_step and end_run, from their own variable. They are kept like periodic ones.
  std::vector<PruneRule> prune_rules;  ///< From their own variables. They override all of the above.
  Step origin_step;  ///< The --from-step. The steps up to it count as pruned: the run has only their commits.

  [[nodiscard]] bool is_pruned(Step step) const;
  /// True if a --keep-every has selected `step`, and it is not pruned.
  [[nodiscard]] bool is_periodic(Step step) const;
  /// True if `step`, once committed, belongs in the archive. Of the end steps up to `archived`, ArchiveState knows.
  [[nodiscard]] bool is_kept(Step step) const;
  [[nodiscard]] bool is_dropped(Step step) const;

  friend bool operator==(const RetentionState&, const RetentionState&) = default;
  NUDGE_FIELDS(horizon, archived, periods, former_periods, pinned, end_steps, unreleased_steps, marked_steps,
               prune_rules, origin_step)
};

[[nodiscard]] std::string format_retention_state(const RetentionState& state);
[[nodiscard]] RetentionState parse_retention_record(const std::string& text);
/// Without the prune rules, which parse_retention_state adds.
inline constexpr Variable<RetentionState> kRetentionVariable{"storage/retention",
                                                             {format_retention_state, parse_retention_record}};
/// Throws Error if the variable is malformed.
[[nodiscard]] RetentionState parse_retention_state(const Variables& variables);

/// The last step that neither the --keep-last of `settings` nor a consumer needs.
[[nodiscard]] Step compute_horizon(const RunSettings& settings, const Variables& variables, Step committed_step);

/// Records in `variables` the steps up to `committed_step` that `former` has kept and `settings` would drop.
void preserve_kept_steps(const RunSettings& former, const RunSettings& settings, Step committed_step,
                         Variables& variables);

/// Adds `marks` to the end steps in `variables`, except those after `committed_step`, and those that the nodes may have
/// deleted or have released to the archive.
void keep_end_steps(const EndMarks& marks, Step committed_step, Variables& variables);
/// The oldest step that `state` proves to be both acknowledged and saved, also if the disk's commit history lags.
[[nodiscard]] Step find_retained_step(const ReplicatedState& state);

class Retention {
 public:
  /// Saves every step.
  Retention() = default;
  Retention(const RunSettings& settings, const Variables& variables, Step committed_step);

  /// True if the committed `step` can be read from the nodes' disks.
  [[nodiscard]] bool is_saved(Step step) const;
  /// Says why the committed `step` is not on the nodes' disks, or nothing if it is saved.
  [[nodiscard]] std::optional<std::string> explain_drop(Step step) const;
  /// True if the log has authorized the deletion of `step`, which lags behind is_saved.
  [[nodiscard]] bool is_deletable(Step step) const;
  [[nodiscard]] bool is_periodic(Step step) const { return target_state_.is_periodic(step); }

  [[nodiscard]] const RetentionState& get_logged_state() const { return logged_state_; }
  /// The logged state, advanced to the current settings and commit.
  [[nodiscard]] const RetentionState& get_target_state() const { return target_state_; }

 private:
  RetentionState logged_state_;
  RetentionState target_state_;
  Step last_consumed_step_;  ///< Every consumer has read it.
};

}  // namespace nudge
