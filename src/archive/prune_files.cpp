#include "archive/prune_files.h"

#include <absl/strings/numbers.h>

#include "archive/archive_owner.h"

namespace nudge {
namespace {

/// Each `prune` with the same rule extends the file, so a limit does not apply to a later command.
std::string format_limit_key(const FileInfo& file) {
  return fmt::format("{}limit/{}/{}", kPruneVariablePrefix, file.name, file.size_bytes);
}

std::optional<PruneRule> parse_limited_rule(const FileInfo& file, const Variables& variables) {
  std::optional<PruneRule> rule = parse_prune_rule(file.name, kPruneFilePrefix);
  if (!rule) return std::nullopt;
  const auto limit = variables.find(format_limit_key(file));
  if (limit != variables.end() && !absl::SimpleAtoi(limit->second, &rule->last_step.value)) return std::nullopt;
  return rule->last_step == Step{} ? std::nullopt : rule;
}

std::vector<FileInfo> list_prune_files(Disk& archive) {
  return archive.list_matching_files([](const std::string& name) { return name.starts_with(kPruneFilePrefix); });
}

}  // namespace

void add_prune_variables(Disk& archive, Variables& variables) {
  for (const FileInfo& file : list_prune_files(archive)) {
    if (const auto rule = parse_limited_rule(file, variables)) variables.insert(format_prune_variable(*rule));
  }
}

bool is_deleted_by_prune(Disk& archive, Step step) {
  const auto deletes_step = [&](const FileInfo& file) {
    const std::optional<PruneRule> rule = parse_prune_rule(file.name, kPruneFilePrefix);
    return rule && rule->deletes_step(step);
  };
  if (std::ranges::none_of(list_prune_files(archive), deletes_step)) return false;
  const std::optional<ArchiveManifest> manifest =
      decode_manifest_if_intact(read_or_return_empty(archive, format_manifest_name(step), 0, kMaxManifestBytes));
  return manifest && std::ranges::all_of(manifest->parts, [&](const ArchivePart& part) {
           return read_or_return_empty(archive, part.file_name, 0, 1).empty();
         });
}

void limit_prune_files(Disk& archive, Step base_step, Variables& variables) {
  for (const FileInfo& file : list_prune_files(archive)) {
    const std::optional<PruneRule> rule = parse_limited_rule(file, variables);
    if (!rule || rule->last_step < base_step) continue;
    variables[format_limit_key(file)] = std::to_string(std::max(base_step, Step{1}).value - 1);
  }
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
