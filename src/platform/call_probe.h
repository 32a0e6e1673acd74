// Runs a call of the application in a child process first, so that a call that causes SIGKILL does not end the node.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace nudge {

enum class ProbeResult : std::uint8_t {
  kReturned,  ///< The call has returned or thrown an exception.
  kKilled,    ///< SIGKILL or an exit has ended the child during the call.
  /// The child could not start, has crashed or has stalled. It lacks the other threads, so the call may be correct.
  kInconclusive,
};

/// For CallListener::on_call_begin. Forks, and returns in both processes. The child goes on to the call, and exits at
/// the end of its CallScope. The parent waits for that, or until the child has used no CPU time for `stall_timeout`.
/// The child's writes do not reach the parent's memory, nor the memory that nodes share.
[[nodiscard]] ProbeResult probe_call_in_child(Duration stall_timeout);

}  // namespace nudge
