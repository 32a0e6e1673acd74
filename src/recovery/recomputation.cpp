#include "recovery/recomputation.h"

#include <ranges>

#include "base/check.h"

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

std::string describe_commit_difference(const CommitRecord& logged, const CommitRecord& computed) {
  if (computed.patch_count != logged.patch_count)
    return fmt::format("it has {} patches instead of {}", computed.patch_count, logged.patch_count);
  if (computed.digest != logged.digest)
    return fmt::format("its digest is {} instead of {}", format_hex(computed.digest), format_hex(logged.digest));
  const std::span results(
      std::ranges::partition_point(
          logged.reductions, [&](const ReductionResult& result) { return result.key.step <= computed.previous_step; }),
      logged.reductions.end());
  if (computed.reductions.size() != results.size())
    return fmt::format("it has {} persistent reductions instead of {}", computed.reductions.size(), results.size());
  for (std::size_t index = 0; index < results.size(); ++index) {
    std::string difference = describe_result_difference(results[index], computed.reductions[index]);
    if (!difference.empty()) return difference;
  }
  return {};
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

std::string compare_with_commit(const CommitRecord& logged, const CommitRecord& computed) {
  NUDGE_CHECK(logged.step == computed.step);
  const std::string difference = describe_commit_difference(logged, computed);
  if (difference.empty()) return {};
  return fmt::format(
      "step {} was computed again and differs from its commit: {}. The application is not deterministic, or its build "
      "or input has changed",
      logged.step, difference);
}

std::string compare_with_history(std::span<const CommitRecord> history, CommitRecord computed) {
  const auto logged = std::ranges::lower_bound(history, computed.step, {}, &CommitRecord::step);
  if (logged == history.end() || logged->step != computed.step) return {};
  computed.previous_step = computed.step;
  computed.reductions.clear();
  return compare_with_commit(*logged, computed);
}

}  // namespace nudge
