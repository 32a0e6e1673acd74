#include "storage/prune_files.h"

namespace nudge {
namespace {

constexpr const char* kPruneFilePrefix = "pruned-";

}  // namespace

std::string format_prune_file_name(const PruneRule& rule) { return kPruneFilePrefix + format_prune_rule(rule); }

std::vector<PruneRule> read_prune_files(Disk& disk) {
  std::vector<PruneRule> rules;
  for (const FileInfo& file : disk.list_files()) {
    if (const std::optional<PruneRule> rule = parse_prune_rule(file.name, kPruneFilePrefix)) rules.push_back(*rule);
  }
  return rules;
}

Variables::value_type format_prune_variable(const PruneRule& rule) {
  return {kPruneVariablePrefix + format_prune_rule(rule), "true"};
}

void add_prune_variables(Disk& disk, Variables& variables) {
  for (const PruneRule& rule : read_prune_files(disk)) variables.insert(format_prune_variable(rule));
}

}  // namespace nudge
