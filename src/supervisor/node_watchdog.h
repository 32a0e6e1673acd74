// For --restart: a parent process that starts the node again after it is killed, and kills it if its main thread hangs.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace nudge {

struct WatchdogTimeouts {
  Duration hang{};  ///< For the main thread to report.
  /// A node that has been restarted kMaxRestartCount times within this period stays dead.
  Duration restart_period = std::chrono::minutes(10);
  /// Long enough for the eviction of the dead incarnation.
  Duration restart_delay = std::chrono::seconds(4);
};

inline constexpr std::size_t kMaxRestartCount = 3;

/// Returns at once in the watched process. Otherwise executes the program again as a child, passes the stop signals on
/// to it, and exits as it does. Throws Error.
void run_under_watchdog(const WatchdogTimeouts& timeouts);

/// In the watched process, and otherwise without effect. After a call with `is_watched`, the next one is due within
/// WatchdogTimeouts::hang.
void report_to_watchdog(bool is_watched);

/// True once, in a process that replaces a killed one.
[[nodiscard]] bool take_restart_mark();

}  // namespace nudge
