// A set of steps whose size grows with the changes of --keep-every, not with the number of steps.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ranges>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

class StepSet {
 public:
  StepSet() = default;
  /// `steps` are in ascending order.
  template <std::ranges::range Steps>
  explicit StepSet(const Steps& steps) {
    for (const Step step : steps) append_step(step);
  }

  /// Ignores a `step` that is not above get_last_step().
  void append_step(Step step);
  void erase_after(Step step);
  /// Replaces the elements from the first one of `tail` on by `tail`, which is not empty.
  void replace_tail(const StepSet& tail);

  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  /// Zero if the set is empty.
  [[nodiscard]] Step get_last_step() const { return ranges_.empty() ? Step{} : Step{ranges_.back().last}; }
  /// The highest element that is not above `step`, or zero.
  [[nodiscard]] Step find_floor(Step step) const;
  /// The lowest element above `step`, or zero.
  [[nodiscard]] Step find_successor(Step step) const;
  [[nodiscard]] std::uint64_t count_steps() const;
  [[nodiscard]] bool contains(Step step) const { return step != Step{} && find_floor(step) == step; }
  /// In ascending order.
  [[nodiscard]] std::vector<Step> list_steps() const;
  /// For example "step 7", or "steps 7, 50 to 500 (every 50)".
  [[nodiscard]] std::string format_steps() const;

  friend bool operator==(const StepSet&, const StepSet&) = default;
  friend void to_json(nlohmann::json& json, const StepSet& set);
  /// Throws Error or nlohmann::json::exception.
  friend void from_json(const nlohmann::json& json, StepSet& set);
  NUDGE_FIELDS(ranges_)

 private:
  struct StridedRange {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::uint64_t stride = 1;
    friend bool operator==(const StridedRange&, const StridedRange&) = default;
    NUDGE_FIELDS(first, last, stride)
  };

  std::vector<StridedRange> ranges_;  ///< Ascending and disjoint.
};

}  // namespace nudge
