// Checks under ThreadSanitizer that the caller holds the node lock. That finds a missing lock without a race.
#pragma once

#include "base/check.h"

namespace nudge {

/// True if this thread holds a NodeLock, or if none was ever taken in this process, as in a simulation.
/// Only ThreadSanitizer builds keep track of that. In others it is always true.
[[nodiscard]] bool may_access_node_state();

inline void check_node_lock() {
#ifdef __SANITIZE_THREAD__
  NUDGE_CHECK(may_access_node_state());
#endif
}

}  // namespace nudge
