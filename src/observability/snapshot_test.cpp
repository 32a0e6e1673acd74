#include "observability/snapshot.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr std::size_t kCauseCount = 7;

/// Two workers that compute 50% of the time and wait 30% for halos, from `first_second` to `last_second`.
NodeTimeline record_timeline(const std::string& name, std::int64_t first_second, std::int64_t last_second) {
  TimelineRecorder recorder;
  for (std::int64_t second = 0; first_second + second <= last_second; ++second) {
    const auto count = static_cast<std::uint64_t>(second);
    recorder.add_reading({.time = (first_second + second) * 1s,
                          .task_cpu_time = second * 1000ms,
                          .idle_times = {.halo_wait = second * 600ms},
                          .migrations = 3 * count,
                          .computed_step = Step{count + 2},
                          .committed_step = Step{count},
                          .tasks_lent = 5 * count});
  }
  return {name, 2, recorder.list_readings()};
}

std::string decode_cells(const Json& window) {
  std::string cells;
  EXPECT_TRUE(absl::Base64Unescape(window["cells"].get<std::string>(), &cells));
  return cells;
}

TEST(DashboardTest, ShowsTheRecomputedStepAndForecastsWithoutItsGap) {
  DashboardSnapshot snapshot{.timelines = {record_timeline("n0", 0, 100)}};
  snapshot.cluster.status = {.state = RunState::kRunning, .committed_step = {100}, .recomputed_step = Step{40}};
  RunTotals& totals = snapshot.cluster.totals;
  totals.step_count = 100;
  totals.wall_time = 1099s;
  totals.commit_gap_counts = {{1s, 99}, {1000s, 1}};
  const Json data = build_dashboard_data(snapshot);
  EXPECT_EQ(data["computed_step"], 40);
  EXPECT_NEAR(data["forecast_steps_per_hour"].get<double>(), 3600, 360);
}

TEST(DashboardTest, KeepsThirtyDaysInBoundedMemoryWithoutLosingTime) {
  constexpr std::int64_t kSecondCount = 30 * 86400;
  const NodeTimeline timeline = record_timeline("n0", 0, kSecondCount);
  EXPECT_LE(timeline.readings.size(), TimelineRecorder::kRecentCount + TimelineRecorder::kMaxHistoryCount);
  for (std::size_t index = 1; index < timeline.readings.size(); ++index) {
    const Duration gap = timeline.readings[index].time - timeline.readings[index - 1].time;
    EXPECT_TRUE(gap > 0s && gap <= kSecondCount * 1s / 100) << index;
  }
  const Json windows = build_dashboard_data({.timelines = {timeline}})["windows"];
  ASSERT_EQ(windows.size(), 2);
  EXPECT_EQ(windows[0]["end_s"], kSecondCount);
  EXPECT_EQ(windows[1]["columns"].size(), 60);
  EXPECT_EQ(windows[1]["columns"].back()["committed_step"], kSecondCount);
  EXPECT_EQ(windows[1]["columns"].back()["computed_step"], kSecondCount + 2);
  for (const Json& window : windows) {
    for (const Json& column : window["columns"]) {
      EXPECT_NEAR(column["lost_fractions"].front().get<double>(), 0.3, 1e-9);
      EXPECT_NEAR(column["lost_fractions"].back().get<double>(), 0.2, 1e-9);
      EXPECT_NEAR(column["migrations_per_s"].get<double>(), 3, 1e-9);
      EXPECT_NEAR(column["lent_tasks_per_s"].get<double>(), 5, 1e-9);
    }
  }
}

TEST(DashboardTest, MarksTheTimeBeforeANodeJoinedAsAbsent) {
  const Json data = build_dashboard_data({.timelines = {record_timeline("n10", 3, 4), record_timeline("n9", 0, 4)}});
  EXPECT_EQ(data["node_names"], Json::array({"n9", "n10"}));
  const std::string present{110, 50, 50, 50, 50, 50, 90};
  EXPECT_EQ(decode_cells(data["windows"][0]),
            present + present + present + present + std::string(3 * kCauseCount, '\xff') + present);
}

TEST(DashboardTest, KeepsAFreezeAndARestartAfterTheReadingsAreThinned) {
  TimelineRecorder recorder;
  for (std::int64_t second = 0; second <= 10'000; ++second) {
    if (second > 100 && second < 110) continue;
    if (second == 201) recorder.begin_incarnation();
    recorder.add_reading({.time = second * 1s, .task_cpu_time = (second > 200 ? second - 201 : second) * 1s});
  }
  EXPECT_EQ(recorder.list_readings().back().absent_time, 11s);
  EXPECT_EQ(recorder.list_readings().back().task_cpu_time, 10'000s - 11s);
}

TEST(DashboardTest, DividesTheLostTimeByASampleOfThePresentWorkers) {
  // 2 of 4 workers leave after 50 of 100 s. The counters cover half of the 300 s of the present ones.
  RunTotals totals{.wall_time = 100s, .worker_count = 4, .step_count = 1, .work = {.task_cpu_time = 160s}};
  totals.members = {.elapsed_time = 100s, .worker_time_s = 300};
  totals.usage = {.counters = {.task_cpu_time = 90s, .idle_times = {.halo_wait = 30s}},
                  .process_cpu_time = 110s,
                  .replication_cpu_time = 4s,
                  .sampled_worker_time = 150s};
  const Json fractions = build_dashboard_data({.cluster = {.totals = totals}})["lost_time"];
  std::map<std::string, double> expected{{"absent", 0.25},      {"halo", 0.15},    {"repeated_tasks", 0.05},
                                         {"replication", 0.02}, {"runtime", 0.08}, {"off_cpu", 0.05}};
  ASSERT_EQ(fractions.size(), 11);
  for (const auto& [cause, fraction] : fractions.items())
    EXPECT_NEAR(fraction.get<double>(), expected[cause], 1e-9) << cause;
}

TEST(DashboardTest, HasNoWindowWithoutTwoReadings) {
  EXPECT_TRUE(build_dashboard_data({.timelines = {{"n0"}, record_timeline("n1", 0, 0)}})["windows"].empty());
}

TEST(DashboardTest, NamesCannotEndTheScriptElement) {
  const std::string page = format_dashboard_page(build_dashboard_data({.timelines = {{"</script><b>\xff"}}}));
  EXPECT_THAT(page, Not(HasSubstr("<b>")));
  EXPECT_THAT(page, HasSubstr("\\u003c/script>\\u003cb>"));
}

/// n0 has 2 workers and n1 has 6. n1 is killed after 50 of 100 s, which pauses the run for 20 s.
Json build_data_after_loss() {
  const Member survivor{.id = NodeId{1}, .name = "n0", .worker_count = 2};
  const View first_view(Epoch{1}, Step{}, {survivor, {.id = NodeId{2}, .name = "n1", .worker_count = 6}});
  RunTotals totals{.wall_time = 100s, .worker_count = 8, .step_count = 1, .work = {.task_cpu_time = 100s}};
  MemberHistory& members = totals.members;
  members.add_view(nullptr, first_view);
  members.add_time(50s, false);
  members.set_pause_reason("Unreachable: n1.");
  members.add_time(20s, true);
  members.add_view(&first_view, View(Epoch{2}, Step{}, {survivor}), 50s);
  members.set_pause_reason("");
  members.add_time(30s, false);
  return build_dashboard_data(
      {.cluster = {.totals = totals}, .timelines = {record_timeline("n0", 0, 100)}, .end_time = 100s});
}

TEST(DashboardTest, KilledNodeIsAbsentOnlyAfterItsLoss) {
  const Json fractions = build_data_after_loss()["windows"][0]["node_fractions"];
  EXPECT_NEAR(fractions[0][0].get<double>(), 0.3, 1e-9);
  EXPECT_EQ(fractions[1], Json::array({0, 0, 0, 0, 0, 0.5, 0}));
}

TEST(DashboardTest, ChartAndLegendAgreeOnTheAbsentWorkersAfterAPause) {
  const Json data = build_data_after_loss();
  EXPECT_NEAR(data["lost_time"]["absent"].get<double>(), 0.375, 1e-9);
  EXPECT_NEAR(data["lost_time"]["recovery"].get<double>(), 0.05, 1e-9);
  EXPECT_NEAR(data["windows"][0]["lost_fractions"][5].get<double>(), 0.375, 1e-9);
}

TEST(DashboardTest, FrozenMembersAreAbsentInTheChart) {
  RunTotals totals{.wall_time = 30s, .worker_count = 4};
  totals.members.add_view(nullptr, View(Epoch{1}, Step{},
                                        {{.id = NodeId{1}, .name = "n0", .worker_count = 2},
                                         {.id = NodeId{2}, .name = "n1", .worker_count = 2}}));
  totals.members.add_time(30s, false);
  TimelineRecorder frozen;
  for (int second = 0; second <= 30; ++second) {
    if (second <= 10 || second >= 22) frozen.add_reading({.time = second * 1s});
  }
  const Json data =
      build_dashboard_data({.cluster = {.totals = totals},
                            .timelines = {record_timeline("n0", 0, 30), {"n1", 2, frozen.list_readings()}},
                            .end_time = 30s});
  const Json& fractions = data["windows"][0]["lost_fractions"];
  EXPECT_NEAR(fractions[0].get<double>(), 0.15, 1e-9);
  EXPECT_NEAR(fractions[5].get<double>(), 0.2, 1e-9);
}

TEST(DashboardTest, ListsTheStartAndEndOfAPause) {
  EXPECT_EQ(build_data_after_loss()["pause_events"],
            Json::parse(R"([{"time_s": 50.0, "reason": "Unreachable: n1."}, {"time_s": 70.0, "reason": ""}])"));
}

}  // namespace
}  // namespace nudge
