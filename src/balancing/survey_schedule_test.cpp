#include "balancing/survey_schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nudge {
namespace {

struct SurveyedSteps {
  std::vector<std::uint64_t> all;
  std::vector<std::uint64_t> with_barrier;
};

/// Steps take 1 s and surveys 0.1 s. Every fifth step has spawns, after which moves gain `gain_seconds`.
SurveyedSteps run_schedule(std::uint64_t step_count, double gain_seconds) {
  SurveySchedule schedule;
  SurveyedSteps surveyed;
  for (Step step{1}, last_step{1}; step.value <= step_count;) {
    surveyed.all.push_back(step.value);
    if (step == last_step) surveyed.with_barrier.push_back(step.value);
    const Step spawn_step{step.value / 5 * 5};
    schedule.add_survey(step, {spawn_step, std::max(spawn_step, Step{5}) - 5});
    schedule.add_gain(step == spawn_step ? gain_seconds : 0);
    const SurveySchedule::Entry next = schedule.choose_next_survey(last_step, 1, 0.1, 1);
    step = last_step + next.step_count;
    last_step = step + next.overlap_step_count;
  }
  return surveyed;
}

TEST(SurveySchedule, LearnsTheRegridIntervalIfMovesPay) {
  std::vector<std::uint64_t> steps = run_schedule(40, 1).with_barrier;
  std::erase_if(steps, [](std::uint64_t step) { return step <= 10; });
  EXPECT_THAT(steps, testing::ElementsAre(15, 20, 25, 30, 35, 40));
}

TEST(SurveySchedule, SurveysRarelyAndWithoutBarriersIfMovesGainNothing) {
  const SurveyedSteps surveyed = run_schedule(1000, 0);
  EXPECT_LE(surveyed.with_barrier.back(), 10U);
  EXPECT_NEAR(static_cast<double>(surveyed.all.size()), 30, 5);
}

}  // namespace
}  // namespace nudge
