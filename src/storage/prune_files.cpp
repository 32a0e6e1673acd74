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

void limit_prune_rules(Step base_step, Variables& variables) {
  for (PruneRule rule : parse_retention_state(variables).prune_rules) {
    if (rule.last_step < base_step) continue;
    variables.erase(format_prune_variable(rule).first);
    if (base_step == Step{}) continue;
    rule.last_step = base_step - 1;
    variables.insert(format_prune_variable(rule));
  }
}

}  // namespace nudge
