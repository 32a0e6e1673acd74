#include "base/step_set.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace nudge {
namespace {

/// A longer range is printed as its bounds and its stride.
constexpr std::uint64_t kMaxEnumeratedStepCount = 16;

}  // namespace

void StepSet::append_step(Step step) {
  if (step <= get_last_step()) return;
  if (!ranges_.empty()) {
    StridedRange& range = ranges_.back();
    if (range.first == range.last) range.stride = step.value - range.last;
    if (range.last + range.stride == step.value) {
      range.last = step.value;
      return;
    }
  }
  ranges_.push_back({step.value, step.value});
}

Step StepSet::find_floor(Step step) const {
  const auto next = std::ranges::upper_bound(ranges_, step.value, {}, &StridedRange::first);
  if (next == ranges_.begin()) return {};
  const auto [first, last, stride] = *std::prev(next);
  return {std::min(last, step.value - (step.value - first) % stride)};
}

void StepSet::erase_after(Step step) {
  ranges_.erase(std::ranges::upper_bound(ranges_, step.value, {}, &StridedRange::first), ranges_.end());
  if (!ranges_.empty()) ranges_.back().last = find_floor(step).value;
}

void StepSet::replace_tail(const StepSet& tail) {
  erase_after({tail.ranges_.front().first - 1});
  ranges_.insert(ranges_.end(), tail.ranges_.begin(), tail.ranges_.end());
}

Step StepSet::find_successor(Step step) const {
  const auto range = std::ranges::upper_bound(ranges_, step.value, {}, &StridedRange::last);
  if (range == ranges_.end()) return {};
  return step.value < range->first ? Step{range->first} : find_floor(step) + range->stride;
}

std::uint64_t StepSet::count_steps() const {
  std::uint64_t step_count = 0;
  for (const auto& [first, last, stride] : ranges_) step_count += (last - first) / stride + 1;
  return step_count;
}

std::vector<Step> StepSet::list_steps() const {
  std::vector<Step> steps;
  for (const auto& [first, last, stride] : ranges_) {
    for (std::uint64_t value = first; value <= last; value += stride) steps.push_back({value});
  }
  return steps;
}

std::string StepSet::format_steps() const {
  std::vector<std::string> items;
  for (const auto& [first, last, stride] : ranges_) {
    if ((last - first) / stride >= kMaxEnumeratedStepCount) {
      items.push_back(fmt::format("{} to {}{}", first, last, stride == 1 ? "" : fmt::format(" (every {})", stride)));
      continue;
    }
    for (std::uint64_t value = first; value <= last; value += stride) items.push_back(std::to_string(value));
  }
  const bool is_single = ranges_.size() == 1 && ranges_.front().first == ranges_.front().last;
  return fmt::format("{} {}", is_single ? "step" : "steps", fmt::join(items, ", "));
}

void to_json(nlohmann::json& json, const StepSet& set) {
  json = nlohmann::json::array();
  for (const auto& [first, last, stride] : set.ranges_) json.push_back({first, last, stride});
}

void from_json(const nlohmann::json& json, StepSet& set) {
  set = {};
  for (const auto& [first, last, stride] : json.get<std::vector<std::array<std::uint64_t, 3>>>()) {
    if (first <= set.get_last_step().value || last < first || stride == 0) {
      throw_error("the step range {} to {} with stride {} is invalid", first, last, stride);
    }
    set.ranges_.push_back({first, last, stride});
  }
}

}  // namespace nudge
