// What one node has done since it started. Components add to these; telemetry aggregates them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// Counts durations in buckets of at most 1/8 relative width.
struct DurationHistogram {
  std::vector<std::uint64_t> bucket_counts;

  void add_sample(Duration duration) {
    const auto microseconds = static_cast<std::uint64_t>(std::max<std::int64_t>(duration.count(), 0)) / 1000;
    const std::uint64_t shift = std::max<std::uint64_t>(std::bit_width(microseconds), 4) - 4;
    const std::size_t index = 8 * shift + (microseconds >> shift);
    if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
    ++bucket_counts[index];
  }
  [[nodiscard]] static Duration get_upper_bound(std::size_t index) {
    const std::uint64_t shift = std::max<std::size_t>(index / 8, 1) - 1;
    return std::chrono::microseconds((index - 8 * shift + 1) << shift);
  }
  NUDGE_FIELDS(bucket_counts)
};

// The templates below have 64-bit integers for one node or one commit, and a wider range in telemetry's RunTotals.

/// Worker time with nothing to run, by what the node's oldest unfinished step was waiting for.
template <typename Time>
struct BasicIdleTimes {
  Time halo_wait{};
  Time reduction_wait{};
  Time no_work{};
  Time storage{};
  Time recovery{};
  NUDGE_FIELDS(halo_wait, reduction_wait, no_work, storage, recovery)
};
using IdleTimes = BasicIdleTimes<Duration>;

/// The work whose effect is in one step's output. It travels with a patch, so each task is counted once.
template <typename Time, typename Bytes>
struct BasicAppliedWork {
  std::uint64_t task_count = 0;  ///< Compute tasks.
  Time task_cpu_time{};
  Bytes halo_bytes = 0;
  Bytes remote_halo_bytes = 0;

  template <typename OtherTime = Time, typename OtherBytes = Bytes>
  BasicAppliedWork& operator+=(const BasicAppliedWork<OtherTime, OtherBytes>& other) {
    task_count += other.task_count;
    task_cpu_time += other.task_cpu_time;
    halo_bytes += static_cast<Bytes>(other.halo_bytes);
    remote_halo_bytes += static_cast<Bytes>(other.remote_halo_bytes);
    return *this;
  }
  NUDGE_FIELDS(task_count, task_cpu_time, halo_bytes, remote_halo_bytes)
};
using AppliedWork = BasicAppliedWork<Duration, std::uint64_t>;

template <typename Time>
struct KernelTime {
  std::uint64_t task_count = 0;
  Time cpu_time{};
  NUDGE_FIELDS(task_count, cpu_time)
};

template <typename Time, typename Bytes>
struct BasicCounters {
  std::uint64_t tasks_executed = 0;    ///< Compute tasks, re-executions included.
  std::uint64_t tasks_reexecuted = 0;  ///< Those of lost activations, in the steps that had begun at the failure.
  Time task_cpu_time{};                ///< Of tasks_executed.
  Time steal_cpu_time{};               ///< Load reports and steal requests, without patch transfer.
  BasicIdleTimes<Time> idle_times;
  std::uint64_t migrations = 0;
  Bytes migrated_bytes = 0;
  std::uint64_t unprofitable_migrations = 0;
  std::uint64_t tasks_lent = 0;
  Bytes stored_bytes = 0;  ///< Written to this node's disk.
  DurationHistogram halo_task_wait;
  Step computed_step;  ///< The newest step of which this node has finished an activation.
  std::map<std::string, KernelTime<Time>> kernel_times;  ///< The tasks_executed by kernel name.
  NUDGE_FIELDS(tasks_executed, tasks_reexecuted, task_cpu_time, steal_cpu_time, idle_times, migrations, migrated_bytes,
               unprofitable_migrations, tasks_lent, stored_bytes, halo_task_wait, computed_step, kernel_times)
};
using NodeCounters = BasicCounters<Duration, std::uint64_t>;

}  // namespace nudge
