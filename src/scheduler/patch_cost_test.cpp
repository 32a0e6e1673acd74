#include "scheduler/patch_cost.h"

#include <gtest/gtest.h>

#include <ctime>

#include "base/hash.h"

namespace nudge {
namespace {

using std::chrono::milliseconds;

constexpr PatchId kPatch{7};

class CostModelTest : public ::testing::Test {
 protected:
  void begin_stage(PatchCost& target, std::size_t task_count) {
    std::vector<TaskIdentity> tasks(task_count);
    for (std::size_t index = 0; index < task_count; ++index) tasks[index].argument = index;
    model.begin_stage(target, tasks, 1000);
  }
  void run_step(PatchCost& target, const std::vector<int>& task_milliseconds, int stage_count = 1) {
    model.begin_step(kPatch, {}, target);
    for (int stage = 0; stage < stage_count; ++stage) {
      begin_stage(target, task_milliseconds.size());
      for (std::size_t index = 0; index < task_milliseconds.size(); ++index) {
        model.finish_task(kPatch, target, index, milliseconds(task_milliseconds[index]));
      }
    }
    model.finish_step(target);
    model.begin_step(kPatch, {}, target);
    begin_stage(target, task_milliseconds.size());
  }
  [[nodiscard]] double estimate_task_ms(std::size_t task_index) const {
    return 1e3 * model.estimate_stage_task_seconds(cost, task_index);
  }

  CostModel model;
  PatchCost cost;
};

TEST_F(CostModelTest, FindsManyTasksInAnyOrderWithoutQuadraticTime) {
  const auto measure_cpu_time = [&](std::size_t task_count) {
    PatchCost target;
    std::vector<TaskIdentity> tasks(task_count);
    const std::clock_t start_time = std::clock();
    begin_stage(target, task_count);
    for (std::size_t index = 0; index < task_count; ++index) tasks[index].argument = task_count - 1 - index;
    model.begin_stage(target, tasks, 1000);
    const std::clock_t cpu_time = std::clock() - start_time;
    EXPECT_EQ(target.history.size(), task_count);
    for (std::size_t index = 0; index < task_count; ++index)
      EXPECT_EQ(target.stage_tasks[index].history_index, tasks[index].argument);
    return cpu_time;
  };
  constexpr std::size_t kFactor = 256;
  std::clock_t linear_time = 0;
  for (std::size_t index = 0; index < kFactor; ++index) linear_time += measure_cpu_time(200);
  EXPECT_LT(measure_cpu_time(kFactor * 200), 32 * linear_time);
}

TEST_F(CostModelTest, DistrustsEstimatesForSomeTasksAfterAnOverrun) {
  for (int step = 0; step < 50; ++step) run_step(cost, {1, 1});
  EXPECT_FALSE(model.has_recent_overrun());
  model.finish_task(kPatch, cost, 0, milliseconds(20));
  EXPECT_TRUE(model.has_recent_overrun());
  EXPECT_NEAR(model.estimate_stage_task_seconds(cost, 1), 0.02, 1e-4);
  model.finish_step(cost);
  for (int step = 0; step < 50; ++step) run_step(cost, {20, 20});
  EXPECT_FALSE(model.has_recent_overrun());
}

TEST_F(CostModelTest, CountsTheRunsOfATaskInAStep) {
  run_step(cost, {2, 8}, 3);
  EXPECT_EQ(cost.history.at(1).estimate_run_count(), 3);
  EXPECT_EQ(cost.previous_stage_count, 3U);
}

TEST_F(CostModelTest, AppliesOneTasksJumpToTheWholePatch) {
  run_step(cost, {2, 3});
  model.finish_task(kPatch, cost, 0, milliseconds(20));
  EXPECT_NEAR(estimate_task_ms(1), 30, 0.01);
}

TEST_F(CostModelTest, BoundsAJumpByTheLongestMeasuredTask) {
  run_step(cost, {1, 20});
  model.finish_task(kPatch, cost, 0, milliseconds(15));
  EXPECT_NEAR(estimate_task_ms(1), 40, 0.01);
}

TEST_F(CostModelTest, AveragesNoiseAndFollowsAJump) {
  run_step(cost, {10});
  run_step(cost, {12});
  EXPECT_NEAR(estimate_task_ms(0), 11, 0.01);
  run_step(cost, {100});
  EXPECT_NEAR(estimate_task_ms(0), 100, 0.01);
}

TEST_F(CostModelTest, RunsProbesThenCheapPatchesThenTheLongestTask) {
  model.set_cheap_seconds_per_byte(1e-5F);
  std::array<PatchCost, 5> costs;
  run_step(costs[0], {1, 0});
  run_step(costs[1], {2, 3});
  run_step(costs[2], {20, 20});
  run_step(costs[3], {8, 3});
  run_step(costs[4], {7, 7});
  std::vector<std::uint32_t> orders;
  for (const auto& [patch_index, task_index] :
       {std::pair(0, 1), {1, 0}, {3, 1}, {2, 0}, {0, 0}, {1, 1}, {2, 1}, {3, 0}, {4, 1}}) {
    orders.push_back(model.get_task_order(kPatch, costs.at(patch_index), task_index));
  }
  EXPECT_EQ(std::ranges::adjacent_find(orders, std::greater_equal()), orders.end());
}

TEST(InheritedCostPredictorTest, UsesTheParentsCostOnlyIfItPredicts) {
  InheritedCostPredictor correlated;
  InheritedCostPredictor uncorrelated;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    const auto parent_seconds = static_cast<float>(1 + mix_bits(index) % 9);
    correlated.add_sample(parent_seconds, parent_seconds);
    uncorrelated.add_sample(parent_seconds, static_cast<float>(1 + mix_bits(~index) % 9));
  }
  EXPECT_NEAR(correlated.predict_seconds(9), 9, 0.1);
  EXPECT_NEAR(uncorrelated.predict_seconds(9), 5, 1);
}

}  // namespace
}  // namespace nudge
