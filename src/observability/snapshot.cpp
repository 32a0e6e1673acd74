#include "observability/snapshot.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "client/operations.h"
#include "observability/lost_time.h"
#include "observability/page_template.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecentWindow = 60s;
constexpr Duration kMinColumnWidth = 1s;
constexpr std::int64_t kMaxColumnCount = 100;
/// The wait causes, then absence and overhead.
constexpr std::size_t kAbsenceCause = kWaitCauses<Duration>.size();
constexpr std::size_t kCauseCount = kAbsenceCause + 2;
/// A heat map cell has one byte per cause: kCellOffset + kCellScale times its share of the worker time. Overhead can be
/// negative, because a task is counted when it ends. The page clamps it after averaging, which avoids a bias.
constexpr double kCellScale = 200;
constexpr double kCellOffset = 50;
constexpr char kUnknownCell = '\xff';
constexpr std::array kEventNames{"joined", "lost", "drained"};

/// One row of the heat map.
struct NodeRow {
  NodeTimeline timeline;
  std::vector<std::pair<Duration, Duration>> outages;  ///< From each loss to the next join.
  Duration join_time = Duration::min();                ///< If the node was added.
  Duration drain_time = Duration::max();               ///< If it has not joined again.
};

/// The number of the members' workers from each time on.
using WorkerCounts = std::map<Duration, double>;

/// What some nodes did during an interval.
struct IntervalUsage {
  double worker_time_s = 0;
  std::array<double, kCauseCount> lost_times_s{};
  double frozen_time_s = 0;  ///< The part of the absence during which the nodes were members.
  double migration_count = 0;
  double lent_task_count = 0;
  Step computed_step;
  Step committed_step;

  IntervalUsage& operator+=(const IntervalUsage& other) {
    worker_time_s += other.worker_time_s;
    for (std::size_t cause = 0; cause < kCauseCount; ++cause) lost_times_s[cause] += other.lost_times_s[cause];
    frozen_time_s += other.frozen_time_s;
    migration_count += other.migration_count;
    lent_task_count += other.lent_task_count;
    computed_step = std::max(computed_step, other.computed_step);
    committed_step = std::max(committed_step, other.committed_step);
    return *this;
  }
  [[nodiscard]] double compute_fraction(std::size_t cause) const {
    return worker_time_s > 0 ? std::clamp(lost_times_s[cause] / worker_time_s, -kCellOffset / kCellScale, 1.0) : 0;
  }
};

/// The part `share` of what happened between two consecutive readings.
IntervalUsage compute_usage(const CounterReading& earlier, const CounterReading& later, std::uint32_t worker_count,
                            double share) {
  IntervalUsage usage{.worker_time_s = share * worker_count * to_seconds(later.time - earlier.time),
                      .migration_count = share * static_cast<double>(later.migrations - earlier.migrations),
                      .lent_task_count = share * static_cast<double>(later.tasks_lent - earlier.tasks_lent)};
  usage.lost_times_s.back() = usage.worker_time_s - share * to_seconds(later.task_cpu_time - earlier.task_cpu_time);
  for (std::size_t cause = 0; cause < kWaitCauses<Duration>.size(); ++cause) {
    const auto field = kWaitCauses<Duration>[cause].second;
    usage.lost_times_s[cause] = share * to_seconds(later.idle_times.*field - earlier.idle_times.*field);
    usage.lost_times_s.back() -= usage.lost_times_s[cause];
  }
  usage.lost_times_s[kAbsenceCause] = share * worker_count * to_seconds(later.absent_time - earlier.absent_time);
  usage.lost_times_s.back() -= usage.lost_times_s[kAbsenceCause];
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

double measure_overlap_s(Duration begin, Duration end, Duration other_begin, Duration other_end) {
  begin = std::max(begin, other_begin);
  end = std::min(end, other_end);
  return begin < end ? to_seconds(end - begin) : 0;
}

/// Adds the outages that the node's own readings do not cover.
IntervalUsage measure_row(const NodeRow& row, Duration begin, Duration end) {
  IntervalUsage usage = measure_interval(row.timeline, begin, end);
  const std::vector<CounterReading>& readings = row.timeline.readings;
  usage.frozen_time_s = usage.lost_times_s[kAbsenceCause];
  for (const auto& [loss_time, join_time] : row.outages) {
    double time_s = measure_overlap_s(begin, end, loss_time, join_time);
    if (!readings.empty()) {
      const double covered_time_s = measure_overlap_s(std::max(begin, loss_time), std::min(end, join_time),
                                                      readings.front().time, readings.back().time);
      time_s -= covered_time_s;
      usage.frozen_time_s = std::max(0.0, usage.frozen_time_s - covered_time_s * row.timeline.worker_count);
    }
    usage.worker_time_s += time_s * row.timeline.worker_count;
    usage.lost_times_s[kAbsenceCause] += time_s * row.timeline.worker_count;
  }
  return usage;
}

/// The fractions of `usage`, whose nodes were members for the share `presence` of the time.
Json list_fractions(const IntervalUsage& usage, double presence) {
  const double present_time_s = usage.worker_time_s - usage.lost_times_s[kAbsenceCause];
  Json fractions = Json::array();
  for (const double time_s : usage.lost_times_s) {
    fractions.push_back(present_time_s > 0 ? presence * std::clamp(time_s / present_time_s, 0.0, 1.0) : 0);
  }
  fractions[kAbsenceCause] = std::max(0.0, 1 - presence);
  return fractions;
}

/// Null without data. The time for which a dead process has taken its readings with it is not absence.
Json list_node_fractions(const NodeRow& row, Duration begin, Duration end) {
  const IntervalUsage usage = measure_row(row, begin, end);
  const double member_time_s = measure_overlap_s(begin, end, row.join_time, row.drain_time) * row.timeline.worker_count;
  if (usage.worker_time_s <= 0) return {};
  return list_fractions(usage, 1 - usage.lost_times_s[kAbsenceCause] / std::max(member_time_s, usage.worker_time_s));
}

/// The cluster's fractions. The rows with data stand for all members, as dead nodes have taken their readings with
/// them.
Json list_cluster_fractions(const IntervalUsage& usage, const WorkerCounts& counts, Duration begin, Duration end) {
  double member_time_s = 0;
  double max_count = 0;
  for (auto entry = counts.begin(); entry != counts.end(); ++entry) {
    const auto next = std::next(entry);
    member_time_s +=
        entry->second * measure_overlap_s(begin, end, entry->first, next == counts.end() ? end : next->first);
    max_count = std::max(max_count, entry->second);
  }
  const double present_time_s = std::max(0.0, member_time_s - usage.frozen_time_s);
  return list_fractions(usage, max_count > 0 ? present_time_s / max_count / to_seconds(end - begin) : 1);
}

/// `origin` is the start of the whole timeline.
Json build_window(const std::vector<NodeRow>& rows, const WorkerCounts& counts, Duration origin, Duration begin,
                  Duration end) {
  const std::int64_t column_count = std::clamp<std::int64_t>((end - begin) / kMinColumnWidth, 1, kMaxColumnCount);
  const Duration width = (end - begin) / column_count;
  std::vector<IntervalUsage> columns(column_count);
  std::string cells;
  Json node_fractions = Json::array();
  for (const NodeRow& row : rows) {
    node_fractions.push_back(list_node_fractions(row, begin, end));
    for (std::int64_t index = 0; index < column_count; ++index) {
      const IntervalUsage usage = measure_row(row, begin + index * width, begin + (index + 1) * width);
      columns[index] += usage;
      for (std::size_t cause = 0; cause < kCauseCount; ++cause) {
        const auto level = static_cast<char>(std::lround(kCellOffset + kCellScale * usage.compute_fraction(cause)));
        cells.push_back(usage.worker_time_s > 0 ? level : kUnknownCell);
      }
    }
  }
  IntervalUsage total;
  Json column_list = Json::array();
  for (std::int64_t index = 0; index < column_count; ++index) {
    const IntervalUsage& column = columns[index];
    total += column;
    column_list.push_back(
        {{"lost_fractions", list_cluster_fractions(column, counts, begin + index * width, begin + (index + 1) * width)},
         {"migrations_per_s", column.migration_count / to_seconds(width)},
         {"lent_tasks_per_s", column.lent_task_count / to_seconds(width)},
         {"computed_step", total.computed_step.value},
         {"committed_step", total.committed_step.value}});
  }
  return {{"begin_s", to_seconds(begin - origin)},
          {"end_s", to_seconds(end - origin)},
          {"lost_fractions", list_cluster_fractions(total, counts, begin, end)},
          {"columns", std::move(column_list)},
          {"node_fractions", std::move(node_fractions)},
          {"cells", absl::Base64Escape(cells)}};
}

Duration get_start_time(const DashboardSnapshot& snapshot) {
  return snapshot.end_time - snapshot.cluster.totals.members.elapsed_time;
}

WorkerCounts count_workers(const DashboardSnapshot& snapshot) {
  const MemberHistory& members = snapshot.cluster.totals.members;
  WorkerCounts counts;
  auto count = static_cast<double>(members.worker_count);
  for (auto event = members.events.rbegin(); event != members.events.rend(); ++event) {
    counts.emplace(get_start_time(snapshot) + event->time, count);
    count += (event->kind == MemberEvent::Kind::kJoined ? -1.0 : 1.0) * event->worker_count;
  }
  counts.emplace(Duration::min(), count);
  return counts;
}

/// The whole timeline, then its last minute if it is longer.
Json build_windows(const DashboardSnapshot& snapshot, const std::vector<NodeRow>& rows) {
  Duration begin = Duration::max();
  Duration end = Duration::min();
  for (const NodeRow& row : rows) {
    if (row.timeline.readings.size() < 2) continue;
    begin = std::min(begin, row.timeline.readings.front().time);
    end = std::max(end, row.timeline.readings.back().time);
  }
  if (snapshot.cluster.totals.members.elapsed_time > Duration::zero()) begin = get_start_time(snapshot);
  Json windows = Json::array();
  if (begin >= end) return windows;
  const WorkerCounts counts = count_workers(snapshot);
  windows.push_back(build_window(rows, counts, begin, begin, end));
  if (end - begin > kRecentWindow) windows.push_back(build_window(rows, counts, begin, end - kRecentWindow, end));
  return windows;
}

/// In the order of their names, with a row for each lost node.
std::vector<NodeRow> list_node_rows(const DashboardSnapshot& snapshot) {
  std::map<std::pair<std::size_t, std::string>, NodeRow> rows_by_name;
  for (const NodeTimeline& timeline : snapshot.timelines)
    rows_by_name[{timeline.name.size(), timeline.name}] = {timeline};
  std::set<std::string> seen_names;
  for (const MemberEvent& event : snapshot.cluster.totals.members.events) {
    NodeRow& row = rows_by_name[{event.name.size(), event.name}];
    row.timeline.name = event.name;
    if (row.timeline.readings.empty()) row.timeline.worker_count = event.worker_count;
    const Duration time = get_start_time(snapshot) + event.time;
    if (seen_names.insert(event.name).second && event.kind == MemberEvent::Kind::kJoined) row.join_time = time;
    row.drain_time = event.kind == MemberEvent::Kind::kDrained ? time : Duration::max();
    if (!row.outages.empty()) row.outages.back().second = std::min(row.outages.back().second, time);
    if (event.kind == MemberEvent::Kind::kLost) row.outages.emplace_back(time, Duration::max());
  }
  std::vector<NodeRow> rows;
  rows.reserve(rows_by_name.size());
  for (auto& [name, row] : rows_by_name) rows.push_back(std::move(row));
  return rows;
}

Json list_member_events(const MemberHistory& members) {
  Json events = Json::array();
  for (const auto& [time, kind, name, worker_count] : members.events)
    events.push_back({{"time_s", to_seconds(time)}, {"kind", kEventNames.at(static_cast<int>(kind))}, {"name", name}});
  return events;
}

Json list_pause_events(const MemberHistory& members) {
  Json events = Json::array();
  for (const auto& [time, reason] : members.pause_events)
    events.push_back({{"time_s", to_seconds(time)}, {"reason", reason}});
  return events;
}

std::string describe_run_state(const DashboardSnapshot& snapshot) {
  const StatusReply& cluster = snapshot.cluster;
  const RunState state = cluster.status.state;
  if (state == RunState::kFinished && cluster.status.get_completed_step() < cluster.final_step) return "stopped";
  const bool is_degraded = cluster.totals.members.missing_count > 0 || !snapshot.silent_names.empty() ||
                           cluster.min_copies.value_or(kReplicaCount) < kReplicaCount;
  return state == RunState::kRunning && is_degraded ? "degraded" : std::string(format_state(state));
}

double to_unix_seconds(std::chrono::system_clock::time_point date) {
  return std::chrono::duration<double>(date.time_since_epoch()).count();
}

}  // namespace

Json build_dashboard_data(const DashboardSnapshot& snapshot) {
  const std::vector<NodeRow> rows = list_node_rows(snapshot);
  const StatusReply& cluster = snapshot.cluster;
  const MemberHistory& members = cluster.totals.members;
  Step computed_step = cluster.status.committed_step;
  Json names = Json::array();
  for (const NodeRow& row : rows) {
    const NodeTimeline& timeline = row.timeline;
    names.push_back(timeline.name);
    if (!timeline.readings.empty()) computed_step = std::max(computed_step, timeline.readings.back().computed_step);
  }
  return {
      {"state", describe_run_state(snapshot)},
      {"reason", cluster.status.reason},
      {"waiting_tasks", cluster.waiting_tasks},
      {"warnings", list_warnings(describe_cluster(cluster), cluster)},
      {"is_simulated", snapshot.is_simulated},
      {"snapshot_date_s", snapshot.is_simulated ? Json() : Json(to_unix_seconds(std::chrono::system_clock::now()))},
      {"end_date_s", snapshot.end_date ? Json(to_unix_seconds(*snapshot.end_date)) : Json()},
      {"elapsed_s", to_seconds(members.elapsed_time)},
      {"committed_step", cluster.status.committed_step.value},
      {"computed_step", cluster.status.recomputed_step.value_or(computed_step).value},
      {"forecast_steps_per_hour", forecast_steps_per_hour(cluster.totals)},
      {"final_step", cluster.final_step.value},
      {"node_count", members.node_count - std::min(members.node_count, snapshot.silent_names.size())},
      {"expected_node_count", members.node_count + members.missing_count},
      {"missing_names", members.list_missing_names()},
      {"silent_names", snapshot.silent_names},
      {"events", list_member_events(members)},
      {"pause_events", list_pause_events(members)},
      {"copies_verified_within_s", cluster.copies_verified_within_s ? Json(*cluster.copies_verified_within_s) : Json()},
      {"min_copies", cluster.min_copies ? Json(*cluster.min_copies) : Json()},
      {"report", build_report(cluster.totals)},
      {"lost_time", divide_lost_time(cluster.totals)},
      {"node_names", std::move(names)},
      {"windows", build_windows(snapshot, rows)}};
}

std::string format_dashboard_json(const Json& data) {
  return absl::StrReplaceAll(data.dump(-1, ' ', false, Json::error_handler_t::replace), {{"<", "\\u003c"}});
}

std::string format_dashboard_page(const Json& data) {
  return absl::StrReplaceAll(kPageTemplate, {{"DASHBOARD_DATA", format_dashboard_json(data)}});
}

}  // namespace nudge
