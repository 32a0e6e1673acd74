#include "archive/prune_files.h"

#include <absl/strings/numbers.h>

#include "archive/archive_format.h"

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

/// The line that each `prune` appends to its file. A copy of the archive has another one.
std::string format_owner_line(Disk& archive) {
  return fmt::format("{} {}\n", archive.read_metadata(".").value_or(FileMetadata{}).inode,
                     archive.get_canonical_path());
}

std::string read_prune_file(Disk& archive, const std::string& name) {
  const Buffer file = archive.read_if_present(name, 0, kMaxManifestBytes).value_or(Buffer{});
  return {reinterpret_cast<const char*>(file.data()), file.size()};
}

/// Nothing if the manifest is corrupt or missing. Otherwise tells for each of its parts whether the file exists.
std::optional<std::vector<bool>> probe_parts(Disk& archive, Step step) {
  const std::optional<ArchiveManifest> manifest = read_manifest_if_intact(archive, step);
  if (!manifest) return std::nullopt;
  std::vector<bool> are_present;
  for (const ArchivePart& part : manifest->parts)
    are_present.push_back(!archive.read_if_present(part.file_name, 0, 1).value_or(Buffer{}).empty());
  return are_present;
}

/// `prune` deletes in ascending order, so it has not applied `rule` to `archive` from the first complete step on.
Step find_last_applied_step(Disk& archive, const PruneRule& rule) {
  for (const std::string& name : archive.list_directory_names()) {
    const std::optional<Step> step = parse_step_directory_name(name);
    if (!step || !rule.deletes_step(*step)) continue;
    const std::optional<std::vector<bool>> are_present = probe_parts(archive, *step);
    if (are_present && std::ranges::count(*are_present, false) == 0) return *step - 1;
  }
  return rule.last_step;
}

}  // namespace

Buffer extend_prune_file(Disk& archive, const PruneRule& rule) {
  const std::string text = read_prune_file(archive, format_prune_file_name(rule)) + format_owner_line(archive);
  return Buffer::copy_from(std::as_bytes(std::span(text)));
}

void add_prune_variables(Disk& archive, Variables& variables) {
  for (const FileInfo& file : list_prune_files(archive)) {
    std::optional<PruneRule> rule = parse_limited_rule(file, variables);
    if (!rule) continue;
    // The file may come from a pruned backup, or the whole archive may have moved.
    if (!("\n" + read_prune_file(archive, file.name)).ends_with("\n" + format_owner_line(archive)))
      rule->last_step = find_last_applied_step(archive, *rule);
    if (rule->last_step > Step{}) variables.insert(format_prune_variable(*rule));
  }
}

bool is_deleted_by_prune(Disk& archive, Step step) {
  const auto deletes_step = [&](const FileInfo& file) {
    const std::optional<PruneRule> rule = parse_prune_rule(file.name, kPruneFilePrefix);
    return rule && rule->deletes_step(step);
  };
  if (std::ranges::none_of(list_prune_files(archive), deletes_step)) return false;
  const std::optional<std::vector<bool>> are_present = probe_parts(archive, step);
  return are_present && std::ranges::count(*are_present, true) == 0;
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
