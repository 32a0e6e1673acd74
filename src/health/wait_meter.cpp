#include "health/wait_meter.h"

#include <algorithm>

namespace nudge {

void WaitMeter::add_replica_wait(const ReplicaWait& wait) {
  auto& [sum, wait_count] = replicas_[wait.replica];
  sum.delay += wait.delay;
  sum.disk_delay += std::clamp(wait.disk_delay, Duration::zero(), wait.delay);
  sum.wait_time += wait.wait_time;
  sum.batch_bytes += wait.batch_bytes;
  ++wait_count;
}

WaitSample WaitMeter::take_sample(const NodeCounters& counters) {
  const IdleTimes& idle = counters.idle_times;
  const Reading end{platform_.clock.get_time(),
                    idle.halo_wait + idle.reduction_wait + idle.no_work + idle.storage + idle.recovery,
                    platform_.process.get_cpu_time(), counters.task_cpu_time};
  const Reading start = std::exchange(start_, end);
  const double seconds = to_seconds(std::max(end.time - start.time, Duration(1)));
  const auto compute_fraction = [&](Duration time, std::size_t thread_count) {
    return static_cast<float>(std::clamp(to_seconds(time) / seconds / static_cast<double>(thread_count), 0.0, 1.0));
  };
  const std::size_t worker_count = platform_.executor.get_worker_count();
  WaitSample sample{platform_.process.get_node_id(), compute_fraction(end.idle_time - start.idle_time, worker_count)};
  const float running_fraction = compute_fraction(end.process_cpu_time - start.process_cpu_time, worker_count);
  sample.stalled_fraction = std::max(1 - sample.idle_fraction - running_fraction, 0.0F);
  sample.task_fraction = compute_fraction(end.task_cpu_time - start.task_cpu_time, worker_count);
  for (const auto& [replica, total] : std::exchange(replicas_, {})) {
    const auto count = static_cast<float>(total.wait_count);
    const ReplicaWait& sum = total.sum;
    sample.replicas.push_back({replica, static_cast<float>(to_seconds(sum.delay - sum.disk_delay)) / count,
                               static_cast<float>(to_seconds(sum.disk_delay)) / count,
                               static_cast<float>(sum.batch_bytes) / count, compute_fraction(sum.wait_time, 1)});
  }
  return sample;
}

}  // namespace nudge
