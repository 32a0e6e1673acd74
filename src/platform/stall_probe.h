// Finds the intervals in which the host does not run this process.
#pragma once

#include <sched.h>

#include <istream>
#include <mutex>
#include <thread>
#include <vector>

#include "base/ids.h"

namespace nudge {

/// Returns the mean over `cores` of the time that the hypervisor has taken, from the text of /proc/stat.
[[nodiscard]] Duration parse_steal_time(std::istream& statistics, const cpu_set_t& cores);
/// The same for the cores of this process, also on a thread that is bound to one of them.
[[nodiscard]] Duration read_steal_time();

/// A thread that sleeps for a fixed interval, and records its late wake-ups. It takes no lock of the node, and preempts
/// the workers. So it finds signals, CPU quotas and a hypervisor's stalls, but not the node's own long callbacks.
class StallProbe {
 public:
  /// Finds no stalls if its thread cannot be started.
  StallProbe();

  /// Returns the estimated durations of the stalls that have ended since the previous call.
  [[nodiscard]] std::vector<Duration> take_stalls();

 private:
  void record_stalls(const std::stop_token& stop_token);
  void add_stalls(Duration duration, std::int64_t count);

  std::mutex mutex_;
  std::vector<Duration> stalls_;
  std::jthread thread_;
};

}  // namespace nudge
