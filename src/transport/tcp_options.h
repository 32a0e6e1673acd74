// The Linux socket options that Asio does not wrap.
#pragma once

#include "base/ids.h"

namespace nudge {

struct TcpStatus {
  /// A retransmission, keepalive probe or window probe is unanswered. The peer's kernel answers these even when the
  /// peer's process does not run.
  bool is_unanswered = false;
  Duration time_since_acknowledgement{};
  Duration min_round_trip{};
};

/// For a connected socket. Sets low latency, a small unsent backlog and keepalive.
void configure_tcp_socket(int descriptor);
[[nodiscard]] TcpStatus get_tcp_status(int descriptor);

}  // namespace nudge
