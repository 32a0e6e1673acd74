// Accepts TCP connections.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <string>

#include "platform/network.h"

namespace nudge {

struct HostAndPort {
  std::string host;
  std::string port;
};

/// Splits HOST:PORT or [IPV6]:PORT. Throws Error.
[[nodiscard]] HostAndPort split_address(const Address& address);

class Listener {
 public:
  struct Callbacks {
    /// Asked when a connection is waiting. On false it stays in the kernel's backlog for a while.
    std::function<bool()> reserve_capacity;
    std::function<void(asio::ip::tcp::socket)> on_accept;
  };

  /// Throws Error if `address` cannot be bound.
  Listener(asio::io_context& io_context, const Address& address, Callbacks callbacks);

  /// With the port that was bound.
  [[nodiscard]] const Address& get_address() const { return address_; }
  void close();

 private:
  void wait_for_connection();
  void accept_connection();

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  Callbacks callbacks_;
  Address address_;
};

}  // namespace nudge
