// Measures one node's WaitSamples.
#pragma once

#include <map>

#include "base/counters.h"
#include "platform/platform.h"
#include "storage/wait_observer.h"

namespace nudge {

class WaitMeter {
 public:
  explicit WaitMeter(const Platform& platform) : platform_(platform) {}

  void add_replica_wait(const ReplicaWait& wait);
  /// Returns the sample since the previous call. The idle times of `counters` are up to date.
  WaitSample take_sample(const NodeCounters& counters);
  [[nodiscard]] Duration get_sample_duration() const { return platform_.clock.get_time() - start_.time; }

 private:
  struct Reading {
    TimePoint time;
    Duration idle_time{};
    Duration process_cpu_time{};
    Duration task_cpu_time{};
  };
  struct ReplicaTotal {
    ReplicaWait sum;
    std::uint64_t wait_count = 0;
  };

  const Platform& platform_;
  Reading start_;
  std::map<NodeId, ReplicaTotal> replicas_;
};

}  // namespace nudge
