#include "consensus/prune_rule.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <limits>

namespace nudge {
namespace {

constexpr std::string_view kKeepsMarkedSuffix = "-marked";

}  // namespace

std::string format_prune_rule(const PruneRule& rule) {
  return fmt::format("{}-{}-{}{}", rule.last_step, rule.keep_every, rule.kept_step,
                     rule.keeps_marked_steps ? kKeepsMarkedSuffix : "");
}

std::optional<PruneRule> parse_prune_rule(std::string_view name, std::string_view prefix) {
  PruneRule rule{.keeps_marked_steps = name.ends_with(kKeepsMarkedSuffix)};
  if (rule.keeps_marked_steps) name.remove_suffix(kKeepsMarkedSuffix.size());
  if (!name.starts_with(prefix)) return std::nullopt;
  const std::vector<std::string> numbers = absl::StrSplit(std::string(name.substr(prefix.size())), '-');
  const bool is_valid = numbers.size() == 3 && absl::SimpleAtoi(numbers[0], &rule.last_step.value) &&
                        absl::SimpleAtoi(numbers[1], &rule.keep_every) &&
                        absl::SimpleAtoi(numbers[2], &rule.kept_step.value);
  return is_valid ? std::optional(rule) : std::nullopt;
}

std::string format_prune_file_name(const PruneRule& rule) { return kPruneFilePrefix + format_prune_rule(rule); }

Variables::value_type format_prune_variable(const PruneRule& rule) {
  const SetVariable command = kPruneVariables[format_prune_rule(rule)].create_command({});
  return {command.key, command.value};
}

bool is_prune_rule_safe(const PruneRule& rule, const Variables& variables, Step committed_step) {
  return rule.last_step < committed_step && rule.last_step <= find_last_consumed_step(variables);
}

Step find_last_consumed_step(const Variables& variables) {
  Step minimum{std::numeric_limits<std::uint64_t>::max()};
  for (const auto& [name, step] : kConsumerVariables.list_values(variables)) minimum = std::min(minimum, step);
  return minimum;
}

std::uint64_t get_removal_id(const Variables& variables, const std::string& name) {
  return kRemovedConsumerVariables[name].get_value(variables);
}

bool is_consumer_removed(const Variables& variables, const std::string& name, std::uint64_t former_removal_id) {
  const std::uint64_t id = get_removal_id(variables, name);
  return id != 0 && id != former_removal_id && !kConsumerVariables[name].is_set(variables);
}

}  // namespace nudge
