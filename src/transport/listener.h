// Accepts connections.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <string>

#include "transport/unix_socket.h"

namespace nudge {

struct HostAndPort {
  std::string host;
  std::string port;
};

/// Splits HOST:PORT or [IPV6]:PORT. Throws Error.
[[nodiscard]] HostAndPort split_address(const Address& address);
/// Gives all spellings of [IPV6]:PORT the same form. Returns any other text unchanged.
[[nodiscard]] Address normalize_address(const Address& address);

struct BoundAcceptor {
  StreamAcceptor acceptor;
  Address address;  ///< With the port that was bound.
};

/// Throws Error if `address` cannot be bound.
[[nodiscard]] BoundAcceptor open_tcp_acceptor(asio::io_context& io_context, const Address& address);

class Listener {
 public:
  struct Callbacks {
    /// Asked when a connection is waiting. On false it stays in the kernel's backlog for a while.
    std::function<bool()> reserve_capacity;
    std::function<void(StreamSocket)> on_accept;
  };

  Listener(StreamAcceptor acceptor, Callbacks callbacks);

  void close();

 private:
  void wait_for_connection();
  void accept_connection();

  StreamAcceptor acceptor_;
  asio::steady_timer retry_timer_;
  Callbacks callbacks_;
};

}  // namespace nudge
