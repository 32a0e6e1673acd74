// The time constants that several parts of the control plane share.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

/// Heartbeats, retries and timeout checks all run on one tick, so that a node wakes for them once.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(500);
/// In a large cluster the first message to a peer can take seconds.
inline constexpr Duration kFirstContactTimeout = std::chrono::seconds(6);
/// Without a coordinator for this long, the run counts as paused and the members report to the tree's root.
inline constexpr Duration kElectionGracePeriod = std::chrono::seconds(2);

}  // namespace nudge
