// The durations of a real node's process. They affect its progress, not its safety.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

struct ProcessTimeouts {
  /// A node of the --join list starts with its own options if no other has answered by then.
  Duration query = std::chrono::seconds(1);
  /// Between the reports to the watchdog and to the job script.
  Duration activity_interval = std::chrono::seconds(1);
  /// Between the checks for hung tasks.
  Duration monitor_tick = std::chrono::milliseconds(500);
  /// For an incident to reach the log.
  Duration incident_log = std::chrono::seconds(15);
  /// After its incident is in the log, a node stays to learn of concurrent ones, and of the end of the run.
  Duration leave_delay = std::chrono::milliseconds(1500);
  /// Long enough for the eviction of the old incarnation, so that other nodes get its tasks.
  Duration rejoin_delay = std::chrono::seconds(4);
  /// For the report, the timeline and the mark of the end.
  Duration output_file = std::chrono::seconds(10);
  /// For the disk's queued operations. None of them is acknowledged, so an exit without them loses nothing.
  Duration exit_shutdown = std::chrono::seconds(5);
  /// The next incarnation must not use the directory while they may still run, so after this the node exits instead.
  Duration restart_shutdown = std::chrono::seconds(60);
};

}  // namespace nudge
