#include "transport/tcp_options.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <string_view>

namespace nudge {
namespace {

/// Bytes that wait in the kernel cannot be overtaken by a higher lane.
constexpr int kMaxUnsentBytes = 128 << 10;
constexpr int kInitialReceiveBufferBytes = 2 << 20;
/// The kernel doubles it, after limiting it to net.core.wmem_max.
constexpr int kUnixSendBufferBytes = 512 << 10;
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 2;

/// A failure means that the connection is already reset, which the next read reports.
void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

/// BBR paces a link at the rate of its recent small messages, which delays the next large one. Reno is the one
/// alternative that an unprivileged process may always choose. See journal/slow-links.md.
void replace_bbr(int descriptor) {
  constexpr std::string_view kReplacement = "reno";
  std::array<char, 32> name{};
  socklen_t size_bytes = name.size() - 1;
  getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size_bytes);
  if (!std::string_view(name.data()).starts_with("bbr")) return;
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kReplacement.data(), kReplacement.size());
}

/// The default buffer holds only two packets of a large MTU. Raising the low-water mark enlarges it, and unlike
/// SO_RCVBUF leaves autotuning on.
void enlarge_receive_buffer(int descriptor) {
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, kInitialReceiveBufferBytes);
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, 1);
}

}  // namespace

void configure_tcp_socket(int descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  replace_bbr(descriptor);
  enlarge_receive_buffer(descriptor);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  // A node that starts later on this host can then listen on this socket's ephemeral port.
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
}

void set_receive_threshold(int descriptor, std::size_t size_bytes) {
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(size_bytes));
}

void configure_unix_socket(int descriptor) { set_option(descriptor, SOL_SOCKET, SO_SNDBUF, kUnixSendBufferBytes); }

TcpStatus get_tcp_status(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return {.is_unanswered = info.tcpi_retransmits > 1 || info.tcpi_probes > 1,
          .is_retrying = info.tcpi_retransmits > 0 || info.tcpi_probes > 0,
          .has_data_in_flight = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
          .is_awaiting_acknowledgement = info.tcpi_unacked > 0,
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .time_since_acknowledgement = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .min_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .max_expected_round_trip = std::chrono::microseconds(info.tcpi_rtt + 4 * std::int64_t{info.tcpi_rttvar})};
}

}  // namespace nudge
