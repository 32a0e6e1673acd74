// The files with which `prune` records its rules in an archive, and their limits after a rollback.
#pragma once

#include "storage/retention.h"

namespace nudge {

/// The contents of the file of `rule`. They identify `archive` and the manifest of `rule.kept_step`, so they differ in
/// a copy and after a rollback. Blocks.
[[nodiscard]] Buffer format_prune_file(Disk& archive, const PruneRule& rule);
/// Adds the marks of the steps in `archive` that `rule` would delete without one. The manifests of earlier versions
/// have a mark only in the commit. Blocks.
void add_archived_marks(Disk& archive, const PruneRule& rule, Variables& variables);
/// Restricts the rules in a manifest's `variables` so that they hide no complete step of `archive`: the nodes may have
/// applied them without it. Blocks.
void limit_inherited_rules(Disk& archive, Variables& variables);
/// Adds the rules of the files in `archive`. One with other contents than those is added only as far as the archive
/// shows that it was applied. Blocks.
void add_prune_variables(Disk& archive, Variables& variables);
/// The complete steps that `retention` has pruned, but no rule that was written for this very directory. Blocks.
[[nodiscard]] StepSet list_restored_steps(Disk& archive, const RetentionState& retention);
/// True if the rule of a file in `archive` deletes `step`, and its manifest remains without any part. Only after a
/// rollback does that apply to the newest step. Blocks.
[[nodiscard]] bool is_deleted_by_prune(Disk& archive, Step step);
/// Restricts the rules to the steps before `base_step`. A run that continues from an earlier step than the one at which
/// it was pruned, as from its archive, would otherwise delete the steps that it computes again.
void limit_prune_rules(Step base_step, Variables& variables);

}  // namespace nudge
