#include "telemetry/report.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr double kSecondsPerDay = 86400;
/// Storage is called the bottleneck when waiting for it and replication take more than this share of the core time.
constexpr double kStorageBottleneckFraction = 0.05;

double divide_or_zero(double numerator, double denominator) { return denominator > 0 ? numerator / denominator : 0; }

double compute_core_fraction(const RunTotals& totals, TotalTime time) {
  return divide_or_zero(to_seconds(time), to_seconds(totals.wall_time) * static_cast<double>(totals.worker_count));
}

/// A core is idle only while its worker sleeps and no other thread of the node runs. Each condition gives a bound.
double compute_idle_fraction(const RunTotals& totals) {
  TotalTime wait_time{};
  for (const auto& [cause, field] : kWaitCauses<TotalTime>) wait_time += totals.usage.counters.idle_times.*field;
  const double worker_idle_fraction = compute_core_fraction(totals, wait_time);
  const double unused_cpu_fraction = 1 - compute_core_fraction(totals, totals.usage.process_cpu_time);
  return std::max(0.0, std::min({worker_idle_fraction, unused_cpu_fraction, compute_lost_fraction(totals)}));
}

double compute_remote_halo_fraction(const std::vector<HaloSample>& samples) {
  std::uint64_t commit_count = 0;
  for (const HaloSample& sample : samples) commit_count += sample.commit_count;
  HaloSample tail;
  for (auto sample = samples.rbegin(); sample != samples.rend() && 10 * tail.commit_count < commit_count; ++sample) {
    tail.commit_count += sample->commit_count;
    tail.halo_bytes += sample->halo_bytes;
    tail.remote_halo_bytes += sample->remote_halo_bytes;
  }
  return divide_or_zero(tail.remote_halo_bytes, tail.halo_bytes);
}

/// The smallest value that at least `percent` of the samples do not exceed, or zero without samples.
Duration find_percentile(const std::map<Duration, std::uint64_t>& counts, std::uint64_t percent) {
  std::uint64_t total_count = 0;
  for (const auto& entry : counts) total_count += entry.second;
  std::uint64_t cumulative_count = 0;
  for (const auto& [value, count] : counts) {
    cumulative_count += count;
    if (count > 0 && 100 * cumulative_count >= percent * total_count) return value;
  }
  return {};
}

Duration find_percentile(const DurationHistogram& histogram, std::uint64_t percent) {
  std::map<Duration, std::uint64_t> counts;
  for (std::size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    counts[DurationHistogram::get_upper_bound(index)] += histogram.bucket_counts[index];
  }
  return find_percentile(counts, percent);
}

/// An integer if it fits 64 bits.
Json convert_byte_count(TotalBytes bytes) {
  return bytes >= 0 && bytes < 0x1p64 ? Json(static_cast<std::uint64_t>(bytes)) : Json(bytes);
}

Json build_wait_fractions(const RunTotals& totals) {
  Json fractions;
  for (const auto& [cause, field] : kWaitCauses<TotalTime>) {
    fractions[cause] = compute_core_fraction(totals, totals.usage.counters.idle_times.*field);
  }
  return fractions;
}

}  // namespace

double compute_steps_per_hour(const RunTotals& totals) {
  return divide_or_zero(3600 * static_cast<double>(totals.step_count), to_seconds(totals.wall_time));
}

double forecast_steps_per_hour(const RunTotals& totals) {
  constexpr int kMinOutageGapFactor = 10;
  const double max_gap_s = kMinOutageGapFactor * to_seconds(find_percentile(totals.commit_gap_counts, 95));
  double time_s = to_seconds(totals.wall_time);
  for (const auto& [gap, count] : totals.commit_gap_counts)
    time_s -= std::max(to_seconds(gap) - max_gap_s, 0.0) * static_cast<double>(count);
  return time_s > 0 ? 3600 * static_cast<double>(totals.step_count) / time_s : compute_steps_per_hour(totals);
}

double compute_lost_fraction(const RunTotals& totals) {
  return totals.step_count == 0 ? 0 : 1 - compute_core_fraction(totals, totals.work.task_cpu_time);
}

Json build_report(const RunTotals& totals) {
  const TotalCounters& counters = totals.usage.counters;
  const double wall_s = to_seconds(totals.wall_time);
  const double idle_fraction = compute_idle_fraction(totals);
  const TotalTime storage_time = counters.idle_times.storage + totals.usage.replication_cpu_time;
  Json kernels = Json::object();
  for (const auto& [name, time] : counters.kernel_times) {
    kernels[name] = {{"task_count", time.task_count}, {"cpu_s", to_seconds(time.cpu_time)}};
  }
  return {
      {"node_count", totals.node_count},
      {"worker_count", totals.worker_count},
      {"wall_s", wall_s},
      {"startup_s", to_seconds(totals.startup_time)},
      {"steps_committed", totals.step_count},
      {"steps_per_hour", compute_steps_per_hour(totals)},
      {"task_cpu_s", to_seconds(totals.work.task_cpu_time)},
      {"kernels", kernels},
      {"process_cpu_s", to_seconds(totals.usage.process_cpu_time)},
      {"lost_fraction", compute_lost_fraction(totals)},
      {"idle_fraction", idle_fraction},
      {"overhead_fraction", compute_lost_fraction(totals) - idle_fraction},
      {"wait_fractions", build_wait_fractions(totals)},
      {"replication_cpu_fraction", compute_core_fraction(totals, totals.usage.replication_cpu_time)},
      {"is_storage_bottleneck", compute_core_fraction(totals, storage_time) > kStorageBottleneckFraction},
      {"committed_bytes", convert_byte_count(totals.committed_bytes)},
      {"stored_bytes", convert_byte_count(counters.stored_bytes)},
      {"stored_bytes_per_node_day", divide_or_zero(kSecondsPerDay * counters.stored_bytes, wall_s * totals.node_count)},
      {"tasks_applied", totals.work.task_count},
      {"tasks_reexecuted", counters.tasks_reexecuted},
      {"tasks_lent", counters.tasks_lent},
      {"steal_cpu_fraction_max", divide_or_zero(to_seconds(totals.usage.steal_cpu_time_max), wall_s)},
      {"migrations", counters.migrations},
      {"migrated_bytes", convert_byte_count(counters.migrated_bytes)},
      {"unprofitable_migrations", counters.unprofitable_migrations},
      {"remote_halo_fraction", compute_remote_halo_fraction(totals.halo_samples)},
      {"halo_task_wait_ms_p99", 1000 * to_seconds(find_percentile(counters.halo_task_wait, 99))},
      {"commit_gap_s_median", to_seconds(find_percentile(totals.commit_gap_counts, 50))},
      {"commit_gap_s_max", to_seconds(find_percentile(totals.commit_gap_counts, 100))},
      {"peak_rss_bytes_max", totals.usage.peak_rss_bytes_max},
      {"peer_count_max", totals.usage.peer_count_max},
  };
}

}  // namespace nudge
