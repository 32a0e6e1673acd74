#include "archive/prune_files.h"

#include "archive/archive_format.h"
#include "base/step_mark.h"
#include "consensus/marked_steps.h"
#include "consensus/stored_settings.h"

namespace nudge {
namespace {

constexpr std::uint64_t kMaxPruneFileBytes = 8192;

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

/// The steps that `rule` deletes, and whose directories exist. In ascending order.
std::vector<Step> list_undeleted_steps(Disk& archive, const PruneRule& rule, const StepSet& marked_steps) {
  std::vector<Step> steps;
  for (const std::string& name : archive.list_directory_names()) {
    const std::optional<Step> step = parse_step_directory_name(name);
    if (step && rule.deletes_step(*step, marked_steps.contains(*step))) steps.push_back(*step);
  }
  return steps;
}

bool is_step_complete(Disk& archive, Step step) {
  const std::optional<std::vector<bool>> are_present = probe_parts(archive, step);
  return are_present && std::ranges::count(*are_present, false) == 0;
}

std::string read_prune_file(Disk& archive, const PruneRule& rule) {
  const Buffer file = archive.read_if_present(format_prune_file_name(rule), 0, kMaxPruneFileBytes).value_or(Buffer{});
  return {reinterpret_cast<const char*>(file.get_bytes().data()), file.size()};
}

/// Replaces the rules of `retention` by those that `prune` has written for this very directory. Any other file may come
/// from a pruned backup, or the archive may have been moved or rolled back.
RetentionState select_own_rules(Disk& archive, RetentionState retention) {
  retention.prune_rules = list_file_rules(archive);
  std::erase_if(retention.prune_rules, [&](const PruneRule& rule) {
    return archive.read_if_present(format_prune_file_name(rule), 0, kMaxPruneFileBytes) !=
           format_prune_file(archive, rule);
  });
  return retention;
}

/// True if `prune` has applied `rule` to the archive of which this is a copy, and not to a backup. That is so if it ran
/// in the run's own --archive, or if the step that it would have deleted first is gone.
bool is_applied_before_move(Disk& archive, const PruneRule& rule, const RetentionState& own_retention) {
  const std::string text = read_prune_file(archive, rule);
  const auto has_path = [&](const std::string& path) { return text.ends_with(fmt::format(" {}\n", path)); };
  if (text.empty() || has_path(archive.get_canonical_path())) return false;
  const std::optional<ArchiveManifest> manifest = read_manifest_if_intact(archive, rule.kept_step);
  if (manifest && has_path(kSettingVariables[kArchiveSetting].get_value(manifest->variables))) return true;
  for (const Step step : list_archived_steps(archive)) {
    if (rule.deletes_step(step, own_retention.marked_steps.contains(step)) && !own_retention.is_pruned(step))
      return !is_step_complete(archive, step);
  }
  return false;
}

/// `prune` deletes in ascending order, so it has not applied `rule` to `archive` from the first complete step on.
Step find_last_applied_step(Disk& archive, const PruneRule& rule, const StepSet& marked_steps) {
  for (const Step step : list_undeleted_steps(archive, rule, marked_steps)) {
    if (is_step_complete(archive, step)) return step - 1;
  }
  return rule.last_step;
}

/// From all intact manifests, so that it includes the steps that are lost.
std::vector<Step> list_committed_marks(Disk& archive) {
  std::set<Step> steps;
  for (const Step step : list_archived_steps(archive)) {
    const ArchiveManifest manifest = read_manifest_if_intact(archive, step).value_or(ArchiveManifest{});
    for (const CommitRecord& commit : manifest.commits) {
      if (find_step_mark(commit) != StepMark::kNone) steps.insert(commit.step);
    }
  }
  return {steps.begin(), steps.end()};
}

/// Unless `is_applied` to `archive` for certain, `rule` is added only as far as the files show that.
void add_archive_rule(Disk& archive, PruneRule rule, bool is_applied, Variables& variables) {
  // Such a rule implies a mark, so the manifests are from an earlier version, whose variables have none.
  if (rule.keeps_marked_steps && parse_marked_steps(variables).is_empty())
    add_marked_steps(list_committed_marks(archive), variables);
  if (!is_applied) rule.last_step = find_last_applied_step(archive, rule, parse_marked_steps(variables));
  if (rule.last_step > Step{}) variables.insert(format_prune_variable(rule));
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

void add_archived_marks(Disk& archive, const PruneRule& rule, Variables& variables) {
  std::vector<Step> steps = list_undeleted_steps(archive, rule, parse_marked_steps(variables));
  std::erase_if(steps, [&](Step step) {
    const std::optional<ArchiveManifest> manifest = read_manifest_if_intact(archive, step);
    return !manifest || manifest->commits.empty() || find_step_mark(manifest->commits.back()) == StepMark::kNone;
  });
  add_marked_steps(steps, variables);
}

void limit_inherited_rules(Disk& archive, Variables& variables) {
  const std::vector<PruneRule> rules = parse_retention_state(variables).prune_rules;
  for (const PruneRule& rule : rules) variables.erase(format_prune_variable(rule).first);
  for (const PruneRule& rule : rules) add_archive_rule(archive, rule, false, variables);
}

void add_prune_variables(Disk& archive, Variables& variables) {
  const RetentionState own_retention = select_own_rules(archive, parse_retention_state(variables));
  for (const PruneRule& rule : list_file_rules(archive)) {
    const bool is_own = std::ranges::count(own_retention.prune_rules, rule) > 0;
    add_archive_rule(archive, rule, is_own || is_applied_before_move(archive, rule, own_retention), variables);
  }
}

StepSet list_restored_steps(Disk& archive, const RetentionState& retention) {
  if (retention.prune_rules.empty()) return {};
  const RetentionState own_retention = select_own_rules(archive, retention);
  StepSet steps;
  for (const std::string& name : archive.list_directory_names()) {
    const std::optional<Step> step = parse_step_directory_name(name);
    if (step && retention.is_pruned(*step) && !own_retention.is_pruned(*step) && is_step_complete(archive, *step))
      steps.append_step(*step);
  }
  return steps;
}

bool is_deleted_by_prune(Disk& archive, Step step) {
  const auto deletes_step = [&](const PruneRule& rule) { return rule.deletes_step(step, false); };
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
