// The rules of `prune` as control variables, and the consumer positions that bound them.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/codec.h"
#include "base/ids.h"
#include "consensus/variable.h"

namespace nudge {

/// The last step that each consumer has read.
inline constexpr VariableFamily<Step> kConsumerVariables{"consumer/"};
/// The tombstone of `remove-consumer`, void while a consumer of that name is registered.
/// The value is an id, which differs for each removal.
inline constexpr VariableFamily<std::uint64_t> kRemovedConsumerVariables{"removed_consumer/"};
/// By the name of a PruneRule. Each rule has its own variable, so concurrent commands cannot undo each other.
inline constexpr VariableFamily<VariableFlag> kPruneVariables{"prune/"};
/// Followed by the name of a PruneRule, in a stopped data directory or an archive.
inline constexpr const char* kPruneFilePrefix = "pruned-";

/// One `prune` command. It deletes the steps up to `last_step`, except the multiples of a nonzero `keep_every`.
struct PruneRule {
  Step last_step;
  std::uint64_t keep_every = 0;
  Step kept_step;                   ///< Also stays. It is the archive's newest step, or zero.
  bool keeps_marked_steps = false;  ///< Those of keep_step and end_run.

  [[nodiscard]] bool deletes_step(Step step, bool is_marked) const {
    return step <= last_step && step != kept_step && (keep_every == 0 || step.value % keep_every != 0) &&
           !(is_marked && keeps_marked_steps);
  }
  friend auto operator<=>(const PruneRule&, const PruneRule&) = default;
  NUDGE_FIELDS(last_step, keep_every, kept_step, keeps_marked_steps)
};

[[nodiscard]] std::string format_prune_rule(const PruneRule& rule);
/// Returns nothing unless `name` is `prefix` and a formatted rule.
[[nodiscard]] std::optional<PruneRule> parse_prune_rule(std::string_view name, std::string_view prefix);
[[nodiscard]] std::string format_prune_file_name(const PruneRule& rule);
/// The key and the value with which the log records `rule`.
[[nodiscard]] Variables::value_type format_prune_variable(const PruneRule& rule);
/// True if `rule` deletes neither `committed_step` nor a step that a consumer in `variables` has not read.
[[nodiscard]] bool is_prune_rule_safe(const PruneRule& rule, const Variables& variables, Step committed_step);

/// The lowest consumer position. A value that is not a number counts as step 0, which holds back all deletion.
[[nodiscard]] Step find_last_consumed_step(const Variables& variables);
/// Of the last removal of the consumer `name`, or 0.
[[nodiscard]] std::uint64_t get_removal_id(const Variables& variables, const std::string& name);
/// Ignores the removal `former_removal_id`, which the caller's registration has superseded.
[[nodiscard]] bool is_consumer_removed(const Variables& variables, const std::string& name,
                                       std::uint64_t former_removal_id = 0);

}  // namespace nudge
