// The files with which `prune` records its rule in a stopped data directory, and which of them bind the whole run.
#pragma once

#include <vector>

#include "consensus/log_entry.h"
#include "consensus/prune_rule.h"
#include "consensus/run_settings.h"
#include "platform/disk.h"

namespace nudge {

struct PruneMark {
  PruneRule rule;
  RunId run_id;               ///< Zero if the file is empty, as earlier versions wrote it, or corrupt.
  Generation generation;      ///< Of the newest log that `prune` has read.
  bool is_relocated = false;  ///< The file was written in another directory, and copied or moved here.
  NUDGE_FIELDS(rule, run_id, generation, is_relocated)
};

/// Followed by the name of a PruneRule that `prune` has left to a resume, because it could not read the newest step.
/// Such a request has the content of a mark, and deletes nothing until the log has its rule.
inline constexpr const char* kPruneRequestPrefix = "prune-request-";

[[nodiscard]] inline std::string format_prune_request_name(const PruneRule& rule) {
  return kPruneRequestPrefix + format_prune_rule(rule);
}

/// The content of a mark on `disk`.
[[nodiscard]] BufferChain encode_prune_mark(Disk& disk, RunId run_id, Generation generation);
/// Of the files whose names begin with `prefix`. Blocks.
[[nodiscard]] std::vector<PruneMark> read_prune_marks(Disk& disk, std::string_view prefix = kPruneFilePrefix);

/// `marks_by_directory` has one element for each data directory with a log of the run. Returns the rules that all of
/// them have, or that were written in one of them since `generation` began. Any other is from a pruned backup.
[[nodiscard]] std::vector<PruneRule> select_binding_rules(const std::vector<std::vector<PruneMark>>& marks_by_directory,
                                                          RunId run_id, Generation generation);

/// True if the running invocation would have adopted `mark`, had its node taken part in the restart of the log, and
/// the consumers in `variables` still allow that.
[[nodiscard]] bool can_adopt_mark(const PruneMark& mark, RunId run_id, const Variables& variables);
/// The same for a request, which stays valid for later invocations.
[[nodiscard]] bool can_adopt_request(const PruneMark& request, RunId run_id, const Variables& variables);

/// Adds the safe ones of these rules to the variables of `run`, which is a ReplicatedState or a StoredRun.
template <typename Run>
void apply_prune_marks(const std::vector<std::vector<PruneMark>>& marks_by_directory, Run& run) {
  for (const PruneRule& rule : select_binding_rules(marks_by_directory, run.run_id, run.position.generation)) {
    if (is_prune_rule_safe(rule, run.variables, run.committed_step)) run.variables.insert(format_prune_variable(rule));
  }
}

}  // namespace nudge
