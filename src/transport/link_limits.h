// The timeouts and bounds of TCP links.
#pragma once

#include <cstddef>

#include "base/ids.h"

namespace nudge {

/// After a stall of this duration, other paths or connections are tried. It outlasts a delayed acknowledgement, and one
/// retransmission by the kernel.
inline constexpr Duration kMinLinkStall = std::chrono::milliseconds(250);

struct LinkLimits {
  /// From the first packet to the end of the handshake. First contact can take seconds on a large network.
  Duration handshake_timeout = std::chrono::seconds(20);
  /// How long the peer's kernel may leave retransmissions or probes unanswered.
  Duration silence_timeout = std::chrono::seconds(7);
  /// A link between two nodes closes after this long without a message.
  Duration idle_timeout = std::chrono::seconds(30);
  /// How often the timeouts are checked.
  Duration check_interval = std::chrono::milliseconds(500);
  /// Accepted connections that have not proved the secret, at most a quarter of RLIMIT_NOFILE. At the limit, one that
  /// is older than `min_handshake_time` gives way to a new one.
  std::size_t max_unauthenticated_count = 512;
  Duration min_handshake_time = std::chrono::seconds(2);
};

}  // namespace nudge
