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

}  // namespace nudge
