#include "recovery/recomputation.h"

#include <ranges>

#include "base/check.h"
#include "base/history_gap.h"
#include "base/step_mark.h"

namespace nudge {
namespace {

std::string describe_result_difference(const ReductionResult& logged, const ReductionResult& computed) {
  const std::string name = fmt::format("reduction round {} of step {}", logged.key.round, logged.key.step);
  if (computed.key != logged.key) return name + " is missing";
  if (computed.values.size() != logged.values.size())
    return fmt::format("{} has {} values instead of {}", name, computed.values.size(), logged.values.size());
  const ConstBytes bytes = logged.values.get_bytes();
  const auto offset = std::ranges::mismatch(bytes, computed.values.get_bytes()).in1 - bytes.begin();
  const std::size_t index = offset / sizeof(double);
  if (index == logged.values.size()) return {};
  return fmt::format("value {} of {} is {} instead of {}", index, name, computed.values[index], logged.values[index]);
}

/// Those of the steps after `previous_step` up to `last_step`.
std::span<const ReductionResult> select_step_results(const CommitRecord& commit, Step previous_step, Step last_step) {
  const auto find_end = [&](Step step) {
    return std::ranges::partition_point(commit.reductions,
                                        [step](const ReductionResult& result) { return result.key.step <= step; });
  };
  return {find_end(previous_step), find_end(last_step)};
}

std::string describe_commit_difference(const CommitRecord& logged, const CommitRecord& computed) {
  if (computed.step < logged.step) {
    if (find_step_mark(computed) != StepMark::kNone) return "it calls keep_step or end_run, as it did not before";
  } else if (computed.patch_count != logged.patch_count) {
    return fmt::format("it has {} patches instead of {}", computed.patch_count, logged.patch_count);
  } else if (computed.digest != logged.digest) {
    return fmt::format("its digest is {} instead of {}", format_hex(computed.digest), format_hex(logged.digest));
  }
  const Step previous_step = std::max(logged.previous_step, computed.previous_step);
  const std::span expected = select_step_results(logged, previous_step, computed.step);
  const std::span actual = select_step_results(computed, previous_step, computed.step);
  if (actual.size() != expected.size())
    return fmt::format("it has {} persistent reductions instead of {}", actual.size(), expected.size());
  for (std::size_t index = 0; index < expected.size(); ++index) {
    std::string difference = describe_result_difference(expected[index], actual[index]);
    if (!difference.empty()) return difference;
  }
  return {};
}

std::string format_difference_error(Step step, const std::string& difference) {
  return fmt::format(
      "step {} was computed again and differs from its commit: {}. The application is not deterministic, or its build "
      "or input has changed",
      step, difference);
}

}  // namespace

std::vector<Step> list_source_steps(Step target_step, std::span<const CommitRecord> commits,
                                    const RetentionState& retention, const ArchiveState& archive) {
  std::vector<Step> steps;
  for (const CommitRecord& commit : std::views::reverse(commits)) {
    const Step step = commit.previous_step;
    if (step >= target_step || step < retention.origin_step) continue;
    const bool is_archived = archive.kept_steps.contains(step) && step <= archive.stored_step &&
                             !archive.lost_steps.contains(step) && !retention.is_pruned(step);
    if (step == retention.origin_step || is_archived || !retention.is_dropped(step)) steps.push_back(step);
  }
  return steps;
}

std::string describe_early_end(Step end_step, Step committed_step) {
  return format_difference_error(end_step, fmt::format("it calls end_run, but step {} is committed", committed_step));
}

std::string compare_with_commit(const CommitRecord& logged, const CommitRecord& computed) {
  NUDGE_CHECK(computed.step <= logged.step);
  // The run continued after each step of a gap, since the last commit is never in one.
  if (is_history_gap(logged))
    return find_step_mark(computed) == StepMark::kEnd ? describe_early_end(computed.step, logged.step + 1) : "";
  const std::string difference = describe_commit_difference(logged, computed);
  if (difference.empty()) return {};
  if (computed.step == logged.step) return format_difference_error(computed.step, difference);
  return format_difference_error(
      computed.step, fmt::format("{} (the next logged digest is that of step {})", difference, logged.step));
}

std::string compare_with_history(std::span<const CommitRecord> history, CommitRecord computed) {
  if (find_step_mark(computed) == StepMark::kEnd && computed.step < history.back().step)
    return describe_early_end(computed.step, history.back().step);
  const auto logged = std::ranges::lower_bound(history, computed.step, {}, &CommitRecord::step);
  if (logged == history.end() || logged->step != computed.step) return {};
  computed.previous_step = computed.step;
  computed.reductions.clear();
  return compare_with_commit(*logged, computed);
}

}  // namespace nudge
