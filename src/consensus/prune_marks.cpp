#include "consensus/prune_marks.h"

#include <set>
#include <sstream>

#include "consensus/log_file.h"
#include "consensus/resume_point.h"

namespace nudge {
namespace {

constexpr std::uint64_t kMaxPruneMarkBytes = 8192;

/// True if `prune` has written `mark` in its present directory since `generation` began.
bool is_mark_current(const PruneMark& mark, Generation generation) {
  return !mark.is_relocated && (mark.run_id == RunId{} || mark.generation >= generation);
}

PruneMark read_prune_mark(Disk& disk, const std::string& name, const PruneRule& rule) {
  std::string text;
  try {
    const Buffer content = disk.read_blocking(name, 0, kMaxPruneMarkBytes);
    for (const std::byte byte : content.get_bytes()) text.push_back(static_cast<char>(byte));
  } catch (const Error&) {
    return {.rule = rule, .is_relocated = true};
  }
  PruneMark mark{rule};
  std::string path;
  std::istringstream stream(text);
  if (!std::getline(stream >> mark.run_id.value >> mark.generation.value >> std::ws, path, '\0')) {
    return {.rule = rule, .is_relocated = !text.empty() || disk.is_copy(name) || disk.is_copy(kControlLogFileName)};
  }
  mark.is_relocated = path != disk.get_canonical_path() || disk.is_copy(name);
  return mark;
}

}  // namespace

BufferChain encode_prune_mark(Disk& disk, RunId run_id, Generation generation) {
  const std::string text = fmt::format("{} {} {}", run_id.value, generation.value, disk.get_canonical_path());
  return {Buffer::copy_from(std::as_bytes(std::span(text)))};
}

std::vector<PruneMark> read_prune_marks(Disk& disk, std::string_view prefix) {
  std::vector<PruneMark> marks;
  for (const FileInfo& file : disk.list_files()) {
    if (const std::optional<PruneRule> rule = parse_prune_rule(file.name, prefix))
      marks.push_back(read_prune_mark(disk, file.name, *rule));
  }
  return marks;
}

std::vector<PruneRule> select_binding_rules(const std::vector<std::vector<PruneMark>>& marks_by_directory, RunId run_id,
                                            Generation generation) {
  std::set<PruneRule> rules;
  std::map<PruneRule, std::size_t> directory_counts;
  for (const std::vector<PruneMark>& marks : marks_by_directory) {
    for (const PruneMark& mark : marks) {
      if (mark.run_id != RunId{} && mark.run_id != run_id) continue;
      const bool is_current = is_mark_current(mark, generation);
      if (++directory_counts[mark.rule] == marks_by_directory.size() || is_current) rules.insert(mark.rule);
    }
  }
  return {rules.begin(), rules.end()};
}

bool can_adopt_mark(const PruneMark& mark, RunId run_id, const Variables& variables) {
  const std::optional<ResumePoint> point = find_resume_point(variables);
  return point && (mark.run_id == RunId{} || mark.run_id == run_id) && is_mark_current(mark, point->generation) &&
         is_prune_rule_safe(mark.rule, variables, point->committed_step);
}

bool can_adopt_request(const PruneMark& request, RunId run_id, const Variables& variables) {
  const std::optional<ResumePoint> point = find_resume_point(variables);
  return point && request.run_id == run_id && !request.is_relocated &&
         is_prune_rule_safe(request.rule, variables, point->committed_step);
}

}  // namespace nudge
