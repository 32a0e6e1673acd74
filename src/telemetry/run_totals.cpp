#include "telemetry/run_totals.h"

#include <algorithm>
#include <functional>

namespace nudge {
namespace {

constexpr std::size_t kMaxHaloSampleCount = 256;

/// Applies `combine` to each pair of additive fields.
template <typename Time, typename Bytes, typename SourceTime, typename SourceBytes, typename Combine>
void combine_counters(BasicCounters<Time, Bytes>& target, const BasicCounters<SourceTime, SourceBytes>& source,
                      Combine combine) {
  const auto combine_field = [&](auto& field, auto source_field) { field = combine(field, source_field); };
  combine_field(target.tasks_executed, source.tasks_executed);
  combine_field(target.tasks_reexecuted, source.tasks_reexecuted);
  combine_field(target.task_cpu_time, source.task_cpu_time);
  combine_field(target.steal_cpu_time, source.steal_cpu_time);
  combine_field(target.migrations, source.migrations);
  combine_field(target.migrated_bytes, source.migrated_bytes);
  combine_field(target.unprofitable_migrations, source.unprofitable_migrations);
  combine_field(target.tasks_lent, source.tasks_lent);
  combine_field(target.stored_bytes, source.stored_bytes);
  for (std::size_t index = 0; index < kWaitCauses<Time>.size(); ++index) {
    combine_field(target.idle_times.*kWaitCauses<Time>[index].second,
                  source.idle_times.*kWaitCauses<SourceTime>[index].second);
  }
  for (const auto& [name, source_time] : source.kernel_times) {
    combine_field(target.kernel_times[name].task_count, source_time.task_count);
    combine_field(target.kernel_times[name].cpu_time, source_time.cpu_time);
  }
  std::vector<std::uint64_t>& buckets = target.halo_task_wait.bucket_counts;
  const std::vector<std::uint64_t>& source_buckets = source.halo_task_wait.bucket_counts;
  buckets.resize(std::max(buckets.size(), source_buckets.size()));
  for (std::size_t index = 0; index < source_buckets.size(); ++index) {
    buckets[index] = combine(buckets[index], source_buckets[index]);
  }
}

/// Merges the adjacent samples that cover the fewest commits, which keeps the resolution even.
void append_halo_sample(std::vector<HaloSample>& samples, const HaloSample& sample) {
  samples.push_back(sample);
  if (samples.size() <= kMaxHaloSampleCount) return;
  const auto count_pair = [&](std::size_t index) {
    return samples[index].commit_count + samples[index + 1].commit_count;
  };
  std::size_t smallest = 0;
  for (std::size_t index = 1; index + 1 < samples.size(); ++index) {
    if (count_pair(index) < count_pair(smallest)) smallest = index;
  }
  samples[smallest].commit_count += samples[smallest + 1].commit_count;
  samples[smallest].halo_bytes += samples[smallest + 1].halo_bytes;
  samples[smallest].remote_halo_bytes += samples[smallest + 1].remote_halo_bytes;
  samples.erase(samples.begin() + static_cast<std::ptrdiff_t>(smallest) + 1);
}

}  // namespace

ResourceUsage& ResourceUsage::operator+=(const ResourceUsage& other) {
  combine_counters(counters, other.counters, std::plus());
  counters.computed_step = std::max(counters.computed_step, other.counters.computed_step);
  process_cpu_time += other.process_cpu_time;
  sampled_worker_time += other.sampled_worker_time;
  replication_cpu_time += other.replication_cpu_time;
  steal_cpu_time_max = std::max(steal_cpu_time_max, other.steal_cpu_time_max);
  peak_rss_bytes_max = std::max(peak_rss_bytes_max, other.peak_rss_bytes_max);
  peer_count_max = std::max(peer_count_max, other.peer_count_max);
  return *this;
}

TotalCounters subtract_counters(const NodeCounters& later, const NodeCounters& earlier) {
  NodeCounters difference = later;
  combine_counters(difference, earlier, std::minus());
  TotalCounters total{.computed_step = later.computed_step};
  combine_counters(total, difference, std::plus());
  return total;
}

void RunTotals::add_commit(std::uint64_t committed_step_count, std::uint64_t size_bytes,
                           const AppliedWork& commit_work) {
  step_count += committed_step_count;
  committed_bytes += size_bytes;
  work += commit_work;
  append_halo_sample(halo_samples, {1, static_cast<TotalBytes>(commit_work.halo_bytes),
                                    static_cast<TotalBytes>(commit_work.remote_halo_bytes)});
}

void RunTotals::add_commit_gap(Duration gap) {
  Duration::rep unit = 1;
  while (gap.count() / unit >= 1000) unit *= 10;
  ++commit_gap_counts[Duration((gap.count() + unit / 2) / unit * unit)];
}

RunTotals& RunTotals::operator+=(const RunTotals& later) {
  if (first_epoch == Epoch{}) {
    first_epoch = later.first_epoch;
    startup_time = later.startup_time;
  }
  wall_time += later.wall_time;
  node_count = std::max(node_count, later.node_count);
  worker_count = std::max(worker_count, later.worker_count);
  step_count += later.step_count;
  committed_bytes += later.committed_bytes;
  work += later.work;
  for (const auto& [gap, count] : later.commit_gap_counts) commit_gap_counts[gap] += count;
  for (const HaloSample& sample : later.halo_samples) append_halo_sample(halo_samples, sample);
  usage += later.usage;
  return *this;
}

}  // namespace nudge
