// Which committed steps are saved.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "membership/control_plane.h"

namespace nudge {

using Variables = std::map<std::string, std::string>;

/// Followed by a name. The value is the last step that the consumer has read, in decimal.
inline constexpr const char* kConsumerVariablePrefix = "consumer/";
inline constexpr const char* kRetentionVariable = "storage/retention";

/// What the log has authorized. Nodes delete by this alone, so that other settings in a later invocation cannot turn
/// a dropped step into a lost one.
struct RetentionState {
  Step horizon;   ///< Every step after it is on the nodes' disks.
  Step archived;  ///< The archive has this step and the periodic steps before it.
  /// For the steps from each key to the next, up to the horizon: the --keep-every that applied.
  std::map<std::uint64_t, std::uint64_t> periods;

  /// True if the --keep-every that applies to `step` selects it.
  [[nodiscard]] bool is_periodic(Step step) const;
  [[nodiscard]] bool is_dropped(Step step) const { return step <= horizon && (!is_periodic(step) || step <= archived); }

  friend bool operator==(const RetentionState&, const RetentionState&) = default;
  NUDGE_FIELDS(horizon, archived, periods)
};

[[nodiscard]] std::string format_retention_state(const RetentionState& state);
/// Throws Error if the variable is malformed.
[[nodiscard]] RetentionState parse_retention_state(const Variables& variables);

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
