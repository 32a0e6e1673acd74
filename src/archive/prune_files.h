// The files with which `prune` records its rules in an archive, and their limits after a rollback.
#pragma once

#include "storage/retention.h"

namespace nudge {

/// The contents with which `prune` replaces the file of `rule`. They name `archive`, and are longer than the former
/// ones, which distinguishes this command from an earlier one that a rollback may have limited. Blocks.
[[nodiscard]] Buffer extend_prune_file(Disk& archive, const PruneRule& rule);
/// Adds the rules of the files in `archive`, within the limits that `variables` has for them. A file that was written
/// in another directory hides no step that is complete in this one. Blocks.
void add_prune_variables(Disk& archive, Variables& variables);
/// True if the rule of a file in `archive` deletes `step`, and its manifest remains without any part. Only after a
/// rollback does that apply to the newest step. Blocks.
[[nodiscard]] bool is_deleted_by_prune(Disk& archive, Step step);
/// Restricts the rules to the steps before `base_step`. A run that continues from an earlier step than the one at which
/// it was pruned, as from its archive, would otherwise delete the steps that it computes again.
void limit_prune_rules(Step base_step, Variables& variables);
/// Records the same restriction for the files in `archive`, which stay unchanged. Later manifests repeat it. Blocks.
void limit_prune_files(Disk& archive, Step base_step, Variables& variables);

}  // namespace nudge
