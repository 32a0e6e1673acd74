// keep_step, end_run and TimeSchedule in mesh programs.
#include <gmock/gmock.h>

#include "base/step_mark.h"
#include "mesh/testing/profiles.h"
#include "reference/reference.h"

namespace nudge::mesh {
namespace {

using testing::ElementsAre;
using testing::Pair;

class MarkedSteps : public testing::Test {
 protected:
  MarkedSteps() {
    simulation.set_initializer([](Region&) {});
    simulation.set_refinement_criterion(create_random_criterion(3));
  }

  void add_clock(TimeSchedule schedule, double dt) {
    simulation.add_control([=, this](Control& control) {
      schedule.advance_time(control, time, schedule.limit_dt(control.get_scalar(time), dt));
    });
  }

  /// Returns the step and the mark of each commit, and fills `times`.
  std::vector<std::pair<std::uint64_t, StepMark>> list_commits(std::uint64_t step_count) {
    std::vector<std::pair<std::uint64_t, StepMark>> commits;
    const auto add_commit = [&](const CommitRecord& commit, const std::vector<PatchRecord>& /*records*/) {
      commits.emplace_back(commit.step.value, find_step_mark(commit));
      times.push_back(std::vector<double>(commit.reductions.back().values).at(0));
    };
    run_reference(
        simulation,
        {.final_step = {step_count}, .commit_interval = 1000, .check_determinism = true, .on_step = add_commit});
    return commits;
  }

  Simulation<2> simulation{{.root_patches = {3, 2}, .patch_cells = 4, .max_level = 2, .regrid_interval = 1}};
  Field state = simulation.add_field("state", {.halo_width = 1});
  Scalar time = simulation.add_scalar("time");
  std::vector<double> times;
};

TEST_F(MarkedSteps, ScheduleShortensTheStepsBeforeItsEvents) {
  add_clock({.stop_time = 2.5, .output_interval = 1}, 0.3);
  EXPECT_THAT(list_commits(100),
              ElementsAre(Pair(4, StepMark::kKeep), Pair(8, StepMark::kKeep), Pair(10, StepMark::kEnd)));
  EXPECT_THAT(times, ElementsAre(1, 2, 2.5));
}

TEST_F(MarkedSteps, RoundingLeavesNoTinyStep) {
  // Ten additions of 0.03 are below 0.3, and 3 * 0.3 is below 0.9.
  add_clock({.stop_time = 0.9, .output_interval = 0.3}, 0.03);
  EXPECT_THAT(list_commits(100),
              ElementsAre(Pair(10, StepMark::kKeep), Pair(20, StepMark::kKeep), Pair(30, StepMark::kEnd)));
  EXPECT_EQ(times.back(), 0.9);
}

TEST_F(MarkedSteps, ScheduleRefusesATimestepThatPassesAnEvent) {
  simulation.add_control(
      [this](Control& control) { TimeSchedule{.output_interval = 1}.advance_time(control, time, 0.3); });
  EXPECT_THAT([this] { return list_commits(4); }, testing::ThrowsMessage<Error>(testing::HasSubstr("limit_dt")));
}

TEST(TimeSchedule, ReachesEachEventOnceWithoutATinyStep) {
  struct Case {
    double start_time, output_interval, dt;
    std::size_t event_count;
    std::uint64_t steps_per_event;
  };
  for (const Case& input :
       {Case{0, 1e-4, 1e-8, 2, 10000}, Case{32, 0.5, 1e-3, 8, 500}, Case{3, 1e-7, 3e-8, 20, 4},
        Case{0.3, 0.1, 0.01, 9, 10}, Case{-0.3, 0.1, 0.01, 6, 10}, Case{1e6, 1e-3, 1e-5, 20, 100}}) {
    SCOPED_TRACE(input.start_time);
    const TimeSchedule schedule{input.start_time + static_cast<double>(input.event_count) * input.output_interval,
                                input.output_interval};
    Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 2});
    const Scalar time = simulation.add_scalar("time", input.start_time);
    simulation.set_initializer([](Region&) {});
    simulation.add_control([&](Control& control) {
      schedule.advance_time(control, time, schedule.limit_dt(control.get_scalar(time), input.dt));
    });
    std::vector<std::uint64_t> steps;
    const auto add_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& /*records*/) {
      steps.push_back(commit.step.value);
    };
    run_reference(simulation, {.final_step = {30000}, .commit_interval = 30000, .on_step = add_step});
    ASSERT_EQ(steps.size(), input.event_count);
    for (std::size_t index = 0; index < steps.size(); ++index)
      EXPECT_EQ(steps[index], (index + 1) * input.steps_per_event);
  }
}

TEST_F(MarkedSteps, StepCountStillEndsTheRun) {
  add_clock({.stop_time = 10}, 1);
  EXPECT_THAT(list_commits(3), ElementsAre(Pair(3, StepMark::kNone)));
}

TEST_F(MarkedSteps, RejectedAttemptLeavesNoMark) {
  simulation.add_control([](Control& control) {
    if (control.get_step().value == 2) control.keep_step();
  });
  const auto end_in_first_attempt = [](Control& control) {
    if (control.get_attempt() == 0) control.end_run();
  };
  simulation.add_retry([&] { simulation.add_control(end_in_first_attempt); },
                       [](Control& control) { return control.get_step().value < 4 && control.get_attempt() == 0; });
  EXPECT_THAT(list_commits(100), ElementsAre(Pair(2, StepMark::kKeep), Pair(4, StepMark::kEnd)));
}

}  // namespace
}  // namespace nudge::mesh
