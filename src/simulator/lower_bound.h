// The least lost time that the simulator's cost model allows for a run.
#pragma once

#include <algorithm>

#include "simulator/hardware_profile.h"
#include "telemetry/run_totals.h"

namespace nudge {

/// The CPU time that no schedule avoids: each task pays its job overhead, and each new byte is sent twice, received
/// twice and written three times.
[[nodiscard]] inline double compute_required_cpu_seconds(const RunTotals& totals, const HardwareProfile& profile) {
  const double new_bytes = std::min(totals.committed_bytes, totals.usage.counters.stored_bytes / 3);
  return to_seconds(totals.work.task_cpu_time) +
         static_cast<double>(totals.work.task_count) * to_seconds(profile.job_cpu_time) +
         new_bytes * (4 * profile.link_cpu_seconds_per_byte + 3 * profile.disk_cpu_seconds_per_byte);
}

/// The lost fraction of a run with perfect balance, no waits and no messages but replication.
[[nodiscard]] inline double compute_lost_fraction_bound(const RunTotals& totals, const HardwareProfile& profile) {
  const double task_s = to_seconds(totals.work.task_cpu_time);
  return task_s > 0 ? 1 - task_s * profile.compute_available_fraction() / compute_required_cpu_seconds(totals, profile)
                    : 0;
}

/// The time of a step under the same assumptions. No placement of the halos is assumed, so they cost nothing.
[[nodiscard]] inline double compute_roofline_step_seconds(const RunTotals& totals, const HardwareProfile& profile) {
  return compute_required_cpu_seconds(totals, profile) / profile.compute_available_fraction() /
         static_cast<double>(totals.worker_count * totals.step_count);
}

}  // namespace nudge
