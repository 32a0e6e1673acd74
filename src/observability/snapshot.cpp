#include "observability/snapshot.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "client/operations.h"
#include "observability/page_template.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecentWindow = 60s;
constexpr Duration kMinColumnWidth = 1s;
constexpr std::int64_t kMaxColumnCount = 100;
/// The wait causes, then overhead.
constexpr std::size_t kCauseCount = kWaitCauses<Duration>.size() + 1;
/// A heat map cell has one byte per cause: kCellOffset + kCellScale times its share of the worker time. Overhead can be
/// negative, because a task is counted when it ends. The page clamps it after averaging, which avoids a bias.
constexpr double kCellScale = 200;
constexpr double kCellOffset = 50;
constexpr char kAbsentCell = '\xff';

/// What some nodes did during an interval.
struct IntervalUsage {
  double worker_time_s = 0;
  std::array<double, kCauseCount> lost_times_s{};
  double migration_count = 0;
  Step computed_step;
  Step committed_step;

  IntervalUsage& operator+=(const IntervalUsage& other) {
    worker_time_s += other.worker_time_s;
    for (std::size_t cause = 0; cause < kCauseCount; ++cause) lost_times_s[cause] += other.lost_times_s[cause];
    migration_count += other.migration_count;
    computed_step = std::max(computed_step, other.computed_step);
    committed_step = std::max(committed_step, other.committed_step);
    return *this;
  }
  [[nodiscard]] double compute_fraction(std::size_t cause) const {
    return worker_time_s > 0 ? std::clamp(lost_times_s[cause] / worker_time_s, -kCellOffset / kCellScale, 1.0) : 0;
  }
  [[nodiscard]] Json list_fractions() const {
    Json fractions = Json::array();
    for (std::size_t cause = 0; cause < kCauseCount; ++cause)
      fractions.push_back(std::max(0.0, compute_fraction(cause)));
    return fractions;
  }
};

/// The part `share` of what happened between two consecutive readings.
IntervalUsage compute_usage(const CounterReading& earlier, const CounterReading& later, std::uint32_t worker_count,
                            double share) {
  IntervalUsage usage{.worker_time_s = share * worker_count * to_seconds(later.time - earlier.time),
                      .migration_count = share * static_cast<double>(later.migrations - earlier.migrations)};
  usage.lost_times_s.back() = usage.worker_time_s - share * to_seconds(later.task_cpu_time - earlier.task_cpu_time);
  for (std::size_t cause = 0; cause < kWaitCauses<Duration>.size(); ++cause) {
    const auto field = kWaitCauses<Duration>[cause].second;
    usage.lost_times_s[cause] = share * to_seconds(later.idle_times.*field - earlier.idle_times.*field);
    usage.lost_times_s.back() -= usage.lost_times_s[cause];
  }
  return usage;
}

/// Assumes constant rates between readings.
IntervalUsage measure_interval(const NodeTimeline& timeline, Duration begin, Duration end) {
  IntervalUsage usage;
  const std::vector<CounterReading>& readings = timeline.readings;
  if (readings.empty()) return usage;
  auto later = std::ranges::upper_bound(readings.begin() + 1, readings.end(), begin, {}, &CounterReading::time);
  for (; later != readings.end() && later[-1].time < end; ++later) {
    const Duration overlap = std::min(end, later->time) - std::max(begin, later[-1].time);
    const Duration span = later->time - later[-1].time;
    const double share = span > Duration::zero() ? to_seconds(overlap) / to_seconds(span) : 1;
    usage += compute_usage(later[-1], *later, timeline.worker_count, share);
    const CounterReading& nearest = later->time - end < end - later[-1].time ? *later : later[-1];
    usage.computed_step = nearest.computed_step;
    usage.committed_step = nearest.committed_step;
  }
  return usage;
}

/// `origin` is the start of the whole timeline.
Json build_window(const std::vector<const NodeTimeline*>& timelines, Duration origin, Duration begin, Duration end) {
  const std::int64_t column_count = std::clamp<std::int64_t>((end - begin) / kMinColumnWidth, 1, kMaxColumnCount);
  const Duration width = (end - begin) / column_count;
  std::vector<IntervalUsage> columns(column_count);
  std::string cells;
  for (const NodeTimeline* timeline : timelines) {
    for (std::int64_t index = 0; index < column_count; ++index) {
      const IntervalUsage usage = measure_interval(*timeline, begin + index * width, begin + (index + 1) * width);
      columns[index] += usage;
      for (std::size_t cause = 0; cause < kCauseCount; ++cause) {
        const auto level = static_cast<char>(std::lround(kCellOffset + kCellScale * usage.compute_fraction(cause)));
        cells.push_back(usage.worker_time_s > 0 ? level : kAbsentCell);
      }
    }
  }
  IntervalUsage total;
  Json column_list = Json::array();
  for (const IntervalUsage& column : columns) {
    total += column;
    column_list.push_back({{"lost_fractions", column.list_fractions()},
                           {"migrations_per_s", column.migration_count / to_seconds(width)},
                           {"computed_step", column.computed_step.value},
                           {"committed_step", column.committed_step.value}});
  }
  return {{"begin_s", to_seconds(begin - origin)},
          {"end_s", to_seconds(end - origin)},
          {"lost_fractions", total.list_fractions()},
          {"columns", std::move(column_list)},
          {"cells", absl::Base64Escape(cells)}};
}

/// The whole timeline, then its last minute if it is longer.
Json build_windows(const std::vector<const NodeTimeline*>& timelines) {
  Duration begin = Duration::max();
  Duration end = Duration::min();
  for (const NodeTimeline* timeline : timelines) {
    if (timeline->readings.empty()) continue;
    begin = std::min(begin, timeline->readings.front().time);
    end = std::max(end, timeline->readings.back().time);
  }
  Json windows = Json::array();
  if (begin >= end) return windows;
  windows.push_back(build_window(timelines, begin, begin, end));
  if (end - begin > kRecentWindow) windows.push_back(build_window(timelines, begin, end - kRecentWindow, end));
  return windows;
}

}  // namespace

Json build_dashboard_data(const DashboardSnapshot& snapshot) {
  std::vector<const NodeTimeline*> timelines;
  timelines.reserve(snapshot.timelines.size());
  for (const NodeTimeline& timeline : snapshot.timelines) timelines.push_back(&timeline);
  std::ranges::sort(timelines, {}, [](const NodeTimeline* timeline) {
    return std::pair(timeline->name.size(), std::string_view(timeline->name));
  });
  const StatusReply& cluster = snapshot.cluster;
  Step computed_step = cluster.status.committed_step;
  Json names = Json::array();
  for (const NodeTimeline* timeline : timelines) {
    names.push_back(timeline->name);
    if (!timeline->readings.empty()) computed_step = std::max(computed_step, timeline->readings.back().computed_step);
  }
  return {{"state", format_state(cluster.status.state)},
          {"reason", cluster.status.reason},
          {"waiting_tasks", cluster.waiting_tasks},
          {"is_simulated", snapshot.is_simulated},
          {"committed_step", cluster.status.committed_step.value},
          {"computed_step", computed_step.value},
          {"final_step", cluster.final_step.value},
          {"member_count", cluster.member_count},
          {"min_copies", cluster.min_copies ? Json(*cluster.min_copies) : Json()},
          {"report", build_report(cluster.totals)},
          {"node_names", std::move(names)},
          {"windows", build_windows(timelines)}};
}

std::string format_dashboard_json(const Json& data) {
  return absl::StrReplaceAll(data.dump(-1, ' ', false, Json::error_handler_t::replace), {{"<", "\\u003c"}});
}

std::string format_dashboard_page(const Json& data) {
  return absl::StrReplaceAll(kPageTemplate, {{"DASHBOARD_DATA", format_dashboard_json(data)}});
}

}  // namespace nudge
