#include "consensus/marked_steps.h"

#include <gtest/gtest.h>

#include <ctime>

#include "base/hash.h"
#include "base/step_mark.h"

namespace nudge {
namespace {

/// Marks about half of the steps from `first_step` to `last_step`, and returns them.
std::vector<Step> record_irregular_marks(Step first_step, Step last_step, Variables& variables) {
  std::vector<Step> steps;
  for (Step step = first_step; step <= last_step; step = step + 1) {
    if (mix_bits(step.value) % 2 == 0) continue;
    CommitRecord commit{.step = step};
    commit.reductions.push_back({.key = {step, kKeepStepRound}});
    record_step_mark(commit, variables);
    steps.push_back(step);
  }
  return steps;
}

TEST(MarkedSteps, AppendedMarksEqualThoseThatAreSetAtOnce) {
  Variables variables;
  std::vector<Step> steps;
  for (Step step{1}; step < Step{300}; step = step + 1 + step.value % 3) {
    const Variables former_variables = variables;
    const StepSet former_steps(steps);
    std::ranges::copy(record_irregular_marks(step, step + step.value % 3, variables), std::back_inserter(steps));
    Variables expected;
    add_marked_steps(steps, expected);
    ASSERT_EQ(variables, expected);
    // The parser remembers its last text, which may be newer or older.
    ASSERT_EQ(parse_marked_steps(variables), StepSet(steps));
    ASSERT_EQ(parse_marked_steps(former_variables), former_steps);
  }
}

TEST(MarkedSteps, ReplayTimeIsNotQuadraticInTheMarks) {
  const auto measure_cpu_time = [](std::uint64_t step_count) {
    Variables variables;
    const std::clock_t start_time = std::clock();
    record_irregular_marks({1}, {step_count}, variables);
    return std::clock() - start_time;
  };
  constexpr std::uint64_t kFactor = 128;
  std::clock_t linear_time = 0;
  for (std::uint64_t index = 0; index < kFactor; ++index) linear_time += measure_cpu_time(50);
  EXPECT_LT(measure_cpu_time(kFactor * 50), 8 * linear_time);
}

}  // namespace
}  // namespace nudge
