// The durations of a node's copy of the log and of the commit history. They affect progress, not safety.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

struct LogTimeouts {
  /// A disk counts as hung once it has been stalled for this long. One batch of a slow disk can exceed
  /// kDiskStallTimeout.
  Duration hung_disk = std::chrono::seconds(8);
  /// Between two passes of the HistoryScrubber.
  Duration scrub_interval = std::chrono::seconds(20);
  /// At which a pass after the first aims.
  Duration scrub_duration = std::chrono::hours(1);
};

}  // namespace nudge
