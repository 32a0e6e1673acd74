#include "consensus/marked_steps.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/step_mark.h"

namespace nudge {
namespace {

std::string format_step_set(const StepSet& steps) { return nlohmann::json(steps).dump(); }

StepSet parse_step_set(const std::string& text) {
  // Retention asks after every commit, and the text grows with the marks.
  thread_local std::pair<std::string, StepSet> parsed;
  if (parsed.first != text) parsed = {text, nlohmann::json::parse(text).get<StepSet>()};
  return parsed.second;
}

constexpr Variable<StepSet> kMarkedStepsVariable{"application/marked_steps", {format_step_set, parse_step_set}};

}  // namespace

void record_step_mark(const CommitRecord& commit, std::map<std::string, std::string>& variables) {
  const StepMark mark = find_step_mark(commit);
  if (mark == StepMark::kNone) return;
  StepSet steps = parse_marked_steps(variables);
  steps.append_step(commit.step);
  kMarkedStepsVariable.set_value(variables, steps);
  if (mark == StepMark::kEnd) kEndRunVariable.set_value(variables, commit.step);
}

void add_marked_steps(const std::vector<Step>& steps, Variables& variables) {
  if (steps.empty()) return;
  std::vector<Step> merged_steps;
  std::ranges::set_union(parse_marked_steps(variables).list_steps(), steps, std::back_inserter(merged_steps));
  kMarkedStepsVariable.set_value(variables, StepSet(merged_steps));
}

StepSet parse_marked_steps(const Variables& variables) { return kMarkedStepsVariable.get_value(variables); }

Step limit_final_step(Step final_step, const Variables& variables) {
  return std::min(final_step, kEndRunVariable.find_value(variables).value_or(final_step));
}

}  // namespace nudge
