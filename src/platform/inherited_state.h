// The process attributes that survive exec.
#pragma once

namespace nudge {

/// Resets the inherited attributes that would break the runtime: an ignored SIGCHLD, blocked signals, closed or
/// non-blocking standard streams, a umask that masks the owner, and the soft limit on descriptors. Other ignored
/// signals stay ignored, as `nohup` intends. Call it before opening a file or starting a thread.
void normalize_inherited_state();

/// From now on, a write to a pipe without a reader fails with EPIPE, and does not end the process.
void ignore_broken_pipes();

}  // namespace nudge
