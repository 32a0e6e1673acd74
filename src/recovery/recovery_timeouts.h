// The durations of recovery. They affect its progress, not its safety, and tests vary them.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

struct RecoveryTimeouts {
  /// The run waits this long for lost records to return, before it computes them again.
  Duration recomputation_delay = std::chrono::seconds(60);
  /// Between the attempts to read a record or a commit that has no reachable intact copy.
  Duration read_retry_interval = std::chrono::seconds(1);
  /// Recovery continues without the records of a disk that takes longer to list them.
  Duration listing = std::chrono::seconds(15);
  /// After a listing with a read error.
  Duration relisting_interval = std::chrono::seconds(5);
  /// A record that has not been read after this long is also requested from the other members.
  Duration read_hedge_delay = std::chrono::seconds(5);
  /// Longer than any timer by which a node delays a message of the computation.
  Duration deadlock_poll_interval = std::chrono::seconds(2);
  /// A suspect call runs unannounced if no witness has replied by then. See FatalTaskDetector.
  Duration announcement = std::chrono::milliseconds(500);
  /// After a loss, for the witnesses to submit its calls to the log, if the recovery takes longer.
  Duration incident_publication = std::chrono::seconds(1);
};

}  // namespace nudge
