#include "transport/tcp_options.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace nudge {
namespace {

/// Bytes that wait in the kernel cannot be overtaken by a higher lane.
constexpr int kMaxUnsentBytes = 128 << 10;
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 2;

/// A failure means that the connection is already reset, which the next read reports.
void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

void configure_tcp_socket(int descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  // A node that starts later on this host can then listen on this socket's ephemeral port.
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
}

TcpStatus get_tcp_status(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return {.is_unanswered = info.tcpi_retransmits > 1 || info.tcpi_probes > 1,
          .time_since_acknowledgement = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .min_round_trip = std::chrono::microseconds(info.tcpi_min_rtt)};
}

}  // namespace nudge
