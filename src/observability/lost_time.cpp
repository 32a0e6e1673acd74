#include "observability/lost_time.h"

#include <algorithm>

namespace nudge {

Json divide_lost_time(const RunTotals& totals) {
  const auto divide = [](double part, double whole) { return whole > 0 ? std::max(part, 0.0) / whole : 0; };
  const MemberHistory& members = totals.members;
  const ResourceUsage& usage = totals.usage;
  const TotalCounters& counters = usage.counters;
  const double lost_fraction = std::max(0.0, compute_lost_fraction(totals));
  // Every node knows these two, also while no counters travel.
  const double capacity_s = to_seconds(members.elapsed_time) * static_cast<double>(totals.worker_count);
  const double absent_fraction = std::min(lost_fraction, divide(capacity_s - members.worker_time_s, capacity_s));
  const double paused_fraction =
      std::min(lost_fraction - absent_fraction, divide(members.paused_worker_time_s, capacity_s));

  // The counters lag, and lack the last seconds of dead nodes, so they are a sample of the remaining time.
  const double sampled_pause_s = std::min(to_seconds(counters.idle_times.recovery), members.paused_worker_time_s);
  const double fraction_per_s =
      divide(1 - absent_fraction - paused_fraction, to_seconds(usage.sampled_worker_time) - sampled_pause_s);
  const auto to_fraction = [&](TotalTime time) { return std::max(0.0, fraction_per_s * to_seconds(time)); };
  std::map<std::string, double> fractions;
  double wait_fraction = 0;
  for (const auto& [cause, field] : kWaitCauses<TotalTime>) fractions[cause] = to_fraction(counters.idle_times.*field);
  fractions["recovery"] = std::max(0.0, fractions["recovery"] - fraction_per_s * sampled_pause_s);
  fractions["repeated_tasks"] = std::max(0.0, to_fraction(counters.task_cpu_time) - (1 - lost_fraction));
  for (const auto& [cause, fraction] : fractions) wait_fraction += fraction;
  const double remaining_fraction = lost_fraction - absent_fraction - paused_fraction;
  for (auto& [cause, fraction] : fractions) fraction *= std::min(1.0, divide(remaining_fraction, wait_fraction));

  // The runtime's threads also run while workers wait, so their CPU time may exceed the overhead.
  const double overhead_fraction = std::max(0.0, remaining_fraction - wait_fraction);
  const double runtime_s = to_seconds(
      std::max(usage.process_cpu_time - counters.task_cpu_time, usage.replication_cpu_time + counters.steal_cpu_time));
  const double runtime_fraction = std::min(overhead_fraction, fraction_per_s * runtime_s);
  fractions["replication"] = runtime_fraction * divide(to_seconds(usage.replication_cpu_time), runtime_s);
  fractions["balancing"] = runtime_fraction * divide(to_seconds(counters.steal_cpu_time), runtime_s);
  fractions["runtime"] = std::max(0.0, runtime_fraction - fractions["replication"] - fractions["balancing"]);
  fractions["off_cpu"] = overhead_fraction - runtime_fraction;
  fractions["recovery"] += paused_fraction;
  fractions["absent"] = absent_fraction;
  return fractions;
}

}  // namespace nudge
