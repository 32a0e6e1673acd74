#include "stencil/application.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "stencil/random_workload.h"
#include "stencil/testing/reference_run.h"

namespace nudge::stencil {
namespace {

using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

constexpr std::uint64_t kRootPatchCount = 25;
constexpr std::uint64_t kStepCount = 8;
/// Patches times steps times the boundary and the interior task.
constexpr std::uint64_t kTasksPerStage = kRootPatchCount * kStepCount * 2;

Workload create_fixed_workload() {
  return {.mesh = {.patches_per_node = kRootPatchCount, .patch_cells = 6, .fields = 2}, .steps = {.count = kStepCount}};
}

Workload create_refining_workload() {
  Workload workload = create_fixed_workload();
  workload.payload = {.patch_fraction = 0.2, .size_kib = 3, .modified_kib = 1};
  workload.flares = {{.area_fraction = 0.2, .count = 1, .refine_levels = 1, .speed = 0.5, .lifetime_steps = 6}};
  return workload;
}

ReferenceRun run_workload(const Workload& workload, double cost_scale = 0, const ReferenceOptions& options = {}) {
  return collect_reference_run(*create_application(workload, 1, cost_scale), options);
}

std::uint64_t count_tasks(const StepSettings& steps) {
  Workload workload = create_fixed_workload();
  workload.steps = steps;
  return run_workload(workload).task_count;
}

TEST(ApplicationTest, EveryOutputKeyChangesTheDigestAndTheConfiguration) {
  const std::map<std::string, std::function<void(Workload&)>> edits{
      {"seed", [](Workload& w) { w.seed = 1; }},
      {"dimensions", [](Workload& w) { w.mesh.dimensions = 3; }},
      {"patches_per_node", [](Workload& w) { w.mesh.patches_per_node = 36; }},
      {"patch_cells", [](Workload& w) { w.mesh.patch_cells = 10; }},
      {"fields", [](Workload& w) { w.mesh.fields = 1; }},
      {"halo_width", [](Workload& w) { w.mesh.halo_width = 3; }},
      {"regrid_interval", [](Workload& w) { w.mesh.regrid_interval = 3; }},
      {"stages", [](Workload& w) { w.steps.stages = 2; }},
      {"lagged", [](Workload& w) { w.steps.dt_reduction = DtReduction::kLagged; }},
      {"none", [](Workload& w) { w.steps.dt_reduction = DtReduction::kNone; }},
      {"solver_iterations",
       [](Workload& w) {
         w.steps.solver_iterations = {0, 2};
       }},
      {"retry_probability", [](Workload& w) { w.steps.retry_probability = 0.5; }},
      {"patch_fraction", [](Workload& w) { w.payload.patch_fraction = 0.4; }},
      {"size_kib", [](Workload& w) { w.payload.size_kib = 4; }},
      {"modified_kib", [](Workload& w) { w.payload.modified_kib = 2; }},
      {"area_fraction", [](Workload& w) { w.flares[0].area_fraction = 0.5; }},
      {"count", [](Workload& w) { w.flares[0].count = 2; }},
      {"refine_levels", [](Workload& w) { w.flares[0].refine_levels = 2; }},
      {"speed", [](Workload& w) { w.flares[0].speed = 0; }},
      {"start_step", [](Workload& w) { w.flares[0].start_step = 3; }},
      {"ramp_steps", [](Workload& w) { w.flares[0].ramp_steps = 3; }},
      {"lifetime_steps", [](Workload& w) { w.flares[0].lifetime_steps = 3; }}};
  const Workload original = create_refining_workload();
  const Hash128 original_digest = run_workload(original).digests.back();
  for (const auto& [name, edit] : edits) {
    Workload workload = original;
    edit(workload);
    EXPECT_NE(run_workload(workload).digests.back(), original_digest) << name;
    EXPECT_NE(create_application(workload, 1)->get_configuration(),
              create_application(original, 1)->get_configuration());
  }
}

TEST(ApplicationTest, CostsDoNotChangeTheOutput) {
  Workload workload = create_refining_workload();
  const std::vector<Hash128> expected = run_workload(workload).digests;
  EXPECT_EQ(run_workload(workload, 0.01).digests, expected);
  workload.cost = {.min_ms = 0.001, .max_ms = 0.01, .spike_probability = 0.1, .jitter = 1, .limit_ms = 0.1};
  workload.flares[0].cost_factor = 5;
  EXPECT_EQ(run_workload(workload, 1).digests, expected);
}

TEST(ApplicationTest, StepCountAndCostScaleAreNotPartOfTheConfiguration) {
  Workload workload = create_fixed_workload();
  const auto expected = create_application(workload, 1)->get_configuration();
  EXPECT_NE(create_application(workload, 2)->get_configuration(), expected);
  workload.steps.count = 1000;
  EXPECT_EQ(create_application(workload, 1, 0)->get_configuration(), expected);
}

TEST(ApplicationTest, StepKeysSetTheTaskCount) {
  EXPECT_EQ(count_tasks({.count = kStepCount}), kTasksPerStage);
  EXPECT_EQ(count_tasks({.count = kStepCount, .stages = 3}), 3 * kTasksPerStage);
  EXPECT_EQ(count_tasks({.count = kStepCount, .interior_tasks = 0}), kTasksPerStage / 2);
  EXPECT_EQ(count_tasks({.count = kStepCount, .interior_tasks = 49}), 25 * kTasksPerStage);
  EXPECT_EQ(count_tasks({.count = kStepCount, .solver_iterations = {2, 2}}), 3 * kTasksPerStage);
  EXPECT_EQ(count_tasks({.count = kStepCount, .retry_probability = 1}), 4 * kTasksPerStage);
  EXPECT_EQ(count_tasks({.count = kStepCount, .solver_iterations = {1, 1}, .retry_probability = 1}),
            8 * kTasksPerStage);
}

TEST(ApplicationTest, SolverIterationsAndRetriesHaveTheirExpectedMeans) {
  const auto count_stages_per_step = [](const StepSettings& steps) {
    return static_cast<double>(count_tasks(steps)) / static_cast<double>(2 * kRootPatchCount * steps.count);
  };
  EXPECT_NEAR(count_stages_per_step({.count = 200, .solver_iterations = {0, 2}}), 2, 0.2);
  EXPECT_NEAR(count_stages_per_step({.count = 200, .solver_iterations = {1, 4}}), 3.5, 0.25);
  EXPECT_NEAR(count_stages_per_step({.count = 200, .retry_probability = 0.5}), 1.875, 0.25);
}

TEST(ApplicationTest, FlareRefinesOneLevelPerRegridAndCoarsensAfterwards) {
  Workload workload = create_fixed_workload();
  workload.mesh.patches_per_node = 1;
  workload.mesh.regrid_interval = 2;
  workload.flares = {{.area_fraction = 1, .count = 1, .refine_levels = 2, .ramp_steps = 1}};
  const std::vector<CommitRecord> commits = run_workload(workload).commits;
  EXPECT_EQ(commits[0].patch_count, 1);
  EXPECT_EQ(commits[2].patch_count, 4);
  EXPECT_THAT(commits[4].patch_count, AllOf(Ge(13), Le(16)));

  workload = create_refining_workload();
  workload.steps.count = 60;
  for (const CommitRecord& commit : run_workload(workload).commits)
    EXPECT_THAT(commit.patch_count, AllOf(Ge(25), Le(64)));
}

TEST(ApplicationTest, PayloadsSurviveRefinementAndCoarsening) {
  Workload workload = create_refining_workload();
  workload.steps.count = 30;
  std::ptrdiff_t payload_count = 0;
  for (const PatchRecord& record : run_workload(workload).final_records) {
    payload_count += std::ranges::count(record.block_sizes, 3 * 1024);
  }
  EXPECT_EQ(payload_count, 5);
}

class RandomWorkloadTest : public testing::TestWithParam<int> {};

TEST_P(RandomWorkloadTest, IsDeterministic) {
  const Workload workload = generate_workload(GetParam());
  SCOPED_TRACE(format_workload(workload));
  const ReferenceRun run = run_workload(workload, 0, {.check_determinism = true});
  EXPECT_EQ(std::ssize(run.digests), workload.steps.count);
  EXPECT_EQ(run_workload(workload, 0, {.thread_count = 2}).digests, run.digests);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWorkloadTest, testing::Range(0, 60));

TEST(ApplicationTest, PublicWorkloadsRun) {
  int workload_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(NUDGE_WORKLOAD_DIRECTORY)) {
    Workload workload = load_workload(entry.path());
    workload.steps.count = 2;
    const ReferenceRun run = run_workload(workload);
    EXPECT_NE(run.digests.at(0), run.digests.at(1)) << entry.path();
    ++workload_count;
  }
  EXPECT_GE(workload_count, 6);
}

}  // namespace
}  // namespace nudge::stencil
