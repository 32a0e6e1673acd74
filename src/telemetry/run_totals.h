// What a whole cluster has done during a period. The totals of consecutive periods add up.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <map>
#include <vector>

#include "base/counters.h"
#include "telemetry/member_history.h"

namespace nudge {

/// Sums over all workers outgrow 64-bit integers: the nanoseconds of 64,000 workers do in 40 hours. A double is exact
/// up to 2^53, and has 16 significant digits beyond.
using TotalTime = std::chrono::duration<double, std::nano>;
using TotalBytes = double;
using TotalCounters = BasicCounters<TotalTime, TotalBytes>;

[[nodiscard]] constexpr double to_seconds(std::same_as<TotalTime> auto time) {
  return std::chrono::duration<double>(time).count();
}

/// The fields of BasicIdleTimes, by their names in reports and metrics.
template <typename Time>
inline constexpr std::array<std::pair<const char*, Time BasicIdleTimes<Time>::*>, 5> kWaitCauses{{
    {"halo", &BasicIdleTimes<Time>::halo_wait},
    {"reduction", &BasicIdleTimes<Time>::reduction_wait},
    {"no_work", &BasicIdleTimes<Time>::no_work},
    {"storage", &BasicIdleTimes<Time>::storage},
    {"recovery", &BasicIdleTimes<Time>::recovery},
}};

/// The resource use of a set of nodes. Adding takes the sum of each field, or the maximum of those named *_max.
struct ResourceUsage {
  TotalCounters counters;
  TotalTime process_cpu_time{};
  TotalTime replication_cpu_time{};  ///< Sending and receiving copies: their bytes times the link's measured cost.
  Duration steal_cpu_time_max{};     ///< Of one node since it joined, divided by its worker count.
  std::uint64_t peak_rss_bytes_max = 0;
  std::uint64_t peer_count_max = 0;
  TotalTime sampled_worker_time{};  ///< That the fields above cover.

  ResourceUsage& operator+=(const ResourceUsage& other);
  NUDGE_FIELDS(counters, process_cpu_time, replication_cpu_time, steal_cpu_time_max, peak_rss_bytes_max, peer_count_max,
               sampled_worker_time)
};

/// What the counters of one node gained between the readings `earlier` and `later`.
[[nodiscard]] TotalCounters subtract_counters(const NodeCounters& later, const NodeCounters& earlier);

/// The halo traffic of consecutive commits.
struct HaloSample {
  std::uint64_t commit_count = 0;
  TotalBytes halo_bytes = 0;
  TotalBytes remote_halo_bytes = 0;
  NUDGE_FIELDS(commit_count, halo_bytes, remote_halo_bytes)
};

/// The size is bounded, however long the period.
struct RunTotals {
  Epoch first_epoch;               ///< Zero if the period is empty.
  Duration startup_time{};         ///< Before first_epoch.
  Duration wall_time{};            ///< Up to the last acknowledgement of the period.
  std::uint64_t node_count = 0;    ///< Of the largest view.
  std::uint64_t worker_count = 0;  ///< Of all nodes of the largest view.
  std::uint64_t step_count = 0;
  TotalBytes committed_bytes = 0;  ///< One copy.
  BasicAppliedWork<TotalTime, TotalBytes> work;
  std::map<Duration, std::uint64_t> commit_gap_counts;  ///< Gaps are rounded to 3 significant digits.
  std::vector<HaloSample> halo_samples;                 ///< In step order.
  ResourceUsage usage;
  MemberHistory members;  ///< From the start of the invocation, so it is not added.

  void add_commit(std::uint64_t committed_step_count, std::uint64_t size_bytes, const AppliedWork& commit_work);
  void add_commit_gap(Duration gap);
  /// `later` is the period that follows this one.
  RunTotals& operator+=(const RunTotals& later);
  NUDGE_FIELDS(first_epoch, startup_time, wall_time, node_count, worker_count, step_count, committed_bytes, work,
               commit_gap_counts, halo_samples, usage, members)
};

}  // namespace nudge
