// How much of their time the workers lose to everything else that uses their cores.
#pragma once

#include "base/ids.h"

namespace nudge {

/// Sums over the workers, since they started.
struct WorkerTimes {
  Duration awake_time{};
  Duration lost_time{};  ///< Awake, but not running: preempted, blocked, or stalled by a hypervisor.
};

/// Needs no lock.
class WorkerMonitor {
 public:
  /// If false, a core is free for other threads.
  [[nodiscard]] virtual bool are_all_workers_awake() const = 0;
  [[nodiscard]] virtual WorkerTimes measure_worker_times() const = 0;

 protected:
  ~WorkerMonitor() = default;
};

}  // namespace nudge
