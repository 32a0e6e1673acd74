// The durations of recovery. They affect its progress, not its safety, and the fault campaign varies them.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

struct RecoveryTimeouts {
  /// The run waits this long for lost records to return, before it computes them again.
  Duration recomputation_delay = std::chrono::seconds(60);
  /// Between the attempts to read a record or a commit that has no reachable intact copy.
  Duration read_retry_interval = std::chrono::seconds(1);
};

}  // namespace nudge
