// The durations of the search for degraded members. They affect the speed of a run, not its results.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

struct HealthTimeouts {
  /// The length of a round, in which each member takes one sample. Equal on all nodes.
  Duration sample_interval = std::chrono::seconds(1);
  /// A member that is excluded again within this time of its readmission must pass more rounds of probes.
  Duration readmission_backoff_period = std::chrono::minutes(10);
  /// From the echo of one network probe to the next probe.
  Duration echo_interval = std::chrono::milliseconds(40);
  /// The large probe grows while it returns within this time, and shrinks otherwise, so it never delays heartbeats.
  Duration max_echo_time = std::chrono::milliseconds(250);
  /// The length of a CPU probe. Several time slices, because the kernel prefers a thread that has slept.
  Duration spin_time = std::chrono::milliseconds(30);
  /// Between two requests for the audits that compare a node's speed with that of its peers.
  Duration min_audit_request_interval = std::chrono::seconds(5);
  /// The smallest clock difference to a peer expires after this time, because clocks drift.
  Duration clock_difference_lifetime = std::chrono::seconds(30);
};

}  // namespace nudge
