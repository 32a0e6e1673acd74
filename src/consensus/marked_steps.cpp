#include "consensus/marked_steps.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/step_mark.h"

namespace nudge {
namespace {

template <typename Value>
Value parse_json_value(const char* key, const std::string& text) {
  try {
    return nlohmann::json::parse(text).get<Value>();
  } catch (const nlohmann::json::exception& error) {
    throw_error("the control variable {} is malformed: {}", key, error.what());
  }
}

}  // namespace

void record_step_mark(const CommitRecord& commit, std::map<std::string, std::string>& variables) {
  const StepMark mark = find_step_mark(commit);
  if (mark == StepMark::kNone) return;
  StepSet steps = parse_marked_steps(variables);
  steps.append_step(commit.step);
  variables[kMarkedStepsVariable] = nlohmann::json(steps).dump();
  if (mark == StepMark::kEnd) variables[kEndRunVariable] = std::to_string(commit.step.value);
}

StepSet parse_marked_steps(const std::map<std::string, std::string>& variables) {
  const auto found = variables.find(kMarkedStepsVariable);
  if (found == variables.end()) return {};
  // Retention asks after every commit, and the text grows with the marks.
  thread_local std::pair<std::string, StepSet> parsed;
  if (parsed.first != found->second)
    parsed = {found->second, parse_json_value<StepSet>(kMarkedStepsVariable, found->second)};
  return parsed.second;
}

Step limit_final_step(Step final_step, const std::map<std::string, std::string>& variables) {
  const auto found = variables.find(kEndRunVariable);
  if (found == variables.end()) return final_step;
  return std::min(final_step, {parse_json_value<std::uint64_t>(kEndRunVariable, found->second)});
}

}  // namespace nudge
