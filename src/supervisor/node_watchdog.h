// For --restart: a parent process that starts the node again after it is killed, and kills it if its main thread hangs.
#pragma once

#include "supervisor/restart_policy.h"

namespace nudge {

/// Returns at once in the watched process. Otherwise executes the program again as a child, passes the stop signals on
/// to it, and exits as it does. Throws Error.
void run_under_watchdog(const WatchdogTimeouts& timeouts);

/// In the watched process, and otherwise without effect. After a call with `is_watched`, the next one is due within
/// WatchdogTimeouts::hang.
void report_to_watchdog(bool is_watched);

/// True once, in a process that replaces a killed one.
[[nodiscard]] bool take_restart_mark();

}  // namespace nudge
