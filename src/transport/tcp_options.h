// The Linux socket options that Asio does not wrap.
#pragma once

#include "base/ids.h"

namespace nudge {

struct TcpStatus {
  /// Two retransmissions or probes in a row are unanswered. The peer's kernel answers even when the peer's process
  /// does not run, but it limits the rate of its answers, so one unanswered probe means nothing.
  bool is_unanswered = false;
  bool is_retrying = false;         ///< At least one is.
  bool has_data_in_flight = false;  ///< Sent or not.
  bool is_awaiting_acknowledgement = false;
  std::uint64_t acknowledged_bytes = 0;
  Duration time_since_acknowledgement{};
  Duration min_round_trip{};
  Duration max_expected_round_trip{};  ///< The smoothed round trip plus 4 times its variation.
};

/// For a connected socket. Sets low latency, a small unsent backlog and keepalive.
void configure_tcp_socket(int descriptor);
/// The socket counts as readable only with `size_bytes` of input, or at its end. That saves a wake-up for each packet.
void set_receive_threshold(int descriptor, std::size_t size_bytes);
/// Lets the socket hold a whole frame.
void configure_unix_socket(int descriptor);
/// All zeros for a Unix socket.
[[nodiscard]] TcpStatus get_tcp_status(int descriptor);

}  // namespace nudge
