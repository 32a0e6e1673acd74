#include "consensus/marked_steps.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/step_mark.h"

namespace nudge {
namespace {

std::string format_step_set(const StepSet& steps) { return nlohmann::json(steps).dump(); }

StepSet parse_uncached_step_set(const std::string& text) { return nlohmann::json::parse(text).get<StepSet>(); }

/// The text is an array of ranges, of which a new mark changes only the last. Returns the offset of that one, or zero.
std::size_t find_last_range_offset(const std::string& text) {
  const std::size_t offset = text.rfind('[');
  return offset == std::string::npos ? 0 : offset;
}

StepSet parse_step_set(const std::string& text) {
  // Retention asks after every commit, and the text grows with the marks.
  thread_local std::string parsed_text;
  thread_local StepSet parsed_steps;
  if (text == parsed_text) return parsed_steps;
  // Up to the end of the last range's first step.
  const std::size_t offset = find_last_range_offset(parsed_text);
  if (offset > 0 && text.starts_with(std::string_view(parsed_text).substr(0, parsed_text.find(',', offset) + 1))) {
    parsed_steps.replace_tail(parse_uncached_step_set("[" + text.substr(offset)));
  } else {
    parsed_steps = parse_uncached_step_set(text);
  }
  parsed_text = text;
  return parsed_steps;
}

constexpr Variable<StepSet> kMarkedStepsVariable{"application/marked_steps", {format_step_set, parse_step_set}};

/// Only the last range of the text, in a time that does not grow with the marks.
StepSet parse_last_range(const std::string& text) {
  const std::size_t offset = find_last_range_offset(text);
  return parse_uncached_step_set(offset == 0 ? text : "[" + text.substr(offset));
}

constexpr Variable<StepSet> kLastMarkedRangeVariable{kMarkedStepsVariable.key, {nullptr, parse_last_range}};

void append_marked_step(Step step, Variables& variables) {
  StepSet tail = kLastMarkedRangeVariable.get_value(variables);
  tail.append_step(step);
  std::string& text = variables[kMarkedStepsVariable.key];
  const std::size_t offset = find_last_range_offset(text);
  text.replace(offset, std::string::npos, format_step_set(tail), offset == 0 ? 0 : 1);
}

}  // namespace

void record_step_mark(const CommitRecord& commit, std::map<std::string, std::string>& variables) {
  const StepMark mark = find_step_mark(commit);
  if (mark == StepMark::kNone) return;
  append_marked_step(commit.step, variables);
  if (mark == StepMark::kEnd) kEndRunVariable.set_value(variables, commit.step);
}

void add_marked_steps(const std::vector<Step>& steps, Variables& variables) {
  if (steps.empty()) return;
  std::vector<Step> merged_steps;
  std::ranges::set_union(parse_marked_steps(variables).list_steps(), steps, std::back_inserter(merged_steps));
  kMarkedStepsVariable.set_value(variables, StepSet(merged_steps));
}

StepSet parse_marked_steps(const Variables& variables) { return kMarkedStepsVariable.get_value(variables); }

Step find_last_marked_step(const Variables& variables) {
  return kLastMarkedRangeVariable.get_value(variables).get_last_step();
}

Step limit_final_step(Step final_step, const Variables& variables) {
  return std::min(final_step, kEndRunVariable.find_value(variables).value_or(final_step));
}

}  // namespace nudge
