#include "simulator/checkers/kept_steps.h"

#include <algorithm>
#include <limits>

#include "base/step_mark.h"

namespace nudge {
namespace {

std::uint64_t count_newest_kept_steps(const RunSettings& settings) {
  if (settings.keep_last != 0) return settings.keep_last;
  return settings.keep_every != 0 ? 1 : std::numeric_limits<std::uint64_t>::max();
}

}  // namespace

std::vector<Step> list_kept_steps(const ClusterOptions& options, const ExpectedRun& expected, Step last_step) {
  const RunSettings& settings = options.node.control.settings;
  const RunSettings& former = options.former_settings;
  std::vector<Step> commits;
  for (const auto& entry : expected.steps) {
    if (entry.first <= last_step) commits.push_back(entry.first);
  }
  const auto is_kept_by = [&](const RunSettings& rule, Step step, Step newest_step) {
    const std::uint64_t later_count =
        std::ranges::upper_bound(commits, newest_step) - std::ranges::upper_bound(commits, step);
    return later_count < count_newest_kept_steps(rule) || (rule.keep_every != 0 && step.value % rule.keep_every == 0);
  };
  const bool is_window_smaller = count_newest_kept_steps(settings) < count_newest_kept_steps(former);
  std::vector<Step> kept_steps;
  std::ranges::copy_if(commits, std::back_inserter(kept_steps), [&](Step step) {
    const bool is_marked = find_step_mark(expected.steps.at(step).commit) != StepMark::kNone;
    if (options.prune_rule.deletes_step(step, is_marked)) return false;
    if (is_marked) return true;
    if (step > former.final_step) return is_kept_by(settings, step, last_step);
    return is_kept_by(former, step, is_window_smaller ? former.final_step : last_step);
  });
  return kept_steps;
}

}  // namespace nudge
