#include "archive/prune_files.h"

#include "archive/archive_format.h"

namespace nudge {
namespace {

std::vector<PruneRule> list_file_rules(Disk& archive) {
  std::vector<PruneRule> rules;
  for (const std::string& name : archive.list_file_names()) {
    if (const std::optional<PruneRule> rule = parse_prune_rule(name, kPruneFilePrefix)) rules.push_back(*rule);
  }
  return rules;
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

Buffer format_prune_file(Disk& archive, const PruneRule& rule) {
  const auto read_metadata = [&](const std::string& name) {
    return archive.read_metadata(name).value_or(FileMetadata{});
  };
  const std::string text = fmt::format("{} {} {}\n", read_metadata(format_manifest_name(rule.kept_step)).version,
                                       read_metadata(".").inode, archive.get_canonical_path());
  return Buffer::copy_from(std::as_bytes(std::span(text)));
}

void add_prune_variables(Disk& archive, Variables& variables) {
  for (PruneRule rule : list_file_rules(archive)) {
    const Buffer expected = format_prune_file(archive, rule);
    // The file may come from a pruned backup, or the archive may have been moved or rolled back.
    if (archive.read_if_present(format_prune_file_name(rule), 0, expected.size() + 1) != expected)
      rule.last_step = find_last_applied_step(archive, rule);
    if (rule.last_step > Step{}) variables.insert(format_prune_variable(rule));
  }
}

bool is_deleted_by_prune(Disk& archive, Step step) {
  const auto deletes_step = [&](const PruneRule& rule) { return rule.deletes_step(step); };
  if (std::ranges::none_of(list_file_rules(archive), deletes_step)) return false;
  const std::optional<std::vector<bool>> are_present = probe_parts(archive, step);
  return are_present && std::ranges::count(*are_present, true) == 0;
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
