// How `prune` records its rule without a log: as an empty file in a stopped data directory or in an archive.
#pragma once

#include <string>
#include <vector>

#include "storage/retention.h"

namespace nudge {

[[nodiscard]] std::string format_prune_file_name(const PruneRule& rule);
/// Blocks.
[[nodiscard]] std::vector<PruneRule> read_prune_files(Disk& disk);
/// The key and the value with which the log records `rule`.
[[nodiscard]] Variables::value_type format_prune_variable(const PruneRule& rule);
/// Adds the rules of read_prune_files.
void add_prune_variables(Disk& disk, Variables& variables);
/// Restricts the rules to the steps before `base_step`. A run that continues from an earlier step than the one at which
/// it was pruned, as from its archive, would otherwise delete the steps that it computes again.
void limit_prune_rules(Step base_step, Variables& variables);

}  // namespace nudge
