#include "storage/disk_forecast.h"
#include "storage/testing/matchers.h"
#include "storage/testing/storage_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::uint64_t> list_saved_steps(const RunSettings& settings, const Variables& variables, Step committed) {
  const Retention retention(settings, variables, committed);
  std::vector<std::uint64_t> steps;
  for (Step step{1}; step <= committed; step = step + 1) {
    if (is_commit_step(step, settings.commit_interval, committed) && retention.is_saved(step))
      steps.push_back(step.value);
  }
  return steps;
}

TEST(Retention, SelectsStepsByRule) {
  EXPECT_THAT(list_saved_steps({}, {}, {3}), ElementsAre(1, 2, 3));
  EXPECT_THAT(list_saved_steps({.keep_last = 2}, {}, {10}), ElementsAre(9, 10));
  EXPECT_THAT(list_saved_steps({.keep_every = 4}, {}, {10}), ElementsAre(4, 8, 10));
  EXPECT_THAT(list_saved_steps({.commit_interval = 4, .keep_last = 2}, {}, {10}), ElementsAre(8, 10));
  EXPECT_THAT(list_saved_steps({.keep_last = 1}, {{"consumer/plot", "7"}}, {10}), ElementsAre(8, 9, 10));
}

TEST(Retention, LaterSettingsNeitherDropNorRestoreEarlierSteps) {
  const Retention first({.keep_last = 1, .keep_every = 4}, {}, {10});
  EXPECT_FALSE(first.is_deletable({1}));
  const Variables variables{{kRetentionVariable.key, format_retention_state(first.get_target_state())}};
  EXPECT_TRUE(Retention({}, variables, {10}).is_deletable({1}));
  EXPECT_THAT(list_saved_steps({}, variables, {12}), ElementsAre(4, 8, 10, 11, 12));
  EXPECT_THAT(list_saved_steps({.keep_every = 5}, variables, {16}), ElementsAre(4, 8, 10, 15, 16));
}

/// The variables of a run that has logged its retention state at `step`, and is then resumed with `settings`.
Variables change_settings(const RunSettings& former, const RunSettings& settings, Step step, Variables variables = {}) {
  variables[kRetentionVariable.key] = format_retention_state(Retention(former, variables, step).get_target_state());
  preserve_kept_steps(former, settings, step, variables);
  return variables;
}

TEST(Retention, NewKeepEveryPreservesStepsAfterHorizon) {
  constexpr RunSettings kSecond{.keep_last = 2, .keep_every = 200};
  const Variables variables = change_settings({.keep_last = 2, .keep_every = 50}, kSecond, {150});
  EXPECT_THAT(list_saved_steps(kSecond, variables, {400}), ElementsAre(50, 100, 150, 200, 399, 400));
  constexpr RunSettings kThird{.keep_last = 2};
  EXPECT_THAT(list_saved_steps(kThird, change_settings(kSecond, kThird, {400}, variables), {700}),
              ElementsAre(50, 100, 150, 200, 400, 699, 700));
}

TEST(Retention, SmallerKeepLastPreservesFormerWindow) {
  constexpr RunSettings kSettings{.keep_last = 2};
  const auto list_after = [&](const RunSettings& former) {
    return list_saved_steps(kSettings, change_settings(former, kSettings, {5}), {20});
  };
  EXPECT_THAT(list_after({}), ElementsAre(1, 2, 3, 4, 5, 19, 20));
  EXPECT_THAT(list_after({.keep_last = 3}), ElementsAre(3, 4, 5, 19, 20));
  EXPECT_THAT(list_after({.keep_last = 2}), ElementsAre(19, 20));
  EXPECT_THAT(list_after({.keep_last = 1}), ElementsAre(19, 20));
}

TEST(Retention, KeepLastCountsCommitsAcrossCommitIntervals) {
  for (std::uint64_t keep_last = 1; keep_last < 12; ++keep_last) {
    RunSettings settings{.keep_last = keep_last};
    Variables variables;
    std::vector<Step> commits{Step{}};
    for (const std::uint64_t interval : {10, 1, 7, 3, 50, 2}) {
      const RunSettings former = settings;
      settings = {commits.back() + 25, interval, keep_last};
      variables = change_settings(former, settings, commits.back(), variables);
      for (Step step = commits.back() + 1; step <= settings.final_step; step = step + 1) {
        if (!is_commit_step(step, interval, settings.final_step)) continue;
        commits.push_back(step);
        const Step expected = commits.size() > keep_last ? commits[commits.size() - keep_last - 1] : Step{};
        ASSERT_EQ(compute_horizon(settings, variables, step), expected) << "at step " << step.value;
      }
    }
  }
}

TEST(Retention, PruneRulesOverrideKeptSteps) {
  constexpr RunSettings kSettings{.keep_last = 1, .keep_every = 4};
  Variables variables = change_settings({}, kSettings, {6});
  variables[kPruneVariables.prefix + format_prune_rule({{9}, 2})] = "true";
  EXPECT_THAT(list_saved_steps(kSettings, variables, {13}), ElementsAre(2, 4, 6, 8, 12, 13));
  variables[kPruneVariables.prefix + format_prune_rule({{4}, 0})] = "true";
  EXPECT_THAT(list_saved_steps(kSettings, variables, {13}), ElementsAre(6, 8, 12, 13));
}

TEST(Retention, DiskUseStaysFlatWhenOneChunkChangesPerStep) {
  constexpr PatchLayout kLayout{.patch_count = 1, .static_chunk_count = 16};
  StorageCluster cluster(3, kLayout, {.keep_last = 2});
  std::uint64_t max_used_bytes = 0;
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(cluster.commit_steps(10));
    max_used_bytes = std::max(max_used_bytes, cluster.count_used_bytes());
  }
  EXPECT_LT(max_used_bytes, 3 * 9 * kLayout.static_chunk_count * kChunkSizeBytes);
  EXPECT_EQ(cluster.verify_step({999}).min_copies, 3);
  EXPECT_THAT([&] { return cluster.export_from_cluster({998}, 1); }, throws_error_with("dropped by retention"));
}

TEST(Retention, KeepsOnlyBytesOfPeriodicSteps) {
  StorageCluster cluster(4, {.patch_count = 4, .static_chunk_count = 3}, {.keep_last = 1, .keep_every = 100});
  ASSERT_TRUE(cluster.commit_steps(330));
  cluster.get_simulator().run_for(2s);
  for (const Step step : {Step{100}, Step{200}, Step{300}, Step{330}}) {
    EXPECT_EQ(cluster.verify_step(step).min_copies, 3);
    EXPECT_EQ(cluster.export_from_cluster(step, 0), cluster.get_expected_export(step));
  }
  for (const Step step : {Step{99}, Step{101}, Step{201}}) EXPECT_EQ(cluster.verify_step(step).min_copies, 0);
}

TEST(Retention, WaitsForConsumer) {
  StorageCluster cluster(3, {}, {.keep_last = 1});
  cluster.update_log([](SharedLog& log) { log.variables["consumer/plot"] = "0"; });
  ASSERT_TRUE(cluster.commit_steps(200));
  EXPECT_EQ(cluster.export_from_cluster({1}, 0), cluster.get_expected_export({1}));

  cluster.update_log([](SharedLog& log) { log.variables["consumer/plot"] = "150"; });
  cluster.get_simulator().run_for(2s);
  EXPECT_EQ(cluster.verify_step({1}).min_copies, 0);
  EXPECT_EQ(cluster.export_from_cluster({151}, 0), cluster.get_expected_export({151}));
}

TEST(DiskForecast, NamesStepAndOption) {
  const DiskUsage usage{{10}, 1'000'000'000, 1e6, 2e6, 36s};
  const auto forecast = [&](const RunSettings& settings) { return forecast_full_disk(usage, settings).value_or(""); };
  EXPECT_EQ(forecast({.final_step = {1000}}), "");
  EXPECT_THAT(forecast({.final_step = {5000}}),
              testing::AllOf(HasSubstr("step 1010 of 5000, in about 10.0 h"), HasSubstr("Set --keep-last")));
  EXPECT_EQ(forecast({.final_step = {50000}, .keep_last = 2}), "");
  EXPECT_THAT(forecast({.final_step = {50000}, .keep_last = 2000}), HasSubstr("Lower --keep-last"));
  EXPECT_THAT(forecast({.final_step = {50000}, .keep_every = 10}),
              testing::AllOf(HasSubstr("step 5010"), HasSubstr("Set --archive")));
}

TEST(DiskForecast, CountsTheStepsThatTheProgramKeeps) {
  DiskUsage usage{.step = {10},
                  .free_bytes = 1'000'000'000,
                  .written_bytes_per_step = 1e6,
                  .state_bytes = 2e6,
                  .marked_fraction = 0.1};
  const RunSettings settings{.final_step = {50000}, .keep_last = 2};
  EXPECT_THAT(forecast_full_disk(usage, settings).value_or(""),
              testing::AllOf(HasSubstr("step 5010"), HasSubstr("keep fewer steps")));
  usage.has_archive = true;
  EXPECT_EQ(forecast_full_disk(usage, settings), std::nullopt);
}

TEST(DiskForecast, IncludesTheOverlapOfTwoSegments) {
  const DiskUsage usage{{10}, 1'000'000'000, 1e6, 9e8, 36s};
  EXPECT_THAT(forecast_full_disk(usage, {.final_step = {5000}, .keep_last = 1}).value_or(""), HasSubstr("Add nodes"));
  EXPECT_EQ(forecast_full_disk(usage, {.final_step = {500}, .keep_last = 1}), std::nullopt);
}

}  // namespace
}  // namespace nudge
